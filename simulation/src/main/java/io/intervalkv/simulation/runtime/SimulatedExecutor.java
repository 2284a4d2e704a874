package io.intervalkv.simulation.runtime;

import io.intervalkv.protocol.runtime.BlockingExecutor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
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
  private final LongSupplier extraDelayNanos;

  public SimulatedExecutor(SimulatedEventLoop loop) {
    this(loop, () -> 0);
  }

  /**
   * @param extraDelayNanos is added to the disk latency of each task
   */
  public SimulatedExecutor(SimulatedEventLoop loop, LongSupplier extraDelayNanos) {
    this.extraDelayNanos = extraDelayNanos;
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
            machine
                .getScheduler()
                .drawLatencyNanos(
                    random, (machine.getDiskLatencyNanos() + extraDelayNanos.getAsLong()) / 2),
            () -> loop.getProcess().runTask(step));
  }
}
