package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.FeedChecksums;
import io.intervalkv.protocol.FeedLimits;
import io.intervalkv.protocol.FeedNamespaces;
import io.intervalkv.protocol.message.ChangedRow;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.ScopedEventLoop;
import io.intervalkv.server.shard.ShardSettings;
import io.intervalkv.server.shard.concurrency.CommandLog;
import io.intervalkv.server.shard.concurrency.VersionBounds;
import io.intervalkv.server.shard.replicated.FeedHistory;
import io.intervalkv.server.shard.replicated.FeedLedger;
import io.intervalkv.server.shard.replicated.FeedRecord;
import io.intervalkv.server.shard.replicated.FeedState;
import io.intervalkv.server.shard.replicated.ShardCommand;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.server.statemachine.NonceTable;
import io.intervalkv.server.statemachine.Responder;
import io.intervalkv.storage.state.RowQuery;
import io.intervalkv.storage.state.ShardState;
import io.intervalkv.storage.state.StoredRow;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Serves a shard's change feeds. Reads return applied state only, and promise nothing themselves:
 * the watermarks come from the commands that this class logs while the shard has a feed.
 */
final class FeedService {
  private static final int ADVANCES_PER_MAINTENANCE_INTERVAL = 4;
  private static final int MAX_PAGE_RECORD_COUNT = 64;
  private static final int MAX_PAGE_BYTES = 512 << 10;
  private static final long STALL_MICROS = TimeUnit.SECONDS.toMicros(5);
  private static final String LOST_COMMITS_CAUSE =
      "the shard has lost commits that precede the cursor";

  private final LoopContext loopContext;
  private final ScopedEventLoop term;
  private final ShardState store;
  private final FeedLedger feeds;
  private final CommandLog log;
  private final VersionBounds bounds;
  private final RetentionService retention;
  private final RetentionClockDriver retentionClock;
  private final NonceTable nonces;
  private final long intervalNanos;
  private final long lagMicros;
  private final List<ShardCommand.SetFeed> unappliedCommands = new ArrayList<>();
  private boolean isAdvancing;

  FeedService(
      LoopContext loopContext,
      ScopedEventLoop term,
      ShardSettings settings,
      ShardState store,
      FeedLedger feeds,
      CommandLog log,
      VersionBounds bounds,
      RetentionService retention,
      RetentionClockDriver retentionClock) {
    this.loopContext = loopContext;
    this.term = term;
    this.store = store;
    this.feeds = feeds;
    this.log = log;
    this.bounds = bounds;
    this.retention = retention;
    this.retentionClock = retentionClock;
    this.nonces = new NonceTable(loopContext.getEventLoop().getRandom(), FeedLimits.MAX_FEED_COUNT);
    this.intervalNanos =
        settings.maintenanceInterval().toNanos() / ADVANCES_PER_MAINTENANCE_INTERVAL;
    this.lagMicros = TimeUnit.NANOSECONDS.toMicros(2 * intervalNanos);
  }

  /** Logs {@link ShardCommand.AdvanceFeeds} periodically, for as long as the shard has a feed. */
  void startAdvancing() {
    if (!isAdvancing) {
      advanceFeeds();
    }
  }

  private void advanceFeeds() {
    isAdvancing = !feeds.isEmpty();
    if (!isAdvancing) {
      return;
    }
    // A writer that must commit before this version, below an overwrite of its read, aborts.
    long version = Math.max(0, loopContext.getPastClusterMicros() - lagMicros);
    if (feeds.listFeeds().stream()
        .anyMatch(feed -> feed.watermark() > 0 && version - feed.watermark() > STALL_MICROS)) {
      loopContext.countEvent("feed_watermark_stalls");
    }
    bounds.raiseShardReadVersion(version);
    bounds.logBarrier(version);
    log.appendCommand(
            new ShardCommand.AdvanceFeeds(
                version, retentionClock.getElapsedMicros(), retention.getMaxFeedAgeMicros()))
        .runAfterApplied(
            () ->
                term.schedule(
                    intervalNanos - term.getMonotonicNanos() % intervalNanos, this::advanceFeeds));
  }

  void handleRequest(Request.FeedRequest request, Responder responder) {
    try {
      FeedNamespaces.checkNamespace(request.namespace());
    } catch (IllegalArgumentException exception) {
      refuseRequest(responder, String.valueOf(exception.getMessage()));
      return;
    }
    switch (request) {
      case Request.UpdateFeed update -> updateFeed(update, responder);
      case Request.ListFeeds _ -> runAfterBarrier(() -> listFeeds(responder));
      case Request.OpenFeed open -> closeVersionsAndOpen(open, responder);
      case Request.ReadFeed read -> finishRecordAndRead(read, responder);
    }
  }

