package io.intervalkv.client.internal.feed;

import io.intervalkv.client.Change;
import io.intervalkv.client.ChangePage;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.FeedCursor;
import io.intervalkv.client.FeedCursor.Position;
import io.intervalkv.client.FeedExpiredException;
import io.intervalkv.client.internal.read.Values;
import io.intervalkv.client.internal.session.Replies;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.ChangedRow;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads pages from the positions of a cursor, until they together reach their target size. Once one
 * position has advanced, a shard that does not answer only keeps its position. The positions that
 * it has not read come first in the next cursor. Confined to the event loop.
 */
final class ChangesCall {
  private static final int MAX_PENDING_COUNT = 16;

  /** In format 6, each pending page may have a large value. Those beyond this are read again. */
  private static final int MAX_EXCESS_BYTES = 2 * Limits.MAX_VALUE_BYTES;

  private static final long OUTAGE_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** After this time, a call reads no position a second time. */
  private static final long MAX_REREAD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Session session;
  private final FeedCursor cursor;
  private final int targetBytes;
  private final long deadlineNanos;
  private final long rereadEndNanos;
  private final CompletableFuture<ChangePage> result = new CompletableFuture<>();
  private final List<Change> changes = new ArrayList<>();

  // Each position is in one of these. The next cursor has them in this order.
  private final Deque<Position> oversizedPositions = new ArrayDeque<>();
  private final List<Position> pendingPositions = new ArrayList<>();
  private final Deque<Position> unreadPositions;
  private final Deque<Position> unavailablePositions = new ArrayDeque<>();
  private final List<Position> failedPositions = new ArrayList<>();
  private final Deque<Position> backloggedPositions = new ArrayDeque<>();
  private final List<Position> caughtUpPositions = new ArrayList<>();

  /** The only pending position whose page may exceed its share of {@link #targetBytes}. */
  private @Nullable Position excessPosition;

  /** The first one that was requested. Its large value has priority, so that each gets its turn. */
  private @Nullable Position firstPosition;

  private @Nullable RuntimeException timeoutFailure;
  private EventLoop.@Nullable Timer outageTimer;
  private long receivedBytes;
  private boolean hasRequestedExcess;
  private boolean hasAdvanced;
  private boolean isFinished;

  private ChangesCall(Session session, FeedCursor cursor, int targetBytes) {
    this.session = session;
    this.cursor = cursor;
    this.targetBytes = targetBytes;
    this.deadlineNanos = session.computeDeadlineNanos();
    this.rereadEndNanos = session.getNowNanos() + MAX_REREAD_NANOS;
    this.unreadPositions = new ArrayDeque<>(cursor.positions());
  }

  static CompletableFuture<ChangePage> readChanges(
      Session session, FeedCursor cursor, int targetBytes) {
    ChangesCall call = new ChangesCall(session, cursor, targetBytes);
    session.submitOperation(call.result, call::startCall);
    return call.result;
  }

  private void startCall() {
    for (Position position : cursor.positions()) {
      if (!findShard(position).range().equals(position.hashRange())) {
        failCall(
            new IllegalArgumentException(
                "the cursor's " + position.hashRange() + " is not the range of a shard"));
      }
    }
    checkOutages();
  }

  private void checkOutages() {
    if (!hasAdvanced && pendingPositions.stream().anyMatch(this::isUnavailable)) {
      // A change that has arrived on another shard meanwhile ends the wait.
      unreadPositions.addAll(caughtUpPositions);
      caughtUpPositions.clear();
    }
    continueCall();
    if (!isFinished && !session.isClosed()) {
      outageTimer = session.schedule(OUTAGE_CHECK_NANOS, this::checkOutages);
    }
  }

  private void continueCall() {
    boolean hasRequested = true;
    while (hasRequested) {
      hasRequested = !isFinished && countAwaitedPages() < MAX_PENDING_COUNT && tryTakePosition();
    }
    if (!isFinished && (hasAdvanced ? countAwaitedPages() == 0 : pendingPositions.isEmpty())) {
      finishCall();
    }
  }

  /** The transfer of a large value can look like an outage. */
  private long countAwaitedPages() {
    return pendingPositions.stream()
        .filter(position -> position.equals(excessPosition) || !isUnavailable(position))
        .count();
  }

