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
  /** A node repeats its report every second, for as long as it is true. */
  private static final long DISK_REPORT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The version retention while a disk would fill up with the usual one. */
  private static final Duration CRITICAL_RETENTION = Duration.ofSeconds(3);

  private final LeaderContext context;
  private final long intervalNanos;
  private final WatermarkTree tree;
  private long watermarkMicros;

  /** The highest logged time that a descendant in the tree has reported. */
  private long descendantLoggedMicros;

  private int lowSpaceNodeId;
  private long lowSpaceUntilNanos = Long.MIN_VALUE;
  private long criticalSpaceUntilNanos = Long.MIN_VALUE;

  RetentionService(LeaderContext context) {
    this.context = context;
    this.tree = new WatermarkTree(context.loop.getClusterMap(), context.shard.shardId());
    this.intervalNanos = context.settings.maintenanceInterval().toNanos();
  }

  /** Logs the bounds now, and again within one interval after each commit. */
  void logBounds() {
    ShardSettings settings = context.settings;
    long nowMicros = context.loop.getClusterMicros();
    long gcVersion = advanceVoteFloor(nowMicros);
    for (Attempt attempt : context.attempts.listVotedAttempts()) {
      gcVersion = Math.min(gcVersion, attempt.getLower() - 1);
    }
    RetentionClock.ExpiryLimits limits = context.retentionClock.logElapsedTime();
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

  /** Returns the garbage collection version that the retention and the pins permit. */
  private long advanceVoteFloor(long nowMicros) {
    long nowNanos = context.eventLoop.getMonotonicNanos();
    long version =
        Math.max(
            context.voteFloorVersion,
            subtractDuration(nowMicros, context.settings.versionRetention()));
    if (nowNanos < criticalSpaceUntilNanos) {
      version = Math.max(version, subtractDuration(nowMicros, CRITICAL_RETENTION));
    }
    context.voteFloorVersion = version;
    if (nowNanos >= lowSpaceUntilNanos) {
      return context.pins.removePassedPins(version, null);
    }
    context.proposedEarlyCollection = new EarlyCollection(version, lowSpaceNodeId);
    context.log.appendCommand(new ShardCommand.SetEarlyCollection(context.proposedEarlyCollection));
    return context.pins.removePassedPins(version, context.proposedEarlyCollection);
  }

  void handleLowDiskSpace(Request.ReportLowDiskSpace report, Responder responder) {
    lowSpaceNodeId = report.nodeId();
    lowSpaceUntilNanos = context.eventLoop.getMonotonicNanos() + DISK_REPORT_NANOS;
    if (report.isCritical()) {
      criticalSpaceUntilNanos = lowSpaceUntilNanos;
    }
    responder.sendReply(new Reply.PinReply(context.proposedBounds.gcVersion()));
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
