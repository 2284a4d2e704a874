package io.intervalkv.server.shard;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.routing.ShardRequester;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Periodically logs new {@link RetentionBounds}, and exchanges the resolved watermark. */
final class RetentionService implements ShardRequester.ReplyHandler {
  private final LeaderContext context;
  private final AttemptTable attemptTable;
  private final long intervalNanos;
  private long watermarkMicros;

  RetentionService(LeaderContext context, AttemptTable attemptTable) {
    this.context = context;
    this.attemptTable = attemptTable;
    this.intervalNanos = context.settings.maintenanceInterval().toNanos();
  }

  /** Logs the bounds now, and again one interval after each commit. */
  void logBounds() {
    ShardSettings settings = context.settings;
    long nowMicros = context.loop.getClusterMicros();
    context.voteFloorVersion =
        Math.max(
            context.voteFloorVersion, subtractDuration(nowMicros, settings.versionRetention()));
    long gcVersion = context.voteFloorVersion;
    for (Attempt attempt : attemptTable.getUndecidedAttempts()) {
      if (attempt.isVoted()) {
        gcVersion = Math.min(gcVersion, attempt.getAccept().vote().lower() - 1);
      }
    }
    long outcomeHorizonMicros =
        Math.min(watermarkMicros, subtractDuration(nowMicros, settings.outcomeRetention()));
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
                    subtractDuration(nowMicros, settings.resolvedOutcomeRetention()))));
    context.raiseProposedMaxVersion(context.proposedBounds.gcVersion());
    context
        .log
        .appendCommand(new ShardCommand.SetBounds(context.proposedBounds))
        .runAfterApplied(
            () -> {
              reportResolved();
              context.schedule(intervalNanos, this::logBounds);
            });
  }

  /** Reports from committed state only: a horizon that a later leader lacks would not bind it. */
  private void reportResolved() {
    long resolvedBeforeMicros = context.applied.getBounds().prepareHorizonMicros();
    for (ShardCommand.Accept accept : context.applied.getUndecidedVotes()) {
      resolvedBeforeMicros = Math.min(resolvedBeforeMicros, accept.id().creationMicros());
    }
    context
        .loop
        .getRequester()
        .sendRequest(
            ClusterMap.METADATA_SHARD_ID,
            new Request.ReportResolved(context.shard.shardId(), resolvedBeforeMicros),
            context.eventLoop.getMonotonicNanos() + intervalNanos,
            this);
  }

  @Override
  public void handleReply(Reply reply) {
    if (reply instanceof Reply.WatermarkReply watermark) {
      watermarkMicros = Math.max(watermarkMicros, watermark.watermarkMicros());
    }
  }

  @Override
  public void handleTimeout(String lastError) {
    // Without the metadata shard, records are only kept longer.
    context.loop.countEvent("watermark_report_timeouts");
  }

  private static long subtractDuration(long micros, Duration duration) {
    return micros - TimeUnit.MICROSECONDS.convert(duration);
  }
}