  /** The commit of the barrier proves that no later leader has changed the feeds. */
  private void runAfterBarrier(Runnable callback) {
    bounds.logReportedVersion(0).runAfterWritten(callback);
  }

  private void updateFeed(Request.UpdateFeed request, Responder responder) {
    long subjectId = request.namespace().hashCode();
    if (request.retentionMicros() > FeedLimits.MAX_RETENTION_MICROS) {
      refuseRequest(
          responder,
          "retentionMicros=%d exceeds %d"
              .formatted(request.retentionMicros(), FeedLimits.MAX_RETENTION_MICROS));
    } else if (request.retentionMicros() > 0
        && countOtherFeeds(request.namespace()) >= FeedLimits.MAX_FEED_COUNT) {
      refuseRequest(
          responder, "the shard has the maximum of " + FeedLimits.MAX_FEED_COUNT + " feeds");
    } else if (nonces.admitRequest(subjectId, request, responder)) {
      nonces.recordChange(subjectId);
      long version = bounds.computeFreshVersion(0);
      bounds.logBarrier(version);
      ShardCommand.SetFeed command =
          new ShardCommand.SetFeed(request.namespace(), request.retentionMicros());
      unappliedCommands.add(command);
      log.appendCommand(command)
          .runAfterApplied(
              () -> {
                unappliedCommands.remove(command);
                responder.sendReply(new Reply.VersionReply(version));
                term.schedule(0, this::startAdvancing);
              });
      log.proposeOpenBatch();
    }
  }

  /** Counts the feeds other than that of {@code namespace}, as of the end of the log. */
  private int countOtherFeeds(String namespace) {
    Set<String> namespaces = new HashSet<>();
    feeds.listFeeds().forEach(feed -> namespaces.add(feed.namespace()));
    for (ShardCommand.SetFeed command : unappliedCommands) {
      if (command.retentionMicros() > 0) {
        namespaces.add(command.namespace());
      } else {
        namespaces.remove(command.namespace());
      }
    }
    namespaces.remove(namespace);
    return namespaces.size();
  }

  private void listFeeds(Responder responder) {
    responder.sendReply(
        new Reply.FeedList(feeds.listFeeds().stream().map(FeedState::createSummary).toList()));
  }

  /**
   * A cursor omits the changes through its start version. Like a read at that version, this makes
   * all later writers commit above it, and waits for that if this leader's time is behind.
   */
  private void closeVersionsAndOpen(Request.OpenFeed request, Responder responder) {
    long version = request.afterVersion();
    // The caller can select any version, so this one must not move later commits ahead.
    if (version > bounds.computeFreshVersion(0)) {
      responder.sendReply(
          new Reply.Failure(
              ErrorCode.FUTURE_VERSION,
              "afterVersion=" + version + " is ahead of the cluster time"));
      return;
    }
    bounds.raiseShardReadVersion(version);
    bounds.logBarrier(version);
    runAfterBarrier(() -> openFeed(request, responder));
  }

  private void openFeed(Request.OpenFeed request, Responder responder) {
    FeedState feed = feeds.findFeed(request.namespace());
    if (feed == null) {
      responder.sendReply(createNotFound(request));
      return;
    }
    FeedHistory.Checkpoint start =
        request.afterVersion() == 0
            ? feed.history()
                .findStartByTime(retentionClock.getElapsedMicros() - feed.retentionMicros())
            : feed.history().findStart(request.afterVersion());
    responder.sendReply(
        new Reply.FeedStart(feed.feedId(), start.sequence(), start.checksum(), start.maxVersion()));
  }

  /** A consumer whose page cannot reach the open record leaves it open. */
  private void finishRecordAndRead(Request.ReadFeed request, Responder responder) {
    Runnable read = () -> responder.reservePage(() -> readFeed(request, responder));
    FeedState feed = feeds.findFeed(request.namespace());
    if (feed != null
        && feed.nextSequence() - request.sequence() <= MAX_PAGE_RECORD_COUNT
        && feeds.hasOpenChanges(request.namespace())) {
      log.appendCommand(new ShardCommand.FinishFeedRecord(request.namespace()))
          .runAfterWritten(read);
    } else {
      read.run();
    }
  }

  private void readFeed(Request.ReadFeed request, Responder responder) {
    FeedState feed = feeds.findFeed(request.namespace());
    if (feed != null && checkPosition(request, feed) == null) {
      readRecords(request, feed, MAX_PAGE_RECORD_COUNT, responder);
      return;
    }
    // The cursor may come from a later leader.
    runAfterBarrier(
        () -> {
          Reply.Failure failure = checkPosition(request, feeds.findFeed(request.namespace()));
          if (failure == null) {
            readFeed(request, responder);
          } else {
            sendReadReply(failure, responder);
          }
        });
  }

