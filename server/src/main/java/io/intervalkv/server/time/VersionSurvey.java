package io.intervalkv.server.time;

import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Finds an upper bound of the cluster time for a reference that has none. Shards keep committing
 * without a reference, so the bound is certain only once each of them has answered.
 */
final class VersionSurvey {
  /** Covers a node whose lower bound is slightly above those of all leaders. */
  static final long MARGIN_MICROS = Limits.MAX_TIME_UNCERTAINTY_MICROS;

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ClusterClock clock;
  private final ShardRequester requester;

  /** The shards that have neither answered nor a pending request. */
  private final List<Integer> dueShardIds;

  private final long timeoutEndNanos;
  private int missingCount;
  private TimeBound bound = TimeBound.UNKNOWN;

  VersionSurvey(ClusterClock clock, ShardRequester requester, ClusterMap map, long monotonicNanos) {
    this.timeoutEndNanos = monotonicNanos + TIMEOUT_NANOS;
    this.clock = clock;
    this.requester = requester;
    this.dueShardIds =
        new ArrayList<>(map.getDataShards().stream().map(ShardInfo::shardId).toList());
    this.missingCount = dueShardIds.size();
  }

  boolean isComplete() {
    return missingCount == 0;
  }

  /**
   * Asks the shards whose answer is missing. Returns a bound for the others, or 0 while a shard is
   * within its first timeout.
   */
  long pollLatestMicros(long monotonicNanos) {
    List<Integer> shardIds = List.copyOf(dueShardIds);
    dueShardIds.clear();
    shardIds.forEach(shardId -> queryShard(shardId, monotonicNanos + TIMEOUT_NANOS));
    return isComplete() || monotonicNanos > timeoutEndNanos
        ? bound.extendAsUpper(clock.getRawMicros()) + MARGIN_MICROS
        : 0;
  }

  private void queryShard(int shardId, long deadlineNanos) {
    long queryMicros = clock.getRawMicros();
    requester.sendRequest(
        shardId,
        new Request.GetFreshVersion(),
        deadlineNanos,
        new ShardRequester.ReplyHandler() {
          @Override
          public void handleReply(Reply reply) {
            if (!(reply instanceof Reply.VersionReply versionReply)) {
              dueShardIds.add(shardId);
              return;
            }
            missingCount--;
            if (versionReply.version() > bound.extendAsUpper(queryMicros)) {
              bound = new TimeBound(versionReply.version(), queryMicros);
            }
          }

          @Override
          public void handleTimeout(String lastError) {
            dueShardIds.add(shardId);
          }
        });
  }
}
