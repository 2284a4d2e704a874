package io.intervalkv.client.internal.session;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The results that a session has yet to complete. Each is removed at its completion, because it
 * then references its values. Thread-safe.
 */
@SuppressWarnings("UndefinedEquals") // A CompletableFuture is compared by identity, as intended.
final class OpenCalls {
  private final Set<CompletableFuture<?>> results = new LinkedHashSet<>();

  @SuppressWarnings("FutureReturnValueIgnored") // The callback cannot fail.
  void addCall(CompletableFuture<?> result) {
    if (addResult(result)) {
      result.handle((value, error) -> removeResult(result));
    }
  }

  void failCalls(Throwable error) {
    copyResults().forEach(result -> result.completeExceptionally(error));
  }

  private synchronized boolean addResult(CompletableFuture<?> result) {
    return results.add(result);
  }

  private synchronized boolean removeResult(CompletableFuture<?> result) {
    return results.remove(result);
  }

  private synchronized List<CompletableFuture<?>> copyResults() {
    return List.copyOf(results);
  }
}
