package io.intervalkv.localcluster;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for conditions of other processes, which offer no notification. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(20);

  private Polling() {}

  /** Returns true as soon as {@code condition} holds, or false after {@code timeout}. */
  public static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      try {
        Thread.sleep(INTERVAL);
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
        throw new LocalClusterException("interrupted while waiting for a node", exception);
      }
    }
    return true;
  }
}
