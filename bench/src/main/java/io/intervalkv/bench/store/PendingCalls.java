package io.intervalkv.bench.store;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Limits the concurrency of asynchronous calls that one thread starts. */
public final class PendingCalls {
  private final int maxPendingCount;
  private final ArrayDeque<CompletableFuture<?>> calls = new ArrayDeque<>();

  public PendingCalls(int maxPendingCount) {
    this.maxPendingCount = maxPendingCount;
  }

  /** Blocks while too many calls are pending, and rethrows the failure of an earlier call. */
  public void addCall(CompletableFuture<?> call) {
    calls.add(call);
    waitForCalls(maxPendingCount);
  }

  public void waitForAll() {
    waitForCalls(0);
  }

  private void waitForCalls(int remainingCount) {
    try {
      while (calls.size() > remainingCount) {
        calls.remove().join();
      }
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }
}