  private static Reply.@Nullable Failure checkPosition(
      Request.ReadFeed request, @Nullable FeedState feed) {
    if (feed == null) {
      return createNotFound(request);
    }
    if (feed.feedId() != request.feedId()) {
      return createExpired(request, "it was deleted and created again");
    }
    if (request.sequence() > feed.nextSequence()
        || (request.sequence() == feed.nextSequence()
            && FeedChecksums.isConflicting(request.checksum(), feed.checksum()))) {
      return createExpired(request, LOST_COMMITS_CAUSE);
    }
    return request.sequence() >= feed.history().getFirstSequence()
        ? null
        : createExpired(
            request,
            "it has dropped the changes through version %d, because they were older than its"
                    .formatted(feed.history().findStart(0).maxVersion())
                + " retention of %d s, or because a node's disk was almost full"
                    .formatted(TimeUnit.MICROSECONDS.toSeconds(feed.retentionMicros())));
  }

  /** Reads by key, because a scan would make the store write its buffer for each page. */
  private void readRecords(
      Request.ReadFeed request, FeedState feed, int maxRecordCount, Responder responder) {
    List<RowQuery> queries =
        LongStream.range(request.sequence(), feed.nextSequence())
            .limit(maxRecordCount)
            .mapToObj(sequence -> new RowQuery(feeds.createKey(feed, sequence), Long.MAX_VALUE))
            .toList();
    if (queries.isEmpty()) {
      sendReadReply(createPage(request, feed, List.of()), responder);
      return;
    }
    int maxBytes =
        queries.size() == 1 && request.allowsExcess()
            ? FeedRecord.MAX_BYTES
            : Math.min(request.targetBytes(), MAX_PAGE_BYTES);
    store.readRows(
        queries,
        maxBytes,
        maxBytes,
        rows -> {
          StoredRow firstRow = rows.getFirst();
          if (firstRow.isAbsent()) {
            // The retention has passed the record since the position was checked.
            sendReadReply(createExpired(request, "it has dropped the next record"), responder);
          } else if (firstRow.value() == null && request.allowsExcess()) {
            responder.reserveValueBytes(
                firstRow.valueLength(), () -> readRecords(request, feed, 1, responder));
          } else {
            sendReadReply(createPage(request, feed, rows), responder);
          }
        });
  }

  private void sendReadReply(Reply reply, Responder responder) {
    loopContext.countEvent(reply instanceof Reply.FeedPage ? "feed_pages" : "feed_cursors_refused");
    responder.sendReply(reply);
  }

  /** Returns the records of {@code rows} up to the first one whose value was not loaded. */
  private static Reply createPage(Request.ReadFeed request, FeedState feed, List<StoredRow> rows) {
    List<ChangedRow> changes = new ArrayList<>();
    long sequence = request.sequence();
    int checksum = request.checksum();
    long watermark = 0;
    for (StoredRow row : rows) {
      if (row.value() == null) {
        break;
      }
      FeedRecord record = FeedRecord.decodeRow(row.value());
      if (FeedChecksums.isConflicting(checksum, record.previousChecksum())) {
        return createExpired(request, LOST_COMMITS_CAUSE);
      }
      checksum = FeedRecord.computeChecksum(row.value());
      changes.addAll(record.changes());
      watermark = record.watermark();
      sequence++;
    }
    boolean isAtEnd = sequence == feed.nextSequence();
    if (isAtEnd && FeedChecksums.isConflicting(checksum, feed.checksum())) {
      return createExpired(request, LOST_COMMITS_CAUSE);
    }
    return new Reply.FeedPage(
        changes, sequence, checksum, isAtEnd ? feed.watermark() : watermark, isAtEnd);
  }

  private static Reply.Failure createNotFound(Request.FeedRequest request) {
    return new Reply.Failure(
        ErrorCode.FEED_NOT_FOUND,
        "there is no feed of " + FeedNamespaces.describeNamespace(request.namespace()));
  }

  private static Reply.Failure createExpired(Request.ReadFeed request, String cause) {
    return new Reply.Failure(
        ErrorCode.FEED_EXPIRED,
        "the feed of %s cannot continue at record %d: %s"
            .formatted(
                FeedNamespaces.describeNamespace(request.namespace()), request.sequence(), cause));
  }

  private static void refuseRequest(Responder responder, String message) {
    responder.sendReply(new Reply.Failure(ErrorCode.INVALID_REQUEST, message));
  }
}
