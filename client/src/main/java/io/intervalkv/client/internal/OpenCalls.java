package io.intervalkv.client.internal;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The results that a session has yet to complete. Completed ones are removed in batches, which is
 * cheaper than a callback on each. Confined to the event loop.
 */
final class OpenCalls {
  private static final int MIN_SWEEP_SIZE = 8;

  private final List<CompletableFuture<?>> results = new ArrayList<>();
  private int sweepSize = MIN_SWEEP_SIZE;

  void addCall(CompletableFuture<?> result) {
    if (results.size() >= sweepSize) {
      results.removeIf(CompletableFuture::isDone);
      sweepSize = Math.max(MIN_SWEEP_SIZE, 2 * results.size());
    }
    results.add(result);
  }

  boolean isEmpty() {
    while (!results.isEmpty() && results.get(results.size() - 1).isDone()) {
      results.subList(results.size() - 1, results.size()).clear();
    }
    return results.isEmpty();
  }

  void failCalls(Throwable error) {
    List<CompletableFuture<?>> failedResults = List.copyOf(results);
    results.clear();
    failedResults.forEach(result -> result.completeExceptionally(error));
  }
}
