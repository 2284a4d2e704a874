package io.intervalkv.bench.store;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Repeats the calls of a load or a verification, which must outlast an overload or a fault. */
public final class BulkRetries {
  /** No repetition starts later than this after the first call. */
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(5);

  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

  private BulkRetries() {}

  /** Repeats {@code call} while it fails with an exception that {@code isRetryable} accepts. */
  public static <T> CompletableFuture<T> runCall(
      Supplier<CompletableFuture<T>> call, Predicate<Throwable> isRetryable) {
    return runCall(call, isRetryable, System.nanoTime() + RETRY_TIMEOUT.toNanos());
  }

  private static <T> CompletableFuture<T> runCall(
      Supplier<CompletableFuture<T>> call, Predicate<Throwable> isRetryable, long deadlineNanos) {
    return call.get()
        .exceptionallyCompose(
            error ->
                isRetryable.test(error instanceof CompletionException ? error.getCause() : error)
                        && System.nanoTime() < deadlineNanos
                    ? CompletableFuture.completedFuture(true)
                        .thenComposeAsync(
                            _ -> runCall(call, isRetryable, deadlineNanos), RETRY_EXECUTOR)
                    : CompletableFuture.failedFuture(error));
  }
}
