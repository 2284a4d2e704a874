package io.intervalkv.server.shard.leader;

import io.intervalkv.server.shard.ShardSettings;
import io.intervalkv.server.shard.concurrency.CommandLog;
import io.intervalkv.server.shard.replicated.LoggedBounds;
import io.intervalkv.server.shard.replicated.RetentionClock.ExpiryLimits;
import io.intervalkv.server.shard.replicated.ShardCommand;
import io.intervalkv.server.shard.replicated.ShardStateMachine;

/** Advances the {@link RetentionClock} during one term. */
final class RetentionClockDriver {
  private final LeaderTerm term;
  private final ShardSettings settings;
  private final ShardStateMachine stateMachine;
  private final CommandLog log;

  /** This term began after every earlier measurement was logged, so no interval counts twice. */
  private final long termStartNanos;

  private final long termStartElapsedMicros;
  private ExpiryLimits proposedLimits;

  RetentionClockDriver(
      LeaderTerm term, ShardSettings settings, ShardStateMachine stateMachine, CommandLog log) {
    this.term = term;
    this.settings = settings;
    this.stateMachine = stateMachine;
    this.log = log;
    this.termStartNanos = term.getMonotonicNanos();
    this.termStartElapsedMicros = stateMachine.getRetentionClock().elapsedMicros();
    this.proposedLimits = stateMachine.getRetentionClock().limits();
  }

  long getElapsedMicros() {
    return termStartElapsedMicros + (term.getMonotonicNanos() - termStartNanos) / 1000;
  }

  /** Logs the elapsed time, and the limits if they have changed. Returns the limits. */
  ExpiryLimits logElapsedTime() {
    long elapsedMicros = getElapsedMicros();
    log.appendCommand(new ShardCommand.SetElapsedTime(elapsedMicros));
    LoggedBounds bounds = stateMachine.getBounds();
    ExpiryLimits limits =
        proposedLimits.advanceTo(
            elapsedMicros, bounds.gcVersion(), bounds.watermarkMicros(), settings);
    if (!limits.equals(proposedLimits)) {
      proposedLimits = limits;
      log.appendCommand(new ShardCommand.SetExpiryLimits(limits));
    }
    return limits;
  }
}
