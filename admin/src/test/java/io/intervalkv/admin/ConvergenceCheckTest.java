package io.intervalkv.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.status.NodeDetails;
import io.intervalkv.client.status.ReplicaDetails;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.CounterNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Node 2 leads all shards, and node 1 is their preferred leader. */
class ConvergenceCheckTest {
  private final ConvergenceCheck check = new ConvergenceCheck(Duration.ofNanos(100));

  @Test
  void acceptsAnyLeaderOnlyOnSeparateMachines() {
    assertThat(check.findPendingWork(createStatus("10.0.0.", false, 0), 0)).isEmpty();
    assertThat(check.findPendingWork(createStatus("127.0.0.", false, 0), 0))
        .contains("shards that their preferred leader does not lead: 2");
  }

  @Test
  void waitsWhileLeaderAvoidsLeadership() {
    assertThat(check.findPendingWork(createStatus("10.0.0.", true, 0), 0)).isPresent();
  }

  @Test
  void waitsForColdReplicasUntilTimeout() {
    ClusterStatus status = createStatus("10.0.0.", false, 1);
    assertThat(check.findPendingWork(status, 0)).contains("node 1 is still warming up");
    assertThat(check.findPendingWork(status, 100)).isEmpty();
  }

  @Test
  void waitsForAnUnreachableNodeWithoutReplicasUntilTimeout() {
    ClusterStatus healthy = createStatus("10.0.0.", false, 0);
    List<ClusterStatus.NodeReport> reports = new ArrayList<>(healthy.nodes());
    NodeInfo emptyNode = new NodeInfo(4, new NodeAddress("10.0.0.4", 7400), "zone1", 1);
    reports.add(new ClusterStatus.NodeReport(emptyNode, null, "no reply"));
    List<NodeInfo> nodes = reports.stream().map(ClusterStatus.NodeReport::node).toList();
    ClusterMap map =
        new ClusterMap(
            1, 2, nodes, healthy.map().getMetadataShard(), healthy.map().getDataShards());
    ClusterStatus status = new ClusterStatus(map, reports, List.of());

    assertThat(check.findPendingWork(status, 0))
        .contains("node 4 (10.0.0.4:7400) is unreachable: no reply");
    assertThat(check.findPendingWork(status, Duration.ofSeconds(20).toNanos())).isEmpty();
  }

  private static ClusterStatus createStatus(
      String hostPrefix, boolean isLeaderAvoiding, long coldReplicaCount) {
    List<ClusterStatus.NodeReport> reports = new ArrayList<>();
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      ReplicaDetails.Role role =
          nodeId == 2 ? ReplicaDetails.Role.LEADER : ReplicaDetails.Role.FOLLOWER;
      List<ReplicaDetails> replicas =
          Stream.of(0, 1)
              .map(
                  shardId ->
                      new ReplicaDetails(
                          shardId,
                          role,
                          role == ReplicaDetails.Role.LEADER,
                          1,
                          1,
                          1,
                          0,
                          0,
                          /* sizeBytes= */ 0,
                          List.of(),
                          null))
              .toList();
      reports.add(
          new ClusterStatus.NodeReport(
              new NodeInfo(
                  nodeId,
                  new NodeAddress(hostPrefix + nodeId, 7400),
                  "zone" + nodeId,
                  1,
                  isLeaderAvoiding && nodeId == 2),
              new NodeDetails(
                  nodeId,
                  List.of(),
                  replicas,
                  Map.of(CounterNames.COLD_REPLICAS, coldReplicaCount)),
              null));
    }
    List<NodeInfo> nodes = reports.stream().map(ClusterStatus.NodeReport::node).toList();
    List<Integer> endpoints =
        nodes.stream().map(node -> Endpoints.createEndpoint(node.nodeId(), 0)).toList();
    return new ClusterStatus(
        new ClusterMap(
            1,
            1,
            nodes,
            new ShardInfo(0, HashRange.EMPTY, endpoints),
            List.of(new ShardInfo(1, new HashRange(0, HashRange.SPACE_SIZE), endpoints))),
        reports,
        List.of());
  }
}
