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
  private boolean isStopped;

  RepairScheduler(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void scheduleRepair(Duration delay, Runnable repair) {
    pendingRepairs.add(repair);
    scheduler.schedule(delay.toNanos(), () -> runRepair(repair));
  }

  /** Runs a later step of a fault, unless all faults have stopped by then. */
  void scheduleFault(Duration delay, Runnable step) {
    scheduler.schedule(
        delay.toNanos(),
        () -> {
          if (!isStopped) {
            step.run();
          }
        });
  }

  void runPendingRepairs() {
    isStopped = true;
    List.copyOf(pendingRepairs).forEach(this::runRepair);
  }

  private void runRepair(Runnable repair) {
    if (pendingRepairs.remove(repair)) {
      repair.run();
    }
  }
}
