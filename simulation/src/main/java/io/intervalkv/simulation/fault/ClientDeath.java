package io.intervalkv.simulation.fault;

import io.intervalkv.protocol.message.Request;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.runtime.Draws;
import io.intervalkv.simulation.runtime.Machine;
import java.util.List;
import java.util.random.RandomGenerator;

/** Ends a client at a chosen frame of one of its commits. */
final class ClientDeath {
  private enum Step {
    /** Some participants may have received the prepare request, and the others never do. */
    SENDING_PREPARE,
    /** A vote is on its way to the client. */
    AWAITING_VOTES,
    /** Some participants may have received the decision, and the others never do. */
    SENDING_DECISION
  }

  private final SimulatedClient client;
  private final Step step;
  private final boolean isSilent;
  private int remainingFrameCount;

  ClientDeath(SimulatedClient client, RandomGenerator random) {
    this.client = client;
    this.step = Draws.drawElement(random, List.of(Step.values()));
    this.isSilent = random.nextBoolean();
    this.remainingFrameCount = random.nextInt(4);
  }

  /** Returns whether {@code frame} is the one at which the client died, so that it is lost. */
  boolean interceptFrame(Frame frame) {
    Machine machine = client.getMachine();
    boolean isAtStep =
        switch (step) {
          case SENDING_PREPARE ->
              frame.source().equals(machine) && frame.isRequest(Request.Prepare.class);
          case AWAITING_VOTES ->
              frame.target().equals(machine) && frame.isReplyTo(Request.Prepare.class);
          case SENDING_DECISION ->
              frame.source().equals(machine) && frame.isRequest(Request.Decide.class);
        };
    if (!isAtStep || !client.isRunning() || remainingFrameCount-- > 0) {
      return false;
    }
    machine
        .getScheduler()
        .getTrace()
        .recordEvent("client_death." + step + (isSilent ? ".silence" : ".close"), machine);
    if (isSilent) {
      client.cutPower();
    } else {
      client.kill();
    }
    return true;
  }
}
