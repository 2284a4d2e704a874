package io.intervalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Callable;

/** Waits for the state of another process, with a condition that may read files. */
public final class Conditions {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private Conditions() {}

  /** Fails the test if {@code condition} is still false after {@code timeout}. */
  public static void waitUntil(Duration timeout, Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("the time for which the condition has been false")
          .isLessThan(timeout);
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