  /** Requests or postpones one position. Returns false if none is due. */
  private boolean tryTakePosition() {
    if (isExcessDue()) {
      hasRequestedExcess = true;
      requestPage(oversizedPositions.removeFirst(), /* allowsExcess= */ true);
    } else if (receivedBytes >= targetBytes) {
      return false;
    } else if (!backloggedPositions.isEmpty() && session.getNowNanos() - rereadEndNanos < 0) {
      requestPage(backloggedPositions.removeFirst(), /* allowsExcess= */ false);
    } else if (!unreadPositions.isEmpty()) {
      Position position = unreadPositions.removeFirst();
      if (isUnavailable(position)) {
        unavailablePositions.add(position);
      } else {
        firstPosition = Objects.requireNonNullElse(firstPosition, position);
        requestPage(position, /* allowsExcess= */ false);
      }
    } else if (!unavailablePositions.isEmpty() && !hasAdvanced && countAwaitedPages() == 0) {
      requestPage(unavailablePositions.removeFirst(), /* allowsExcess= */ false);
    } else {
      return false;
    }
    return true;
  }

  /**
   * Only a shard that has just answered gets that request, for which the call waits in any case.
   */
  private boolean isExcessDue() {
    return !oversizedPositions.isEmpty()
        && excessPosition == null
        && (receivedBytes < targetBytes || !hasRequestedExcess)
        && pendingPositions.stream()
            .noneMatch(position -> position.equals(firstPosition) && !isUnavailable(position));
  }

  private void requestPage(Position position, boolean allowsExcess) {
    pendingPositions.add(position);
    excessPosition = allowsExcess ? position : excessPosition;
    Replies.requestReply(
        session,
        "the read of changes",
        findShard(position).shardId(),
        new Request.ReadFeed(
            cursor.namespace(),
            position.feedId(),
            position.sequence(),
            position.checksum(),
            targetBytes / Math.min(MAX_PENDING_COUNT, cursor.positions().size()),
            allowsExcess),
        deadlineNanos,
        Reply.FeedPage.class,
        page -> endRequest(position, () -> addPage(position, page)),
        failure -> endRequest(position, () -> addFailure(position, failure)));
  }

  private void endRequest(Position position, Runnable handler) {
    if (!isFinished) {
      pendingPositions.remove(position);
      excessPosition = position.equals(excessPosition) ? null : excessPosition;
      handler.run();
      continueCall();
    }
  }

  private void addFailure(Position position, RuntimeException failure) {
    if (failure instanceof DatabaseUnavailableException) {
      failedPositions.add(position);
      timeoutFailure = failure;
    } else {
      failCall(failure);
    }
  }

  private void addPage(Position position, Reply.FeedPage page) {
    if (receivedBytes - targetBytes >= MAX_EXCESS_BYTES
        || (page.nextSequence() == position.sequence() && !page.isAtEnd())) {
      if (position.equals(firstPosition)) {
        oversizedPositions.addFirst(position);
      } else {
        oversizedPositions.addLast(position);
      }
      return;
    }
    for (ChangedRow row : page.changes()) {
      if (row.version() <= position.watermark()) {
        failCall(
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
    hasAdvanced |= page.nextSequence() > position.sequence();
    Collection<Position> positions = page.isAtEnd() ? caughtUpPositions : backloggedPositions;
    positions.add(
        new Position(
            position.hashRange(),
            position.feedId(),
            page.nextSequence(),
            page.nextChecksum(),
            Math.max(position.watermark(), page.watermark())));
  }

  private void finishCall() {
    if (timeoutFailure != null && !hasAdvanced) {
      failCall(timeoutFailure);
      return;
    }
    stopReading();
    List<Position> positions =
        Stream.of(
                oversizedPositions,
                pendingPositions,
                unreadPositions,
                unavailablePositions,
                failedPositions,
                backloggedPositions,
                caughtUpPositions)
            .flatMap(Collection::stream)
            .collect(Collectors.toList());
    ChangePage page =
        new ChangePage(
            Collections.unmodifiableList(changes),
            cursor.withPositions(positions),
            caughtUpPositions.size() == positions.size());
    // Each later read, in any session, is then at least as new as the changes.
    session.versions.acknowledgeVersion(
        changes.stream().mapToLong(Change::version).max().orElse(0),
        deadlineNanos,
        () -> result.complete(page),
        result::completeExceptionally);
  }

  private void failCall(RuntimeException failure) {
    stopReading();
    result.completeExceptionally(failure);
  }

  private void stopReading() {
    isFinished = true;
    if (outageTimer != null) {
      outageTimer.cancel();
    }
  }

  private boolean isUnavailable(Position position) {
    return session.getRouter().isShardUnavailable(findShard(position).shardId());
  }

  private ShardInfo findShard(Position position) {
    return session.getRouter().getClusterMap().findShard((int) position.hashRange().start());
  }
}
