package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.ScopedEventLoop;
import io.intervalkv.server.shard.concurrency.AttemptTable;
import io.intervalkv.server.shard.concurrency.CommandLog;
import io.intervalkv.server.shard.concurrency.IntentLease;
import io.intervalkv.server.shard.concurrency.KeyTable;
import io.intervalkv.server.shard.concurrency.RangeTable;
import io.intervalkv.server.shard.concurrency.VersionBounds;
import io.intervalkv.server.statemachine.Responder;
import io.intervalkv.server.time.TimeReading;
import io.intervalkv.storage.state.ShardState;
import org.jspecify.annotations.Nullable;

/** Starts the operations that serve reads of keys, ranges, namespaces and the shard's version. */
final class ReadService {
  private final ReadCoordinator coordinator;
  private final ScopedEventLoop term;
  private final ShardState store;
  private final CommandLog log;
  private final VersionBounds bounds;
  private final KeyTable keys;
  private final RangeTable ranges;
  private final AttemptTable attempts;

  ReadService(
      ReadCoordinator coordinator,
      ScopedEventLoop term,
      ShardState store,
      CommandLog log,
      VersionBounds bounds,
      KeyTable keys,
      RangeTable ranges,
      AttemptTable attempts) {
    this.coordinator = coordinator;
    this.term = term;
    this.store = store;
    this.log = log;
    this.bounds = bounds;
    this.keys = keys;
    this.ranges = ranges;
    this.attempts = attempts;
  }

  /**
   * {@code intentLease} has the intents that {@code request} claims, and cannot expire during the
   * read.
   */
  void readKeys(Request.Read request, @Nullable IntentLease intentLease, Responder responder) {
    createRead(request, intentLease, responder).startRound();
  }

  /** Logs the barrier of a latest read that has to wait before {@link #readKeysAfterWait}. */
  ReadBarrier logBarrier(Request.Read request) {
    TimeReading reading = coordinator.readClusterTime();
    long version = bounds.computeFreshVersion(request.sessionVersion());
    CommandLog.Batch batch = bounds.logBarrier(version);
    // Only a batch with a callback starts a replication round at once.
    batch.runAfterApplied(() -> {});
    return new ReadBarrier(reading, version, batch);
  }

  void readKeysAfterWait(
      Request.Read request, IntentLease intentLease, Responder responder, ReadBarrier barrier) {
    createRead(request, intentLease, responder).startAfterWait(barrier);
  }

  private PointRead createRead(
      Request.Read request, @Nullable IntentLease intentLease, Responder responder) {
    if (intentLease != null) {
      intentLease.startRead();
    }
    return new PointRead(coordinator, term, store, keys, request, responder, intentLease);
  }

  void scanRange(Request.Scan request, Responder responder) {
    new PageRead.Scan(coordinator, store, ranges, request, responder).startRound();
  }

  void enumerateRows(Request.Enumerate request, Responder responder) {
    new PageRead.Enumeration(coordinator, store, log, bounds, attempts, request, responder)
        .startRound();
  }

  /** The commit of the barrier proves that no later leader has logged a vote. */
  void sendFreshVersion(Responder responder) {
    long version = attempts.computeVersionCoveringVotes(0);
    bounds
        .logReportedVersion(version)
        .runAfterApplied(() -> responder.sendReply(new Reply.VersionReply(version)));
  }
}
