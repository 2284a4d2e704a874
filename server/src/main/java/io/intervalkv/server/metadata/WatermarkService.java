package io.intervalkv.server.metadata;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.message.ContendedKey;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.statemachine.LeaderService;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.server.statemachine.Responder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Computes the resolved watermark: the minimum of the data shards' reports. A report stays true
 * forever, so reports are not logged, and the answer of a deposed leader is merely low.
 *
 * <p>It also spreads the highest logged time. A logged time never decreases, so after a clock error
 * on some nodes their shards would otherwise stay ahead, and reject the ids that the others accept.
 */
final class WatermarkService implements LeaderService {
  private final Map<Integer, Long> reportsByShardId = new HashMap<>();

  /** The multiset of the reports. */
  private final TreeMap<Long, Integer> shardCountsByReport = new TreeMap<>();

  private final LoopContext context;

  WatermarkService(LoopContext context, ClusterMap map) {
    this.context = context;
    map.getDataShards().forEach(shard -> reportsByShardId.put(shard.shardId(), 0L));
    shardCountsByReport.put(0L, reportsByShardId.size());
  }

  @Override
  public void handleRequest(Request request, Responder responder) {
    if (request instanceof Request.ReportResolved report) {
      recordReport(report);
      context.observeLoggedTime(report.loggedMicros());
      responder.sendReply(
          new Reply.WatermarkReply(shardCountsByReport.firstKey(), context.getClusterMicros()));
    } else if (request.hasReply()) {
      responder.sendReply(
          new Reply.Failure(
              ErrorCode.INVALID_REQUEST,
              "the metadata shard does not serve " + request.getClass().getSimpleName()));
    }
  }

  private void recordReport(Request.ReportResolved report) {
    Long previousMicros = reportsByShardId.get(report.shardId());
    if (previousMicros != null && report.resolvedBeforeMicros() > previousMicros) {
      reportsByShardId.put(report.shardId(), report.resolvedBeforeMicros());
      shardCountsByReport.computeIfPresent(
          previousMicros, (_, count) -> count == 1 ? null : count - 1);
      shardCountsByReport.merge(report.resolvedBeforeMicros(), 1, Integer::sum);
    }
  }

  @Override
  public void handleConnectionClosed(long connectionId) {}

  @Override
  public long getMaxUndecidedMillis() {
    return 0;
  }

  @Override
  public List<ContendedKey> getContendedKeys() {
    return List.of();
  }

  @Override
  public void stop() {}
}
