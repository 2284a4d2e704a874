package io.intervalkv.client.internal.snapshot;

import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.client.EnumerationPage;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SnapshotFreshness;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.client.internal.future.CommitGate;
import io.intervalkv.client.internal.future.Futures;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;

/** Implements the public methods of a pinned snapshot. */
public final class PinnedSnapshotHandle extends SnapshotReader implements PinnedSnapshot {
  private final SnapshotToken token;
  private final AtomicBoolean ownsPin;

  public PinnedSnapshotHandle(Session session, SnapshotToken token, boolean isCreator) {
    super(session, token.version(), TransactionOptions.DEFAULT, SnapshotFreshness.FIRST_READ);
    session.checkClusterId(token.clusterId(), "snapshot token");
    this.token = token;
    this.ownsPin = new AtomicBoolean(isCreator);
  }

  @Override
  public SnapshotToken getToken() {
    return token;
  }

  @Override
  public List<EnumerationCursor> createCursors(String namespace) {
    checkNamespace(namespace);
    return createShardCursors(namespace);
  }

  @Override
  public List<EnumerationCursor> createCursorsForAllNamespaces() {
    return createShardCursors(EnumerationCursor.ALL_NAMESPACES);
  }

  private List<EnumerationCursor> createShardCursors(String namespace) {
    return session.getPublishedMap().getDataShards().stream()
        .map(shard -> new EnumerationCursor(token, namespace, shard.range(), null))
        .toList();
  }

  @Override
  public EnumerationPage readPage(EnumerationCursor cursor, int maxRowCount) {
    session.checkBlockingAllowed();
    return Futures.awaitResult(readPageAsync(cursor, maxRowCount));
  }

  @Override
  public CompletableFuture<EnumerationPage> readPageAsync(
      EnumerationCursor cursor, int maxRowCount) {
    if (!cursor.snapshotToken().equals(token)) {
      throw new IllegalArgumentException(
          "the cursor belongs to the snapshot " + cursor.snapshotToken() + ", not to " + token);
    }
    if (maxRowCount < 1 || maxRowCount > Limits.MAX_PAGE_ROW_COUNT) {
      throw new IllegalArgumentException(
          "maxRowCount=" + maxRowCount + " is outside 1 to " + Limits.MAX_PAGE_ROW_COUNT);
    }
    return session.wrapCall(EnumerationCall.readPage(session, cursor, maxRowCount));
  }

  @Override
  public void visitRows(String namespace, int parallelism, Consumer<VersionedValue> visitor) {
    session.checkBlockingAllowed();
    PageQueue pages = new PageQueue(this, createCursors(namespace), parallelism);
    for (CompletableFuture<EnumerationPage> page; (page = pages.pollPage()) != null; ) {
      pages.visitPage(Futures.awaitResult(page), visitor);
    }
  }

  @Override
  public CompletableFuture<Void> visitRowsAsync(
      String namespace, int parallelism, Consumer<VersionedValue> visitor) {
    PageQueue pages = new PageQueue(this, createCursors(namespace), parallelism);
    CompletableFuture<Void> result =
        session.submitCall(future -> visitNextPage(pages, visitor, future));
    return session.wrapCancellable(
        result, new CommitGate(() -> result.cancel(false)), Function.identity());
  }

  // Both outcomes of each future reach result. A future of Void completes with null.
  @SuppressWarnings({"FutureReturnValueIgnored", "NullAway"})
  private static void visitNextPage(
      PageQueue pages, Consumer<VersionedValue> visitor, CompletableFuture<Void> result) {
    CompletableFuture<EnumerationPage> nextPage = result.isDone() ? null : pages.pollPage();
    if (nextPage == null) {
      result.complete(null);
      return;
    }
    nextPage
        .thenAccept(
            page -> {
              pages.visitPage(page, visitor);
              visitNextPage(pages, visitor, result);
            })
        .whenComplete(
            (ignored, error) -> {
              if (error != null) {
                result.completeExceptionally(Futures.unwrapError(error));
              }
            });
  }

  @Override
  public void renew(Duration duration) {
    session.awaitCall(() -> PinCall.renewPin(session, token, duration));
  }

  @Override
  public CompletableFuture<Void> renewAsync(Duration duration) {
    return session.wrapCall(PinCall.renewPin(session, token, duration));
  }

  @Override
  public void release() {
    session.awaitCall(() -> PinCall.removePin(session, token));
  }

  @Override
  public CompletableFuture<Void> releaseAsync() {
    return session.wrapCall(PinCall.removePin(session, token));
  }

  @Override
  public void close() {
    if (ownsPin.getAndSet(false)) {
      CompletableFuture<Boolean> isRemoved =
          releaseAsync().handle((ignored, error) -> error == null);
      if (!session.isLoopThread()) {
        isRemoved.join();
      }
    }
  }

  private static void checkNamespace(String namespace) {
    if (namespace.isEmpty() || namespace.startsWith(Key.RESERVED_NAMESPACE_PREFIX)) {
      throw new IllegalArgumentException("namespace \"" + namespace + "\" is empty or reserved");
    }
  }
}
