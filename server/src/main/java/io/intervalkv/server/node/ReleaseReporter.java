package io.intervalkv.server.node;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.Release;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.replica.MetadataReporter;
import io.intervalkv.server.replica.ReplicaEnvironment;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the release of this node in the cluster map, and confirms a finalization. The map of a loop
 * is durable, so the data directory is marked by then. Runs on loop 0.
 */
final class ReleaseReporter {
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ReplicaEnvironment environment;
  private final Release release;
  private final MetadataReporter reporter;
  private boolean isRetryScheduled;

  ReleaseReporter(ReplicaEnvironment environment, Release release) {
    this.environment = environment;
    this.release = release;
    this.reporter = new MetadataReporter(environment);
  }

  /** Must be called at the start, and with each later map. */
  void reportUntilCommitted() {
    ClusterMap map = environment.getClusterMap();
    NodeInfo member = map.getHost(environment.getEndpoint());
    boolean isConfirmationDue =
        map.getFormat().isMarkRequired(release.formats())
            && !map.getFormat().confirmedNodeIds().contains(member.nodeId());
    if (isRetryScheduled || (member.release().equals(release) && !isConfirmationDue)) {
      return;
    }
    if (reporter.sendReport(new Request.ReportRelease(member.nodeId(), release, map.getEpoch()))) {
      environment.countEvent("release_reports");
    }
    isRetryScheduled = true;
    environment
        .getEventLoop()
        .schedule(
            RETRY_INTERVAL_NANOS,
            () -> {
              isRetryScheduled = false;
              reportUntilCommitted();
            });
  }
}
