package io.intervalkv.storage.file.local;

import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats an operation that fails with EMFILE or ENFILE, which say nothing about the disk. After
 * the timeout the error stops the node, and its restart closes its connections.
 */
public final class DescriptorRetry {
  private static final Logger LOGGER = LoggerFactory.getLogger(DescriptorRetry.class);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration INTERVAL = Duration.ofMillis(20);
  private static final Path NULL_DEVICE = Path.of("/dev/null");

  /** Must be idempotent, and must not sync: a repeated sync hides the loss of the first one. */
  public interface Operation<T extends @Nullable Object, E extends Exception> {
    T call() throws E;
  }

  private DescriptorRetry() {}

  /** Blocks while no descriptor is free. */
  public static <T extends @Nullable Object, E extends Exception> T callWithRetry(
      Operation<T, E> operation) throws E {
    return callWithRetry(operation, TIMEOUT);
  }

  static <T extends @Nullable Object, E extends Exception> T callWithRetry(
      Operation<T, E> operation, Duration timeout) throws E {
    long startNanos = System.nanoTime();
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return operation.call();
      } catch (Exception exception) {
        if (!isDescriptorShortage(exception)
            || System.nanoTime() - startNanos >= timeout.toNanos()
            || Thread.currentThread().isInterrupted()) {
          throw exception;
        }
        if (attemptCount == 1) {
          LOGGER.warn("Waiting for a free file descriptor: {}", exception.getMessage());
        }
        LockSupport.parkNanos(INTERVAL.toNanos());
      }
    }
  }

  /** Blocks while no descriptor is free, at most for the timeout. Reserves none. */
  public static void waitForDescriptor() {
    try {
      callWithRetry(() -> new FileInputStream(NULL_DEVICE.toFile())).close();
    } catch (IOException _) {
      // The caller's own operation reports a lasting shortage.
    }
  }

  /** Java exposes no errno, and its text depends on the locale, so a probe complements the text. */
  public static boolean isDescriptorShortage(Exception exception) {
    return hasShortageMessage(exception) || !hasFreeDescriptors(1);
  }

  /** Returns whether {@code error} or one of its causes has the text of EMFILE or ENFILE. */
  public static boolean hasShortageMessage(Throwable error) {
    return Stream.iterate(error, Objects::nonNull, Throwable::getCause)
        .anyMatch(cause -> String.valueOf(cause.getMessage()).contains(": Too many open files"));
  }

  /** Returns whether the process can open {@code count} further files at once. Reserves none. */
  public static boolean hasFreeDescriptors(int count) {
    if (count == 0) {
      return true;
    }
    try (FileInputStream _ = new FileInputStream(NULL_DEVICE.toFile())) {
      return hasFreeDescriptors(count - 1);
    } catch (IOException _) {
      return !Files.isReadable(NULL_DEVICE);
    }
  }
}
