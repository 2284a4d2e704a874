package io.intervalkv.simulation.cluster;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.simulation.network.SimulatedNetwork;
import io.intervalkv.simulation.runtime.Machine;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.SimulatedEventLoop;
import io.intervalkv.simulation.runtime.SimulatedProcess;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A machine that runs one process with the production client. It does not restart. */
public final class SimulatedClient {
  private final int clientId;
  private final SimulatedProcess process;
  private final SimulatedNetwork network;
  private final List<NodeAddress> seeds;

  SimulatedClient(
      int clientId, Scheduler scheduler, SimulatedNetwork network, List<NodeAddress> seeds) {
    this.clientId = clientId;
    this.process = new SimulatedProcess(new Machine("client" + clientId, scheduler), 1);
    this.network = network;
    this.seeds = seeds;
    network.attachProcess(process);
  }

  public int getClientId() {
    return clientId;
  }

  public Machine getMachine() {
    return process.getMachine();
  }

  public SimulatedEventLoop getLoop() {
    return process.getLoops().getFirst();
  }

  public boolean isRunning() {
    return process.isRunning();
  }

  /** Opens a session. Only its asynchronous methods are available. */
  public CompletableFuture<Database> connect(DatabaseOptions options) {
    return Database.connectOnLoop(getLoop(), network.createConnector(getLoop()), seeds, options);
  }

  /** Ends the process. The nodes see its connections close. */
  public void kill() {
    process.stop();
  }

  /** Ends the process without any sign to the nodes. */
  public void cutPower() {
    getMachine().setPowered(false);
    process.stop();
  }
}
