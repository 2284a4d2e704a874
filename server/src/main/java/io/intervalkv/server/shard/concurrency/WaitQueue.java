package io.intervalkv.server.shard.concurrency;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The validations that wait for one key, or for the ranges of one partition, in arrival order. */
public final class WaitQueue {
  /**
   * A reason to wait.
   *
   * @param key the key that is accessed in {@code mode}, or the partition of {@code range}
   * @param range the range of a blocked scan; null for a blocked access to one key
   * @param holder the undecided attempt that blocks; null for an intent or an earlier waiter
   */
  public record WaitReason(
      WaitQueue queue,
      Key key,
      AccessMode mode,
      @Nullable ScanRange range,
      @Nullable KeyHolder holder) {}

  interface Waiter {
    public WaitReason getWaitReason();

    /** Reports that the reason may have ended. The waiter may have left the queue meanwhile. */
    void handleWakeup();
  }

  private final EventLoop eventLoop;
  private final List<Waiter> waiters = new ArrayList<>();
  private boolean isWakeScheduled;

  WaitQueue(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  public boolean isEmpty() {
    return waiters.isEmpty();
  }

  public void addWaiter(Waiter waiter) {
    waiters.add(waiter);
  }

  void removeWaiter(Waiter waiter) {
    waiters.remove(waiter);
    wakeWaiters();
  }

  /** Returns whether a waiter ahead of {@code candidate}, which need not be queued, conflicts. */
  boolean hasEarlierWaiter(Waiter candidate, Predicate<WaitReason> isConflicting) {
    for (Waiter waiter : waiters) {
      if (waiter.equals(candidate)) {
        return false;
      }
      if (isConflicting.test(waiter.getWaitReason())) {
        return true;
      }
    }
    return false;
  }

  /** Lets all waiters validate again, in their order, after the current operation. */
  public void wakeWaiters() {
    if (!isWakeScheduled && !waiters.isEmpty()) {
      isWakeScheduled = true;
      eventLoop.execute(
          () -> {
            isWakeScheduled = false;
            List.copyOf(waiters).forEach(Waiter::handleWakeup);
          });
    }
  }
}
