package io.intervalkv.client.internal;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Unwraps the exceptions of futures. */
final class Futures {
  /** Ends the search in a cyclic chain of causes. */
  private static final int MAX_CAUSE_COUNT = 100;

  private Futures() {}

  /**
   * Waits for a future that a timeout bounds. An interrupt does not end the wait, because the
   * caller would lose the outcome of a commit; it stays set.
   */
  static <T extends @Nullable Object> T awaitResult(CompletableFuture<T> future) {
    awaitCompletion(future);
    try {
      return future.join();
    } catch (CompletionException exception) {
      throw throwUnchanged(Objects.requireNonNullElse(exception.getCause(), exception));
    }
  }

  /** Ignores interrupts, and leaves the interrupt status set. */
  static void awaitCompletion(CompletableFuture<?> future) {
    if (!future.isDone()) {
      createCompletionSignal(future).acquireUninterruptibly();
    }
  }

  /**
   * Returns a semaphore that gets a permit when {@code future} completes. The waits of a future
   * itself are unsafe: in a {@code ForkJoinPool} they run other tasks, and throw if the pool can
   * start no more threads. They also run the future's callbacks on the waiting thread.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The caller gets the result from future.
  static Semaphore createCompletionSignal(CompletableFuture<?> future) {
    Semaphore signal = new Semaphore(0);
    future.whenComplete((value, error) -> signal.release());
    return signal;
  }

  /** Throws also a checked exception, which a body in another JVM language can have thrown. */
  @SuppressWarnings("unchecked")
  static <E extends Throwable> RuntimeException throwUnchanged(Throwable error) throws E {
    throw (E) error;
  }

  /** Returns whether {@code cause} is {@code error} or one of its direct or indirect causes. */
  static boolean isCausedBy(Throwable error, Throwable cause) {
    Throwable candidate = error;
    for (int depth = 0; candidate != null && depth < MAX_CAUSE_COUNT; depth++) {
      if (candidate.equals(cause)) {
        return true;
      }
      candidate = candidate.getCause();
    }
    return false;
  }

  static Throwable unwrapError(Throwable error) {
    Throwable cause = error.getCause();
    boolean isWrapper = error instanceof CompletionException || error instanceof ExecutionException;
    return isWrapper && cause != null ? unwrapError(cause) : error;
  }
}
