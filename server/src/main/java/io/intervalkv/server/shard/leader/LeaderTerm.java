package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.runtime.EventLoop;

/** The lifetime of one leader, which bounds that of its timers. */
final class LeaderTerm {
  private final EventLoop eventLoop;
  private boolean hasEnded;

  LeaderTerm(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  long getMonotonicNanos() {
    return eventLoop.getMonotonicNanos();
  }

  /** Schedules {@code task}, which does not run after this term has ended. */
  EventLoop.Timer scheduleTask(long delayNanos, Runnable task) {
    return eventLoop.schedule(
        delayNanos,
        () -> {
          if (!hasEnded) {
            task.run();
          }
        });
  }

  boolean hasEnded() {
    return hasEnded;
  }

  void endTerm() {
    hasEnded = true;
  }
}
