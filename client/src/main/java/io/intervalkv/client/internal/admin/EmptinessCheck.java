package io.intervalkv.client.internal.admin;

import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.client.EnumerationPage;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.client.internal.snapshot.PinCall;
import io.intervalkv.client.internal.snapshot.PinnedSnapshotHandle;
import io.intervalkv.client.internal.transaction.IdempotencyRows;
import io.intervalkv.client.tooling.RestoreRun;
import io.intervalkv.protocol.runtime.EventLoop;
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
  private static final Duration RENEWAL_INTERVAL = Duration.ofMinutes(1);
  private static final int PAGE_ROW_COUNT = 100;

  /**
   * @param namespace that of any row, or null if the cluster is empty at {@code version}
   */
  record Result(long version, @Nullable String namespace) {}

  private final EventLoop loop;
  private final PinnedSnapshot snapshot;
  private final Queue<EnumerationCursor> cursors;
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private long renewalNanos;

  private EmptinessCheck(EventLoop loop, PinnedSnapshot snapshot) {
    this.loop = loop;
    this.renewalNanos = loop.getMonotonicNanos();
    this.snapshot = snapshot;
    this.cursors = new ArrayDeque<>(snapshot.createCursorsForAllNamespaces());
  }

  static CompletableFuture<Result> findAnyRow(Session session) {
    return PinCall.createPin(session, PIN_DURATION)
        .thenApply(token -> new PinnedSnapshotHandle(session, token, /* isCreator= */ true))
        .thenCompose(snapshot -> new EmptinessCheck(session.getLoop(), snapshot).searchSnapshot());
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
    renewPinIfDue()
        .thenCompose(ignored -> snapshot.readPageAsync(cursors.remove(), PAGE_ROW_COUNT))
        .thenAccept(this::handlePage)
        .whenComplete(
            (ignored, error) -> {
              if (error != null) {
                result.completeExceptionally(error);
              }
            });
  }

  /** A failed renewal is repeated before the next page. A read below an expired pin fails. */
  private CompletableFuture<Boolean> renewPinIfDue() {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos - renewalNanos < RENEWAL_INTERVAL.toNanos()) {
      return CompletableFuture.completedFuture(true);
    }
    return snapshot
        .renewAsync(PIN_DURATION)
        .handle(
            (ignored, error) -> {
              renewalNanos = error == null ? nowNanos : renewalNanos;
              return true;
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
