package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.FeedLimits;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.ScopedEventLoop;
import io.intervalkv.server.metadata.WatermarkTree;
import io.intervalkv.server.shard.ShardSettings;
import io.intervalkv.server.shard.concurrency.CommandLog;
import io.intervalkv.server.shard.concurrency.VersionBounds;
import io.intervalkv.server.shard.replicated.EarlyCollection;
import io.intervalkv.server.shard.replicated.LoggedBounds;
import io.intervalkv.server.shard.replicated.RetentionClock;
import io.intervalkv.server.shard.replicated.ShardStateMachine;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.server.statemachine.Responder;
import io.intervalkv.transport.routing.ShardRequester;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Periodically logs new {@link LoggedBounds}, and exchanges the resolved watermark. */
final class RetentionService implements ShardRequester.ReplyHandler {
  /** A node repeats its report every second, for as long as it is true. */
  private static final long DISK_REPORT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The version retention while a disk would fill up with the usual one. */
  private static final Duration CRITICAL_RETENTION = Duration.ofSeconds(3);

  private final LoopContext loopContext;
  private final ScopedEventLoop term;
  private final ShardSettings settings;
  private final int shardId;
  private final ShardStateMachine stateMachine;
  private final CommandLog log;
  private final VersionBounds bounds;
  private final PinTable pins;
  private final RetentionClockDriver retentionClock;
  private final long intervalNanos;
  private final WatermarkTree tree;
  private long watermarkMicros;

  /** The highest logged time that a descendant in the tree has reported. */
  private long descendantLoggedMicros;

  private int lowSpaceNodeId;
  private long lowSpaceUntilNanos = Long.MIN_VALUE;
  private long criticalSpaceUntilNanos = Long.MIN_VALUE;

  RetentionService(
      LoopContext loopContext,
      ScopedEventLoop term,
      ShardSettings settings,
      int shardId,
      ShardStateMachine stateMachine,
      CommandLog log,
      VersionBounds bounds,
      PinTable pins,
      RetentionClockDriver retentionClock) {
    this.loopContext = loopContext;
    this.term = term;
    this.settings = settings;
    this.shardId = shardId;
    this.stateMachine = stateMachine;
    this.log = log;
    this.bounds = bounds;
    this.pins = pins;
    this.retentionClock = retentionClock;
    this.tree = new WatermarkTree(loopContext.getClusterMap(), shardId);
    this.intervalNanos = settings.maintenanceInterval().toNanos();
  }

  /** Logs the bounds and a new active format now, and again within one interval of each commit. */
  void logBounds() {
    log.raiseFormatVersion(loopContext.getClusterMap().getFormat().activeVersion());
    long nowMicros = loopContext.getPastClusterMicros();
    long gcVersion = advanceVoteFloor(nowMicros);

    RetentionClock.ExpiryLimits limits = retentionClock.logElapsedTime();
    long outcomeHorizonMicros =
        limits.outcomeMicros().computeHorizon(nowMicros, settings.outcomeRetention());
    LoggedBounds target =
        new LoggedBounds(
            nowMicros,
            gcVersion,
            subtractDuration(nowMicros, settings.prepareRetention()),
            watermarkMicros,
            outcomeHorizonMicros,
            Math.min(
                outcomeHorizonMicros,
                limits
                    .resolvedOutcomeMicros()
                    .computeHorizon(nowMicros, settings.resolvedOutcomeRetention())));
    bounds
        .logBounds(target)
        .runAfterApplied(
            () -> {
              reportResolved();
              tree.visitSilentChildren(term.getMonotonicNanos(), loopContext::reportOutage);
              // The leaders of a loop log at the same time, and so share packets and syncs.
              term.schedule(
                  intervalNanos - term.getMonotonicNanos() % intervalNanos, this::logBounds);
            });
  }

  /** Returns the garbage collection version that the retention and the pins permit. */
  private long advanceVoteFloor(long nowMicros) {
    long nowNanos = term.getMonotonicNanos();
    bounds.raiseVoteFloorVersion(subtractDuration(nowMicros, settings.versionRetention()));
    if (nowNanos < criticalSpaceUntilNanos) {
      bounds.raiseVoteFloorVersion(subtractDuration(nowMicros, CRITICAL_RETENTION));
    }
    EarlyCollection shortage =
        nowNanos < lowSpaceUntilNanos ? bounds.logEarlyCollection(lowSpaceNodeId) : null;
    return pins.removePassedPins(bounds.getVoteFloorVersion(), shortage);
  }

  /** Returns the retention that the replicas' disks permit for a change feed. */
  long getMaxFeedAgeMicros() {
    long nowNanos = term.getMonotonicNanos();
    if (nowNanos < criticalSpaceUntilNanos) {
      return TimeUnit.MICROSECONDS.convert(CRITICAL_RETENTION);
    }
    return nowNanos < lowSpaceUntilNanos
        ? TimeUnit.MICROSECONDS.convert(settings.versionRetention())
        : FeedLimits.MAX_RETENTION_MICROS;
  }

  void handleLowDiskSpace(Request.ReportLowDiskSpace report, Responder responder) {
    lowSpaceNodeId = report.nodeId();
    lowSpaceUntilNanos = term.getMonotonicNanos() + DISK_REPORT_NANOS;
    if (report.isCritical()) {
      criticalSpaceUntilNanos = lowSpaceUntilNanos;
    }
    responder.sendReply(new Reply.PinReply(bounds.getProposedGcVersion()));
  }

  void handleReport(Request.ReportResolved report, Responder responder) {
    if (tree.recordReport(report)) {
      descendantLoggedMicros = Math.max(descendantLoggedMicros, report.loggedMicros());
      tree.visitSilentChildren(term.getMonotonicNanos(), loopContext::reportOutage);
    }
    responder.sendReply(
        new Reply.WatermarkReply(watermarkMicros, loopContext.getPastClusterMicros()));
  }

  /** Reports from committed state only: a horizon that a later leader lacks would not bind it. */
  private void reportResolved() {
    long resolvedBeforeMicros =
        Math.min(tree.computeMinimumMicros(), stateMachine.getBounds().prepareHorizonMicros());
    for (AttemptId id : stateMachine.listUndecidedIds()) {
      resolvedBeforeMicros = Math.min(resolvedBeforeMicros, id.creationMicros());
    }
    // A brief clock error can leave versions ahead of every logged time, and the other shards would
    // refuse them. A version that was within the permitted lead never moves the time.
    long loggedMicros =
        Math.max(
            Math.max(descendantLoggedMicros, stateMachine.getBounds().loggedMicros()),
            subtractDuration(stateMachine.getMaxVersion(), settings.maxClockLead()));
    loopContext
        .getRequester()
        .sendRequest(
            tree.getParentId(),
            new Request.ReportResolved(shardId, resolvedBeforeMicros, loggedMicros),
            term.getMonotonicNanos() + intervalNanos,
            this);
  }

  @Override
  public void handleReply(Reply reply) {
    if (reply instanceof Reply.WatermarkReply watermark) {
      watermarkMicros = Math.max(watermarkMicros, watermark.watermarkMicros());
      loopContext.observeLoggedTime(watermark.clusterMicros());
    }
  }

  @Override
  public void handleTimeout(String lastError) {
    // Without the parent shard, records are only kept longer.
    loopContext.countEvent("watermark_report_timeouts");
    loopContext.reportOutage(tree.getParentId());
  }

  private static long subtractDuration(long micros, Duration duration) {
    return micros - TimeUnit.MICROSECONDS.convert(duration);
  }
}
