package io.intervalkv.server.shard.concurrency;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.server.shard.ShardSettings;
import io.intervalkv.server.shard.replicated.EarlyCollection;
import io.intervalkv.server.shard.replicated.LoggedBounds;
import io.intervalkv.server.shard.replicated.ShardCommand;
import io.intervalkv.server.shard.replicated.ShardStateMachine;
import io.intervalkv.server.statemachine.LoopContext;
import java.util.concurrent.TimeUnit;

/**
 * Owns the versions that bound a whole shard, as of the end of its leader's log. None of them ever
 * decreases, and each command that changes one is logged or reported here.
 */
public final class VersionBounds {
  private final LoopContext loopContext;
  private final CommandLog log;
  private final long maxClockLeadMicros;
  private final ForeignVersions foreignVersions;

  /** The maximum of all commit versions and read barriers in the log. */
  private long maxVersion;

  private long shardReadVersion;
  private long voteFloorVersion;
  private LoggedBounds proposedBounds;
  private EarlyCollection earlyCollection;

  public VersionBounds(
      LoopContext loopContext,
      CommandLog log,
      ShardSettings settings,
      ShardStateMachine stateMachine) {
    this.loopContext = loopContext;
    this.log = log;
    this.maxClockLeadMicros = TimeUnit.MICROSECONDS.convert(settings.maxClockLead());
    this.maxVersion = stateMachine.getMaxVersion();
    this.foreignVersions = new ForeignVersions(maxVersion);
    this.proposedBounds = stateMachine.getBounds();
    this.voteFloorVersion = proposedBounds.gcVersion();
    this.earlyCollection = stateMachine.getEarlyCollection();
  }

  /**
   * Returns the version of a new read: at or above each decision of this shard and of the session.
   */
  public long computeFreshVersion(long sessionVersion) {
    return Math.max(Math.max(loopContext.getClusterMicros(), maxVersion), sessionVersion);
  }

  /** Returns whether accepting {@code version} would move later versions far ahead of the clock. */
  public boolean isFutureVersion(long version) {
    return version > maxVersion && isFutureTime(version);
  }

  public boolean isFutureTime(long micros) {
    return micros > loopContext.getClusterMicros() + maxClockLeadMicros;
  }

  public ForeignVersions getForeignVersions() {
    return foreignVersions;
  }

  /**
   * Returns a batch that is proposed after this call, with a barrier at or above {@code version}.
   */
  public CommandLog.Batch logBarrier(long version) {
    raiseMaxVersion(version);
    return log.joinBarrier(version);
  }

  /**
   * Logs a barrier for a {@code version} that a session is about to adopt. Without it, all shards
   * would refuse that session permanently if a clock error ends before any entry has recorded it.
   */
  public CommandLog.Batch logReportedVersion(long version) {
    return logBarrier(computeFreshVersion(isFutureVersion(version) ? version : 0));
  }

  void raiseMaxVersion(long version) {
    maxVersion = Math.max(maxVersion, version);
  }

  /** Returns a read version for all keys, which enumerations raise. */
  public long getShardReadVersion() {
    return shardReadVersion;
  }

  public void raiseShardReadVersion(long version) {
    shardReadVersion = Math.max(shardReadVersion, version);
  }

  /**
   * Returns the version above which new votes start. It runs ahead of the garbage collection
   * version, which pins hold back.
   */
  public long getVoteFloorVersion() {
    return voteFloorVersion;
  }

  public void raiseVoteFloorVersion(long version) {
    voteFloorVersion = Math.max(voteFloorVersion, version);
  }

  /** Returns whether a vote on {@code id} could fall below the resolved watermark. */
  public boolean isBelowPrepareHorizon(AttemptId id) {
    return id.creationMicros() < proposedBounds.prepareHorizonMicros();
  }

  /** Fails before the log gets a vote that no replica could apply. */
  void checkVote(AttemptId id, Vote vote) {
    if (vote.lower() <= voteFloorVersion
        || vote.lower() > vote.upper()
        || isBelowPrepareHorizon(id)) {
      throw new InvariantViolationError(
          "%s for id=%s is empty, or below voteFloorVersion=%d or %s"
              .formatted(vote, id, voteFloorVersion, proposedBounds));
    }
  }

  public long getProposedGcVersion() {
    return proposedBounds.gcVersion();
  }

  /** Logs the maximum of each present bound and that of {@code target}. */
  public CommandLog.Batch logBounds(LoggedBounds target) {
    if (target.gcVersion() > voteFloorVersion) {
      throw new InvariantViolationError(target + " exceed voteFloorVersion=" + voteFloorVersion);
    }
    proposedBounds = proposedBounds.advanceTo(target);
    raiseMaxVersion(proposedBounds.gcVersion());
    return log.appendCommand(new ShardCommand.SetBounds(proposedBounds));
  }

  public EarlyCollection getEarlyCollection() {
    return earlyCollection;
  }

  /**
   * Records that the shard ignores the pins below the vote floor, for the disk of {@code nodeId}.
   */
  public EarlyCollection logEarlyCollection(int nodeId) {
    earlyCollection = new EarlyCollection(voteFloorVersion, nodeId);
    log.appendCommand(new ShardCommand.SetEarlyCollection(earlyCollection));
    return earlyCollection;
  }
}
