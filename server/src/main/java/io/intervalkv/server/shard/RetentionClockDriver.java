package io.intervalkv.server.shard;

import io.intervalkv.server.shard.RetentionClock.ExpiryLimits;

/** Advances the {@link RetentionClock} during one term. */
final class RetentionClockDriver {
  private final LeaderContext context;

  /** This term began after every earlier measurement was logged, so no interval counts twice. */
  private final long termStartNanos;

  private final long termStartElapsedMicros;
  private ExpiryLimits proposedLimits;

  RetentionClockDriver(LeaderContext context) {
    this.context = context;
    this.termStartNanos = context.eventLoop.getMonotonicNanos();
    this.termStartElapsedMicros = context.applied.getRetentionClock().elapsedMicros();
    this.proposedLimits = context.applied.getRetentionClock().limits();
  }

  long getElapsedMicros() {
    return termStartElapsedMicros + (context.eventLoop.getMonotonicNanos() - termStartNanos) / 1000;
  }

  /** Logs the elapsed time, and the limits if they have changed. Returns the limits. */
  ExpiryLimits logElapsedTime() {
    long elapsedMicros = getElapsedMicros();
    context.log.appendCommand(new ShardCommand.SetElapsedTime(elapsedMicros));
    RetentionBounds bounds = context.applied.getBounds();
    ExpiryLimits limits =
        proposedLimits.advanceTo(
            elapsedMicros, bounds.gcVersion(), bounds.watermarkMicros(), context.settings);
    if (!limits.equals(proposedLimits)) {
      proposedLimits = limits;
      context.log.appendCommand(new ShardCommand.SetExpiryLimits(limits));
    }
    return limits;
  }
}
