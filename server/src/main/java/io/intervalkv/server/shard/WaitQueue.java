package io.intervalkv.server.shard;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The validations that wait for one key, or for the ranges of one partition, in arrival order. */
final class WaitQueue {
  private final EventLoop eventLoop;
  private final List<PrepareValidation> waiters = new ArrayList<>();
  private boolean isWakeScheduled;

  WaitQueue(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  void addWaiter(PrepareValidation validation) {
    waiters.add(validation);
  }

  void removeWaiter(PrepareValidation validation) {
    waiters.remove(validation);
    wakeWaiters();
  }

  /** Returns whether a waiter ahead of {@code validation}, which need not be queued, conflicts. */
  boolean hasEarlierWaiter(
      PrepareValidation validation, Predicate<PrepareValidation> isConflicting) {
    for (PrepareValidation waiter : waiters) {
      if (waiter.equals(validation)) {
        return false;
      }
      if (isConflicting.test(waiter)) {
        return true;
      }
    }
    return false;
  }

  /** Lets all waiters validate again, in their order, after the current operation. */
  void wakeWaiters() {
    if (!isWakeScheduled && !waiters.isEmpty()) {
      isWakeScheduled = true;
      eventLoop.execute(
          () -> {
            isWakeScheduled = false;
            List.copyOf(waiters).forEach(PrepareValidation::runPass);
          });
    }
  }
}
