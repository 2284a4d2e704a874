package io.intervalkv.simulation.fault;

import io.intervalkv.simulation.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Ends each fault once: after its duration, or when all faults stop. */
final class RepairScheduler {
  private final Scheduler scheduler;
  private final Set<Runnable> pendingRepairs = new LinkedHashSet<>();

  RepairScheduler(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void scheduleRepair(Duration delay, Runnable repair) {
    pendingRepairs.add(repair);
    scheduler.schedule(delay.toNanos(), () -> runRepair(repair));
  }

  void runPendingRepairs() {
    List.copyOf(pendingRepairs).forEach(this::runRepair);
  }

  private void runRepair(Runnable repair) {
    if (pendingRepairs.remove(repair)) {
      repair.run();
    }
  }
}
