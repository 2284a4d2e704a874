package io.intervalkv.gateway;

import io.intervalkv.protocol.runtime.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The one pending timeout of a call. Confined to the loop of the call's session. */
final class CallTimer {
  private final EventLoop loop;
  private EventLoop.@Nullable Timer timer;

  CallTimer(EventLoop loop) {
    this.loop = loop;
  }

  /** Replaces the pending timeout, if there is one. */
  void startTimeout(Duration timeout, Runnable expiryHandler) {
    cancelTimeout();
    timer = loop.schedule(timeout.toNanos(), expiryHandler);
  }

  void cancelTimeout() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
