package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.runtime.ScopedEventLoop;
import io.intervalkv.server.shard.ShardSettings;
import io.intervalkv.server.shard.concurrency.AttemptTable;
import io.intervalkv.server.shard.concurrency.CommandLog;
import io.intervalkv.server.shard.concurrency.ShardAttempt;
import io.intervalkv.server.shard.replicated.LoggedBounds;
import io.intervalkv.server.shard.replicated.RetentionClock.ExpiryLimits;
import io.intervalkv.server.shard.replicated.ShardCommand;
import io.intervalkv.server.shard.replicated.ShardStateMachine;
import io.intervalkv.server.statemachine.LoopContext;

/** Advances the {@link RetentionClock} during one term. */
final class RetentionClockDriver {
  /** The time is measured once per maintenance interval, unless a commit takes longer than that. */
  private static final int MAX_INTERVAL_COUNT = 2;

  /**
   * A lead of one clock counts later, up to this much. Otherwise each measurement would lose the
   * jitter of the cluster time, and a long TTL would end late by their sum.
   */
  private static final long MAX_JITTER_MICROS = 20_000;

  private final LoopContext loopContext;
  private final ScopedEventLoop term;
  private final ShardSettings settings;
  private final ShardStateMachine stateMachine;
  private final AttemptTable attempts;
  private final CommandLog log;

  /** This term began after every earlier measurement was logged, so no interval counts twice. */
  private long measuredNanos;

  private long measuredClusterMicros;
  private long elapsedMicros;
  private ExpiryLimits proposedLimits;

  RetentionClockDriver(
      LoopContext loopContext,
      ScopedEventLoop term,
      ShardSettings settings,
      ShardStateMachine stateMachine,
      AttemptTable attempts,
      CommandLog log) {
    this.attempts = attempts;
    this.loopContext = loopContext;
    this.term = term;
    this.settings = settings;
    this.stateMachine = stateMachine;
    this.log = log;
    this.measuredNanos = term.getMonotonicNanos();
    this.measuredClusterMicros = loopContext.getClusterMicros();
    this.elapsedMicros = stateMachine.getRetentionClock().elapsedMicros();
    this.proposedLimits = stateMachine.getRetentionClock().limits();
  }

  /** Counts only what both the monotonic clock and the cluster time show, and no jump of both. */
  long getElapsedMicros() {
    long nowNanos = term.getMonotonicNanos();
    long clusterMicros = loopContext.getClusterMicros();
    long maxNanos = MAX_INTERVAL_COUNT * settings.maintenanceInterval().toNanos();
    long monotonicMicros = Math.min(nowNanos - measuredNanos, maxNanos) / 1000;
    long countedMicros = Math.clamp(clusterMicros - measuredClusterMicros, 0, monotonicMicros);
    elapsedMicros += countedMicros;
    measuredNanos =
        Math.max(measuredNanos + countedMicros * 1000, nowNanos - MAX_JITTER_MICROS * 1000);
    measuredClusterMicros =
        Math.clamp(
            measuredClusterMicros + countedMicros,
            clusterMicros - MAX_JITTER_MICROS,
            clusterMicros);
    return elapsedMicros;
  }

  /** Logs the elapsed time, and the limits if they have changed. Returns the limits. */
  ExpiryLimits logElapsedTime() {
    log.appendCommand(new ShardCommand.SetElapsedTime(getElapsedMicros()));
    LoggedBounds bounds = stateMachine.getBounds();
    // The retention of a row starts with its decision, which may be far above its version.
    long decidedVersion = bounds.gcVersion();
    for (ShardAttempt attempt : attempts.listVotedAttempts()) {
      decidedVersion = Math.min(decidedVersion, attempt.getLower() - 1);
    }
    ExpiryLimits limits =
        proposedLimits.advanceTo(elapsedMicros, decidedVersion, bounds.watermarkMicros(), settings);
    if (!limits.equals(proposedLimits)) {
      proposedLimits = limits;
      log.appendCommand(new ShardCommand.SetExpiryLimits(limits));
    }
    return limits;
  }
}
