package io.intervalkv.simulation.workload;

import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.runtime.Draws;
import io.intervalkv.simulation.runtime.Scheduler;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Starts transactions on one session at a fixed rate that exceeds the capacity of its loop. Unlike
 * a fixed concurrency, this lets the backlog grow until the session sheds load.
 */
public final class OverloadScenario {
  private static final Duration DURATION = Duration.ofSeconds(3);

  private final Workload workload;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Duration arrivalInterval;
  private final Duration frameCost;
  private @Nullable WorkloadSession session;

  public OverloadScenario(Workload workload, SimulatedCluster cluster) {
    this.workload = workload;
    this.scheduler = cluster.getScheduler();
    this.random = scheduler.createRandom();
    this.arrivalInterval = Duration.ofNanos(random.nextLong(500_000, 1_000_000));
    this.frameCost = Duration.ofNanos(Draws.drawLogUniform(random, 500_000, 2_000_000));
  }

  /** Schedules an overload that ends within {@code period}, which is at least 3 s. */
  public void startArrivals(Duration period) {
    long delayNanos = random.nextLong(period.minus(DURATION).toNanos() + 1);
    long endNanos = scheduler.getNowNanos() + delayNanos + DURATION.toNanos();
    scheduler.schedule(delayNanos, () -> submitTransaction(endNanos));
  }

  private void submitTransaction(long endNanos) {
    if (scheduler.getNowNanos() >= endNanos) {
      if (session != null) {
        session.getLoop().setFrameCost(Duration.ZERO);
      }
      return;
    }
    if (session == null || !session.isRunning()) {
      session = workload.drawSession(random).orElse(null);
    }
    WorkloadSession target = session;
    if (target != null) {
      target.getLoop().setFrameCost(frameCost);
      target.getLoop().execute(() -> target.runTransaction(() -> {}));
    }
    scheduler.schedule(arrivalInterval.toNanos(), () -> submitTransaction(endNanos));
  }
}
