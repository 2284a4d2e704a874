package io.intervalkv.gateway;

import io.intervalkv.protocol.runtime.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The one pending timeout of a call. Confined to the call's thread. */
final class CallTimer {
  /** Lets a caller that reads receive the error for its timeout. */
  static final Duration DELIVERY_MARGIN = Duration.ofSeconds(1);

  /** Runs a task on the call's thread. */
  interface Scheduler {
    EventLoop.Timer schedule(long delayNanos, Runnable task);
  }

  private final Scheduler scheduler;
  private long deadlineNanos;
  private EventLoop.@Nullable Timer timer;

  CallTimer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Sets the time from now for which the caller may leave responses unread. */
  void setCallTimeout(Duration timeout) {
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  /** Replaces the pending timeout, if there is one. */
  void startTimeout(Duration timeout, Runnable expiryHandler) {
    cancelTimeout();
    timer = scheduler.schedule(timeout.toNanos(), expiryHandler);
  }

  /**
   * Called after the last response. Until the caller has read it, gRPC keeps the stream open, and
   * so its buffers and its account.
   */
  void startDeliveryTimeout(CallBudget.Account account) {
    long remainingNanos = Math.max(0, deadlineNanos - System.nanoTime());
    startTimeout(DELIVERY_MARGIN.plusNanos(remainingNanos), account::resetStream);
  }

  void cancelTimeout() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
