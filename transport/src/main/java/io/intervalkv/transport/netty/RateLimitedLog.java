package io.intervalkv.transport.netty;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.event.Level;

/**
 * For warnings that a remote process can cause at any rate: one per second has the level WARN, and
 * the others have DEBUG. Thread-safe.
 */
public final class RateLimitedLog {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Logger logger;
  private final AtomicLong nextWarningNanos = new AtomicLong(System.nanoTime());

  public RateLimitedLog(Logger logger) {
    this.logger = logger;
  }

  public void logWarning(String format, Object... arguments) {
    long nowNanos = System.nanoTime();
    long dueNanos = nextWarningNanos.get();
    boolean isDue =
        nowNanos - dueNanos >= 0
            && nextWarningNanos.compareAndSet(dueNanos, nowNanos + INTERVAL_NANOS);
    logger.atLevel(isDue ? Level.WARN : Level.DEBUG).log(format, arguments);
  }
}
