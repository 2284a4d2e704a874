package io.intervalkv.client.internal.snapshot;

import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.client.EnumerationPage;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.client.internal.attempt.Admission;
import io.intervalkv.client.internal.read.Values;
import io.intervalkv.client.internal.session.ClockLagRetry;
import io.intervalkv.client.internal.session.Replies;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Reads the next page of a cursor from the shard that owns its position. */
final class EnumerationCall implements ShardRequester.ReplyHandler {
  private final Session session;
  private final EnumerationCursor cursor;
  private final ShardInfo shard;
  private final Admission admission;
  private final CompletableFuture<EnumerationPage> result;

  private EnumerationCall(
      Session session, EnumerationCursor cursor, CompletableFuture<EnumerationPage> result) {
    Key lastKey = cursor.lastKey();
    this.session = session;
    this.cursor = cursor;
    this.admission =
        new Admission(session, session.getOptions().timeout().toNanos(), /* isBulk= */ true);
    this.shard =
        session
            .getRouter()
            .getClusterMap()
            .findShard(
                lastKey == null ? (int) cursor.hashRange().start() : lastKey.getHashPosition());
    this.result = result;
  }

  static CompletableFuture<EnumerationPage> readPage(
      Session session, EnumerationCursor cursor, int maxRowCount) {
    Key lastKey = cursor.lastKey();
    boolean isAllNamespaces = cursor.namespace().equals(EnumerationCursor.ALL_NAMESPACES);
    String firstNamespace = isAllNamespaces ? Key.DEFAULT_NAMESPACE : cursor.namespace();
    LongFunction<Request> requestFactory =
        version ->
            new Request.Enumerate(
                version,
                lastKey != null ? lastKey : Key.of(firstNamespace, new byte[0], new byte[0]),
                lastKey == null,
                maxRowCount,
                isAllNamespaces);
    long deadlineNanos = session.computeDeadlineNanos();
    CompletableFuture<EnumerationPage> result = new CompletableFuture<>();
    session.submitOperation(
        result,
        () -> {
          EnumerationCall call = new EnumerationCall(session, cursor, result);
          if ((lastKey == null && call.shard.range().start() != cursor.hashRange().start())
              || call.shard.range().end() > cursor.hashRange().end()) {
            // A shard enumerates its whole range, so another cursor would repeat these rows.
            result.completeExceptionally(
                new IllegalArgumentException(
                    "the cursor's " + cursor.hashRange() + " is not a union of shard ranges"));
          } else if (isAllNamespaces && !call.shard.range().equals(cursor.hashRange())) {
            // The order is by namespace first, so lastKey is a position in one shard only.
            result.completeExceptionally(
                new IllegalArgumentException(
                    "the cursor's " + cursor.hashRange() + " is not the range of one shard"));
          } else {
            session.versions.pendingTokens.verifyVersion(
                cursor.snapshotToken().version(),
                deadlineNanos,
                version -> call.sendRequest(requestFactory.apply(version), deadlineNanos));
          }
        });
    return result;
  }

  private void sendRequest(Request request, long deadlineNanos) {
    if (admission.tryAdmitShards(List.of(shard), ShardInfo::shardId)) {
      ClockLagRetry.sendRequest(session, shard.shardId(), request, deadlineNanos, this);
    } else {
      admission.deferAttempt(
          deadlineNanos, () -> sendRequest(request, deadlineNanos), result::completeExceptionally);
    }
  }

  @Override
  public void handleReply(Reply reply) {
    if (reply instanceof Reply.ScanReply page) {
      session.versions.raiseVersion(cursor.snapshotToken().version());
      List<VersionedValue> rows =
          page.rows().stream().map(row -> Values.decodeRow(row, page.validThrough())).toList();
      result.complete(new EnumerationPage(rows, findNextCursor(page.lastKey())));
    } else {
      result.completeExceptionally(
          Replies.createRefusalException("the read", shard.shardId(), reply));
    }
  }

  @Override
  public void handleTimeout(String lastError) {
    result.completeExceptionally(
        session.createTimeoutException("the enumeration", shard.shardId(), lastError));
  }

  /** A cursor that spans several shards continues at the start of the next one. */
  private Optional<EnumerationCursor> findNextCursor(@Nullable Key lastKey) {
    HashRange range = cursor.hashRange();
    long start = lastKey != null ? range.start() : shard.range().end();
    return start >= range.end()
        ? Optional.empty()
        : Optional.of(
            new EnumerationCursor(
                cursor.snapshotToken(),
                cursor.namespace(),
                new HashRange(start, range.end()),
                lastKey));
  }
}
