package io.intervalkv.client.internal;

import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.client.EnumerationPage;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.tooling.RestoreRun;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Searches a fresh snapshot for any row, one page at a time. The snapshot includes each attempt
 * that had all its votes before the search, also if no shard knew its decision. A fence does not
 * count: it only records that a request has failed, as many do on an empty cluster.
 */
final class EmptinessCheck {
  private static final Duration PIN_DURATION = Duration.ofMinutes(10);
  private static final int PAGE_ROW_COUNT = 100;

  /**
   * @param namespace that of any row, or null if the cluster is empty at {@code version}
   */
  record Result(long version, @Nullable String namespace) {}

  private final PinnedSnapshot snapshot;
  private final Queue<EnumerationCursor> cursors;
  private final CompletableFuture<Result> result = new CompletableFuture<>();

  private EmptinessCheck(PinnedSnapshot snapshot) {
    this.snapshot = snapshot;
    this.cursors = new ArrayDeque<>(snapshot.createCursorsForAllNamespaces());
  }

  static CompletableFuture<Result> findAnyRow(Session session) {
    return PinCall.createPin(session, PIN_DURATION)
        .thenApply(token -> new PinnedSnapshotHandle(session, token, /* isCreator= */ true))
        .thenCompose(snapshot -> new EmptinessCheck(snapshot).searchSnapshot());
  }

  private CompletableFuture<Result> searchSnapshot() {
    readNextPage();
    // A pin that cannot be released expires.
    return result
        .handle((value, error) -> snapshot)
        .thenCompose(PinnedSnapshot::releaseAsync)
        .handle((value, error) -> error == null)
        .thenCompose(isReleased -> result);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes reach result.
  private void readNextPage() {
    snapshot
        .readPageAsync(cursors.remove(), PAGE_ROW_COUNT)
        .thenAccept(this::handlePage)
        .whenComplete(
            (ignored, error) -> {
              if (error != null) {
                result.completeExceptionally(error);
              }
            });
  }

  private void handlePage(EnumerationPage page) {
    String namespace =
        page.rows().stream()
            .filter(row -> !IdempotencyRows.isFence(row))
            .map(row -> row.key().getNamespace())
            .filter(name -> !name.equals(RestoreRun.PROGRESS_NAMESPACE))
            .findFirst()
            .orElse(null);
    page.nextCursor().ifPresent(cursors::add);
    if (namespace != null || cursors.isEmpty()) {
      result.complete(new Result(snapshot.getToken().version(), namespace));
    } else {
      readNextPage();
    }
  }
}
