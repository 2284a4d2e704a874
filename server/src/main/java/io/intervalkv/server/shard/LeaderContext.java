package io.intervalkv.server.shard;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.server.statemachine.Proposer;
import io.intervalkv.storage.state.ShardState;
import java.util.concurrent.TimeUnit;

/** The components of one {@link ShardLeader}, and the state that they share. */
final class LeaderContext {
  final ShardContext loop;
  final EventLoop eventLoop;
  final ShardSettings settings;
  final ShardInfo shard;
  final ShardState state;

  /** The committed state. The leader's own tables also reflect entries that are not committed. */
  final ShardStateMachine applied;

  final CommandLog log;

  /** Stands for the entries before this term, which are applied and visible to store reads. */
  final CommandLog.Batch inheritedBatch;

  final KeyTable keys;
  final AttemptTable attempts;
  final RangeTable ranges;
  final IntentTable intents;
  final PinTable pins;
  final RetentionClockDriver retentionClock;
  final RestoreLock restoreLock;
  final VoteLedger ledger;
  final RecoveryService recovery;
  final ContentionTracker contention;
  final LeaderDiagnostics diagnostics;
  final EffectiveRoundTrip roundTrip;

  /** A read version for all keys, which enumerations raise. */
  long shardReadVersion;

  /** The bounds as of the end of the log, which later commands must respect. */
  RetentionBounds proposedBounds;

  EarlyCollection proposedEarlyCollection;

  /**
   * New votes start above this version. It runs ahead of the garbage collection version, so that a
   * steady stream of votes cannot hold that back.
   */
  long voteFloorVersion;

  private long proposedMaxVersion;
  private boolean isStopped;

  LeaderContext(
      ShardContext loop,
      ShardSettings settings,
      ShardInfo shard,
      ShardState state,
      ShardStateMachine applied,
      Proposer proposer) {
    this.loop = loop;
    this.eventLoop = loop.getEventLoop();
    this.settings = settings;
    this.shard = shard;
    this.state = state;
    this.applied = applied;
    this.log =
        new CommandLog(loop.getProposalScheduler(), proposer, state, applied.getLastCommandIndex());
    this.inheritedBatch = log.getLastBatch();
    this.proposedBounds = applied.getBounds();
    this.proposedEarlyCollection = applied.getEarlyCollection();
    this.voteFloorVersion = proposedBounds.gcVersion();
    this.proposedMaxVersion = applied.getMaxVersion();
    this.keys = new KeyTable(this);
    this.attempts = new AttemptTable(this);
    this.ranges = new RangeTable(this, attempts);
    this.intents = new IntentTable(this);
    this.retentionClock = new RetentionClockDriver(this);
    this.pins = new PinTable(this);
    this.restoreLock = new RestoreLock(this);
    this.ledger = new VoteLedger(this);
    this.recovery = new RecoveryService(this);
    this.contention = new ContentionTracker(eventLoop);
    this.diagnostics = new LeaderDiagnostics(this);
    this.roundTrip = new EffectiveRoundTrip(loop);
  }

  /**
   * Returns the version of a new read: at or above each decision of this shard and of the session.
   */
  long computeFreshVersion(long sessionVersion) {
    return Math.max(Math.max(loop.getClusterMicros(), proposedMaxVersion), sessionVersion);
  }

  /**
   * An acknowledged commit may be undecided here. Its version is the {@code lower} of one
   * participant, or at most every preferred version, so the maximum of this result over all shards
   * covers it.
   */
  long computeVersionCoveringVotes(long sessionVersion) {
    long version = computeFreshVersion(sessionVersion);
    for (Attempt attempt : attempts.listVotedAttempts()) {
      version =
          Math.max(
              version, Math.max(attempt.getLower(), attempt.getAccept().vote().preferredVersion()));
    }
    return version;
  }

  /**
   * Logs a barrier for a {@code version} that a session is about to adopt. Without it, all shards
   * would refuse that session for good if a clock error ends before any entry has recorded it.
   */
  CommandLog.Batch logReportedVersion(long version) {
    long barrierVersion = computeFreshVersion(isFutureVersion(version) ? version : 0);
    raiseProposedMaxVersion(barrierVersion);
    return log.joinBarrier(barrierVersion);
  }

  void raiseProposedMaxVersion(long version) {
    proposedMaxVersion = Math.max(proposedMaxVersion, version);
  }

  /** Returns whether accepting {@code version} would move later versions far ahead of the clock. */
  boolean isFutureVersion(long version) {
    return version > proposedMaxVersion && isFutureTime(version);
  }

  boolean isFutureTime(long micros) {
    return micros
        > loop.getClusterMicros() + TimeUnit.MICROSECONDS.convert(settings.maxClockLead());
  }

  boolean isHome(AttemptId id) {
    return shard.range().contains(id.homePosition());
  }

  /** Schedules {@code task}, which does not run after this term has ended. */
  EventLoop.Timer schedule(long delayNanos, Runnable task) {
    return eventLoop.schedule(
        delayNanos,
        () -> {
          if (!isStopped) {
            task.run();
          }
        });
  }

  boolean isStopped() {
    return isStopped;
  }

  void stop() {
    isStopped = true;
    log.stop();
  }
}
