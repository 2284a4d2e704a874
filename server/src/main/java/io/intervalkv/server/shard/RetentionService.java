package io.intervalkv.server.shard;

import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.metadata.WatermarkTree;
import io.intervalkv.server.statemachine.Responder;
import io.intervalkv.transport.routing.ShardRequester;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Periodically logs new {@link RetentionBounds}, and exchanges the resolved watermark. */
final class RetentionService implements ShardRequester.ReplyHandler {
  private final LeaderContext context;
  private final long intervalNanos;
  private final WatermarkTree tree;
  private final RetentionClockDriver retentionClock;
  private long watermarkMicros;

  /** The highest logged time that a descendant in the tree has reported. */
  private long descendantLoggedMicros;

  RetentionService(LeaderContext context) {
    this.context = context;
    this.retentionClock = new RetentionClockDriver(context);
    this.tree = new WatermarkTree(context.loop.getClusterMap(), context.shard.shardId());
    this.intervalNanos = context.settings.maintenanceInterval().toNanos();
  }

  /** Logs the bounds now, and again within one interval after each commit. */
  void logBounds() {
    ShardSettings settings = context.settings;
    long nowMicros = context.loop.getClusterMicros();
    context.voteFloorVersion =
        Math.max(
            context.voteFloorVersion, subtractDuration(nowMicros, settings.versionRetention()));
    context.pins.removeExpiredPins(nowMicros);
    long gcVersion = Math.min(context.voteFloorVersion, context.pins.getMinVersion());
    for (Attempt attempt : context.attempts.listVotedAttempts()) {
      gcVersion = Math.min(gcVersion, attempt.getLower() - 1);
    }
    RetentionClock.ExpiryLimits limits = retentionClock.logElapsedTime();
    long outcomeHorizonMicros =
        limits.outcomeMicros().computeHorizon(nowMicros, settings.outcomeRetention());
    context.proposedBounds =
        context.proposedBounds.advanceTo(
            new RetentionBounds(
                nowMicros,
                gcVersion,
                subtractDuration(nowMicros, settings.prepareRetention()),
                watermarkMicros,
                outcomeHorizonMicros,
                Math.min(
                    outcomeHorizonMicros,
                    limits
                        .resolvedOutcomeMicros()
                        .computeHorizon(nowMicros, settings.resolvedOutcomeRetention()))));
    context.raiseProposedMaxVersion(context.proposedBounds.gcVersion());
    context
        .log
        .appendCommand(new ShardCommand.SetBounds(context.proposedBounds))
        .runAfterApplied(
            () -> {
              reportResolved();
              // The leaders of a loop log at the same time, and so share packets and syncs.
              context.schedule(
                  intervalNanos - context.eventLoop.getMonotonicNanos() % intervalNanos,
                  this::logBounds);
            });
  }

  void handleReport(Request.ReportResolved report, Responder responder) {
    if (tree.recordReport(report)) {
      descendantLoggedMicros = Math.max(descendantLoggedMicros, report.loggedMicros());
    }
    responder.sendReply(new Reply.WatermarkReply(watermarkMicros, context.loop.getClusterMicros()));
  }

  /** Reports from committed state only: a horizon that a later leader lacks would not bind it. */
  private void reportResolved() {
    long resolvedBeforeMicros =
        Math.min(tree.computeMinimumMicros(), context.applied.getBounds().prepareHorizonMicros());
    for (ShardCommand.Accept accept : context.applied.getUndecidedVotes()) {
      resolvedBeforeMicros = Math.min(resolvedBeforeMicros, accept.id().creationMicros());
    }
    // A brief clock error can leave versions ahead of every logged time, and the other shards would
    // refuse them. A version that was within the permitted lead never moves the time.
    long loggedMicros =
        Math.max(
            Math.max(descendantLoggedMicros, context.applied.getBounds().loggedMicros()),
            subtractDuration(context.applied.getMaxVersion(), context.settings.maxClockLead()));
    context
        .loop
        .getRequester()
        .sendRequest(
            tree.getParentId(),
            new Request.ReportResolved(context.shard.shardId(), resolvedBeforeMicros, loggedMicros),
            context.eventLoop.getMonotonicNanos() + intervalNanos,
            this);
  }

  @Override
  public void handleReply(Reply reply) {
    if (reply instanceof Reply.WatermarkReply watermark) {
      watermarkMicros = Math.max(watermarkMicros, watermark.watermarkMicros());
      context.loop.observeLoggedTime(watermark.clusterMicros());
    }
  }

  @Override
  public void handleTimeout(String lastError) {
    // Without the parent shard, records are only kept longer.
    context.loop.countEvent("watermark_report_timeouts");
  }

  private static long subtractDuration(long micros, Duration duration) {
    return micros - TimeUnit.MICROSECONDS.convert(duration);
  }
}
