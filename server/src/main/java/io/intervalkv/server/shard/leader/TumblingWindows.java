package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Holds a statistic for the current 5-second window, and for the one before it. */
final class TumblingWindows<T> {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop eventLoop;
  private final Supplier<T> factory;
  private long windowNumber;
  private T current;
  private T previous;

  TumblingWindows(EventLoop eventLoop, Supplier<T> factory) {
    this.eventLoop = eventLoop;
    this.factory = factory;
    this.current = factory.get();
    this.previous = factory.get();
  }

  T getCurrent() {
    advanceWindow();
    return current;
  }

  T getPrevious() {
    advanceWindow();
    return previous;
  }

  private void advanceWindow() {
    long newWindowNumber = eventLoop.getMonotonicNanos() / WINDOW_NANOS;
    if (newWindowNumber != windowNumber) {
      previous = newWindowNumber == windowNumber + 1 ? current : factory.get();
      current = factory.get();
      windowNumber = newWindowNumber;
    }
  }
}
