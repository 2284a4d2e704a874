package io.intervalkv.gateway;

import io.intervalkv.protocol.runtime.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The one pending timeout of a call. Confined to the loop of the call's session. */
final class CallTimer {
  /** Lets a caller that reads receive the error for its timeout. */
  static final Duration DELIVERY_MARGIN = Duration.ofSeconds(1);

  private final EventLoop loop;
  private long deadlineNanos;
  private EventLoop.@Nullable Timer timer;

  CallTimer(EventLoop loop) {
    this.loop = loop;
  }

  /** Sets the time from now for which the caller may leave responses unread. */
  void setCallTimeout(Duration timeout) {
    deadlineNanos = loop.getMonotonicNanos() + timeout.toNanos();
  }

  /** Replaces the pending timeout, if there is one. */
  void startTimeout(Duration timeout, Runnable expiryHandler) {
    cancelTimeout();
    timer = loop.schedule(timeout.toNanos(), expiryHandler);
  }

  /**
   * Called after the last response. Until the caller has read it, gRPC keeps the stream open, and
   * so its buffers and its account.
   */
  void startDeliveryTimeout(CallBudget.Account account) {
    long remainingNanos = Math.max(0, deadlineNanos - loop.getMonotonicNanos());
    startTimeout(DELIVERY_MARGIN.plusNanos(remainingNanos), account::resetStream);
  }

  void cancelTimeout() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
