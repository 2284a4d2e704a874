package io.intervalkv.server.replica;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.concurrent.TimeUnit;

/**
 * Sends one report at a time to the metadata shard. Its user repeats a report that is still true.
 */
public final class MetadataReporter implements ShardRequester.ReplyHandler {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Lets the map in a reply take effect before the next report. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final ReplicaEnvironment environment;
  private long nextReportNanos = Long.MIN_VALUE;

  public MetadataReporter(ReplicaEnvironment environment) {
    this.environment = environment;
  }

  /** Returns false, and sends nothing, while the previous report is unanswered or recent. */
  public boolean sendReport(Request.MembershipRequest report) {
    long nowNanos = environment.getEventLoop().getMonotonicNanos();
    if (nowNanos < nextReportNanos) {
      return false;
    }
    nextReportNanos = Long.MAX_VALUE;
    environment
        .getRequester()
        .sendRequest(ClusterMap.METADATA_SHARD_ID, report, nowNanos + TIMEOUT_NANOS, this);
    return true;
  }

  @Override
  public void handleReply(Reply reply) {
    permitNextReport();
    if (reply instanceof Reply.MapReply mapReply) {
      environment.offerMap(mapReply.map());
    }
  }

  @Override
  public void handleTimeout(String lastError) {
    permitNextReport();
  }

  private void permitNextReport() {
    nextReportNanos = environment.getEventLoop().getMonotonicNanos() + MIN_INTERVAL_NANOS;
  }
}
