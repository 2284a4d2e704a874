package io.intervalkv.client.internal.feed;

import io.intervalkv.client.Change;
import io.intervalkv.client.ChangePage;
import io.intervalkv.client.FeedCursor;
import io.intervalkv.client.FeedExpiredException;
import io.intervalkv.client.internal.read.Values;
import io.intervalkv.client.internal.session.Replies;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.ChangedRow;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads one page from each position of a cursor, until the pages together reach their target size.
 * The positions that it has not read come first in the next cursor. Confined to the event loop.
 */
final class ChangesCall {
  private static final int MAX_PENDING_COUNT = 16;

  /** Each pending page may have one large value. Those beyond this excess are read again later. */
  private static final int MAX_EXCESS_BYTES = 2 * Limits.MAX_VALUE_BYTES;

  private final Session session;
  private final FeedCursor cursor;
  private final int targetBytes;
  private final long deadlineNanos;
  private final CompletableFuture<ChangePage> result = new CompletableFuture<>();
  private final Deque<FeedCursor.Position> unreadPositions;
  private final List<FeedCursor.Position> readPositions = new ArrayList<>();
  private final List<Change> changes = new ArrayList<>();
  private int pendingCount;
  private long receivedBytes;
  private boolean hasBacklog;

  private ChangesCall(Session session, FeedCursor cursor, int targetBytes) {
    this.session = session;
    this.cursor = cursor;
    this.targetBytes = targetBytes;
    this.deadlineNanos = session.computeDeadlineNanos();
    this.unreadPositions = new ArrayDeque<>(cursor.positions());
  }

  static CompletableFuture<ChangePage> readChanges(
      Session session, FeedCursor cursor, int targetBytes) {
    ChangesCall call = new ChangesCall(session, cursor, targetBytes);
    session.submitOperation(call.result, call::continueCall);
    return call.result;
  }

  private void continueCall() {
    while (!result.isDone()
        && pendingCount < MAX_PENDING_COUNT
        && !unreadPositions.isEmpty()
        && receivedBytes < targetBytes) {
      requestPage(unreadPositions.removeFirst());
    }
    if (pendingCount == 0 && !result.isDone()) {
      readPositions.addAll(0, unreadPositions);
      ChangePage page =
          new ChangePage(
              Collections.unmodifiableList(changes),
              cursor.withPositions(readPositions),
              !hasBacklog && unreadPositions.isEmpty());
      // Each later read, in any session, is then at least as new as the changes.
      session.versions.acknowledgeVersion(
          changes.stream().mapToLong(Change::version).max().orElse(0),
          deadlineNanos,
          () -> result.complete(page),
          result::completeExceptionally);
    }
  }

  private void requestPage(FeedCursor.Position position) {
    ShardInfo shard =
        session.getRouter().getClusterMap().findShard((int) position.hashRange().start());
    if (!shard.range().equals(position.hashRange())) {
      result.completeExceptionally(
          new IllegalArgumentException(
              "the cursor's " + position.hashRange() + " is not the range of a shard"));
      return;
    }
    pendingCount++;
    Replies.requestReply(
        session,
        "the read of changes",
        shard.shardId(),
        new Request.ReadFeed(
            cursor.namespace(),
            position.feedId(),
            position.sequence(),
            position.checksum(),
            targetBytes / Math.min(MAX_PENDING_COUNT, cursor.positions().size())),
        deadlineNanos,
        Reply.FeedPage.class,
        page -> {
          if (receivedBytes - targetBytes < MAX_EXCESS_BYTES) {
            addPage(position, page);
          } else {
            unreadPositions.addFirst(position);
          }
          pendingCount--;
          continueCall();
        },
        result::completeExceptionally);
  }

  private void addPage(FeedCursor.Position position, Reply.FeedPage page) {
    for (ChangedRow row : page.changes()) {
      if (row.version() <= position.watermark()) {
        result.completeExceptionally(
            new FeedExpiredException(
                "the feed has a change at version %d, below the cursor's watermark %d: the shard"
                        .formatted(row.version(), position.watermark())
                    + " has lost commits that precede the cursor"));
        return;
      }
      receivedBytes += row.getSizeBytes();
      if (row.version() > cursor.startVersion()) {
        changes.add(
            new Change(
                row.key(),
                row.version(),
                Values.decodeValue(row.value()),
                Values.decodeExpiry(row.value())));
      }
    }
    readPositions.add(
        new FeedCursor.Position(
            position.hashRange(),
            position.feedId(),
            page.nextSequence(),
            page.nextChecksum(),
            Math.max(position.watermark(), page.watermark())));
    hasBacklog |= !page.isAtEnd();
  }
}
