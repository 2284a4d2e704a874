package io.intervalkv.bench.store;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;

/**
 * Limits the concurrency of asynchronous calls that one thread starts. A slow call delays no later
 * one.
 */
public final class PendingCalls {
  private final int maxPendingCount;
  private final Semaphore permits;
  private final CompletableFuture<Boolean> firstFailure = new CompletableFuture<>();

  public PendingCalls(int maxPendingCount) {
    this.maxPendingCount = maxPendingCount;
    this.permits = new Semaphore(maxPendingCount);
  }

  /** Blocks while too many calls are pending, and rethrows the failure of an earlier call. */
  public void addCall(CompletableFuture<?> call) {
    var _ =
        call.whenComplete(
            (_, error) -> {
              if (error == null) {
                permits.release();
              } else if (firstFailure.completeExceptionally(error)) {
                // The other calls need not end before the failure is rethrown.
                permits.release(maxPendingCount + 1);
              }
            });
    acquirePermits(1);
  }

  public void waitForAll() {
    acquirePermits(maxPendingCount);
    permits.release(maxPendingCount);
  }

  /** Returns the result of {@code call}, or rethrows its failure without a wrapper. */
  public static <T> T waitForResult(CompletableFuture<T> call) {
    try {
      return call.join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }

  private void acquirePermits(int permitCount) {
    if (!firstFailure.isDone()) {
      permits.acquireUninterruptibly(permitCount);
    }
    if (firstFailure.isDone()) {
      waitForResult(firstFailure);
    }
  }
}
