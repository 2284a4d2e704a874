package io.intervalkv.raft;

import java.util.ArrayDeque;

/**
 * A fair, non-blocking semaphore for the replicas of one thread. A replica needs a permit to hold
 * entries that it has read for its replay, so their memory does not grow with the replica count.
 */
public final class ReplayLimiter {
  static final int PERMIT_COUNT = 4;

  /** Holds at most one element per replica. */
  private final ArrayDeque<Runnable> waiters = new ArrayDeque<>();

  private int freePermitCount = PERMIT_COUNT;

  /** Runs {@code callback} once the caller has a permit, possibly during this call. */
  void acquirePermit(Runnable callback) {
    if (freePermitCount > 0) {
      freePermitCount--;
      callback.run();
    } else {
      waiters.addLast(callback);
    }
  }

  /** Withdraws a {@code callback} of {@link #acquirePermit} that has not run. */
  void cancelRequest(Runnable callback) {
    waiters.remove(callback);
  }

  void releasePermit() {
    if (waiters.isEmpty()) {
      freePermitCount++;
    } else {
      waiters.removeFirst().run();
    }
  }
}
