package io.intervalkv.cli.monitoring;

import io.intervalkv.protocol.access.AccessList;
import io.intervalkv.server.metrics.NodeSnapshot;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks a node for its state, with a timeout. Concurrent callers share one query. Thread-safe. */
final class NodeProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Has exactly one of its fields. */
  record Result(@Nullable NodeSnapshot snapshot, @Nullable String error) {
    /** Returns null if the node is ready. */
    @Nullable String findReadinessError() {
      return snapshot == null ? error : snapshot.findReadinessError();
    }
  }

  private final Supplier<CompletableFuture<NodeSnapshot>> source;
  private @Nullable CompletableFuture<NodeSnapshot> query;
  private volatile AccessList accessList = AccessList.EMPTY;

  NodeProbe(Supplier<CompletableFuture<NodeSnapshot>> source) {
    this.source = source;
  }

  Result probeNode() {
    try {
      NodeSnapshot snapshot = getOrStartQuery().join();
      if (snapshot.map() != null) {
        accessList = snapshot.map().getAccessList();
      }
      return new Result(snapshot, null);
    } catch (CompletionException exception) {
      Throwable cause = Objects.requireNonNull(exception.getCause());
      return new Result(
          null,
          cause instanceof TimeoutException
              ? "an event loop has not answered for " + TIMEOUT.toSeconds() + " s"
              : String.valueOf(cause.getMessage()));
    }
  }

  /** Returns that of the last successful probe. */
  AccessList getAccessList() {
    return accessList;
  }

  private synchronized CompletableFuture<NodeSnapshot> getOrStartQuery() {
    if (query == null || query.isDone()) {
      query = source.get().orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }
    return query;
  }
}
