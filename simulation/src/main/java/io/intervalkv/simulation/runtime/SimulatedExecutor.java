package io.intervalkv.simulation.runtime;

import io.intervalkv.protocol.runtime.BlockingExecutor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Runs each task and its callback as two events, after independent delays. Tasks therefore overtake
 * each other, and a crash can fall before a task's effect or between the effect and the callback.
 */
public final class SimulatedExecutor implements BlockingExecutor {
  private final SimulatedEventLoop loop;
  private final Machine machine;
  private final RandomGenerator random;

  public SimulatedExecutor(SimulatedEventLoop loop) {
    this.loop = loop;
    this.machine = loop.getProcess().getMachine();
    this.random = machine.getScheduler().createRandom();
  }

  @Override
  public <T> void submit(Supplier<T> task, Consumer<T> callback) {
    scheduleStep(
        () -> {
          T result = task.get();
          scheduleStep(() -> loop.execute(() -> callback.accept(result)));
        });
  }

  private void scheduleStep(Runnable step) {
    machine
        .getScheduler()
        .schedule(
            Draws.drawLatencyNanos(random, machine.getDiskLatencyNanos() / 2),
            () -> loop.getProcess().runTask(step));
  }
}
