package io.intervalkv.peers.foundationdb;

import java.util.ArrayDeque;

/**
 * Queues tasks above a limit, as a connection pool does. Without it, the backlog after a short
 * stall runs all at once, and its conflicts and retries sustain the overload. Thread-safe.
 */
final class ConcurrencyLimiter {
  private final ArrayDeque<Runnable> queuedTasks = new ArrayDeque<>();
  private int permitCount;

  ConcurrencyLimiter(int permitCount) {
    this.permitCount = permitCount;
  }

  /** Runs {@code task} now or later. It must lead to one call of {@link #releasePermit}. */
  void submitTask(Runnable task) {
    synchronized (this) {
      if (permitCount == 0) {
        queuedTasks.add(task);
        return;
      }
      permitCount--;
    }
    task.run();
  }

  void releasePermit() {
    Runnable task;
    synchronized (this) {
      task = queuedTasks.poll();
      if (task == null) {
        permitCount++;
        return;
      }
    }
    task.run();
  }
}
