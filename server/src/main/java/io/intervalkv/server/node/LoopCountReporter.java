package io.intervalkv.server.node;

import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.replica.MetadataReporter;
import io.intervalkv.server.replica.ReplicaEnvironment;
import java.util.concurrent.TimeUnit;

/**
 * Raises the node's loop count in the cluster map to that of this process. The planner then moves
 * replicas to the new loops. Runs on loop 0. See journal/loop-count.md.
 */
final class LoopCountReporter {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ReplicaEnvironment environment;
  private final int loopCount;
  private final MetadataReporter reporter;

  LoopCountReporter(ReplicaEnvironment environment, int loopCount) {
    this.environment = environment;
    this.loopCount = loopCount;
    this.reporter = new MetadataReporter(environment);
  }

  void reportUntilCommitted() {
    NodeInfo member = environment.getClusterMap().getHost(environment.getEndpoint());
    if (member.loopCount() >= loopCount) {
      return;
    }
    // A second process with this node id must not stop the admitted one, which may have fewer
    // loops.
    if (environment.getRestartCheck().getUncheckedCount() == 0
        && reporter.sendReport(new Request.RaiseLoopCount(member.nodeId(), loopCount))) {
      environment.countEvent("loop_count_reports");
    }
    environment.getEventLoop().schedule(CHECK_INTERVAL_NANOS, this::reportUntilCommitted);
  }
}
