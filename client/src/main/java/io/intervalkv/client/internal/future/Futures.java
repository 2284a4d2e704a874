package io.intervalkv.client.internal.future;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Unwraps the exceptions of futures. */
public final class Futures {
  /** Ends the search in a cyclic chain of causes. */
  private static final int MAX_CAUSE_COUNT = 100;

  private Futures() {}

  /**
   * Waits for a future that a timeout bounds. An interrupt does not end the wait, because the
   * caller would lose the outcome of a commit; it stays set.
   */
  public static <T extends @Nullable Object> T awaitResult(CompletableFuture<T> future) {
    awaitCompletion(future);
    if (future.isCompletedExceptionally()) {
      // Unlike join, this creates no CompletionException, whose stack trace costs more than a
      // refusal.
      Throwable error = Objects.requireNonNull(future.handle((value, failure) -> failure).join());
      throw throwUnchanged(removeWrapper(error));
    }
    return future.join();
  }

  /** Removes the one wrapper that a dependent stage, or {@link #protectError}, has added. */
  public static Throwable removeWrapper(Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : null;
    return cause == null ? error : cause;
  }

  /** Returns the failure of a future for which {@link #awaitResult} throws {@code error}. */
  public static Throwable protectError(Throwable error) {
    return error instanceof CompletionException ? new CompletionException(error) : error;
  }

  /** Ignores interrupts, and leaves the interrupt status set. */
  public static void awaitCompletion(CompletableFuture<?> future) {
    awaitCompletion(future, Long.MAX_VALUE);
  }

  public static void awaitCompletion(CompletableFuture<?> future, long timeoutNanos) {
    if (!future.isDone()) {
      new CompletionWait(future, () -> {}).awaitUninterruptibly(timeoutNanos);
    }
  }

  /** Throws also a checked exception, which a body in another JVM language can have thrown. */
  @SuppressWarnings("unchecked")
  public static <E extends Throwable> RuntimeException throwUnchanged(Throwable error) throws E {
    throw (E) error;
  }

  /** Returns whether {@code cause} is {@code error} or one of its direct or indirect causes. */
  public static boolean isCausedBy(Throwable error, Throwable cause) {
    Throwable candidate = error;
    for (int depth = 0; candidate != null && depth < MAX_CAUSE_COUNT; depth++) {
      if (candidate.equals(cause)) {
        return true;
      }
      candidate = candidate.getCause();
    }
    return false;
  }

  public static Throwable unwrapError(Throwable error) {
    Throwable cause = error.getCause();
    boolean isWrapper = error instanceof CompletionException || error instanceof ExecutionException;
    return isWrapper && cause != null ? unwrapError(cause) : error;
  }
}
