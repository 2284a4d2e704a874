package io.intervalkv.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.status.LoopDetails;
import io.intervalkv.client.status.NodeDetails;
import io.intervalkv.client.status.ReplicaDetails;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.server.formation.Placement;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nodes 1 to 3 hold all replicas, and node 1 leads. Node 4 is empty. All nodes are running. */
class NodeChangeTest {
  @Test
  void namesARunningTargetThatIsMarkedAsDown() {
    ClusterStatus status = createStatus(/* isTargetDown= */ true);

    assertThat(NodeChange.findBlockingCause(status, 3, NodeState.DRAINING).orElseThrow())
        .contains("2 active nodes would remain", "node 4 is running, but is marked as down");
  }

  @Test
  void findsNoCauseIfTheTargetIsUp() {
    ClusterStatus status = createStatus(/* isTargetDown= */ false);

    assertThat(NodeChange.findBlockingCause(status, 3, NodeState.DRAINING)).isEmpty();
  }

  @Test
  void reportsAMissingLeaderOnlyInConsecutiveSamples() {
    NodeChange change = new NodeChange();

    List<String> suffixes =
        Stream.of(0, 1, 0, 0)
            .map(leaderId -> createStatus(/* isTargetDown= */ false, leaderId))
            .map(status -> change.describeRepeatedCause(status, 3, NodeState.DRAINING))
            .toList();

    assertThat(suffixes.subList(0, 3)).containsOnly("");
    assertThat(suffixes.getLast()).contains("blocked", "no leader");
  }

  private static ClusterStatus createStatus(boolean isTargetDown) {
    return createStatus(isTargetDown, /* leaderId= */ 1);
  }

  private static ClusterStatus createStatus(boolean isTargetDown, int leaderId) {
    List<NodeInfo> nodes =
        Stream.of(1, 2, 3, 4)
            .map(
                id ->
                    new NodeInfo(id, new NodeAddress("host", id), "zone" + id, 1)
                        .withIsDown(isTargetDown && id == 4))
            .toList();
    ClusterMap foundingMap = Placement.createMap(1, nodes.subList(0, 3), 1, 3);
    ClusterMap map =
        new ClusterMap(1, 1, nodes, foundingMap.getMetadataShard(), foundingMap.getDataShards());
    return new ClusterStatus(
        map, nodes.stream().map(node -> createReport(map, node, leaderId)).toList());
  }

  private static ClusterStatus.NodeReport createReport(
      ClusterMap map, NodeInfo node, int leaderId) {
    ReplicaDetails.Role role =
        node.nodeId() == leaderId ? ReplicaDetails.Role.LEADER : ReplicaDetails.Role.FOLLOWER;
    List<ReplicaDetails> replicas =
        map.listHostedShards(node.nodeId()).stream()
            .map(
                shard ->
                    new ReplicaDetails(
                        shard.shardId(),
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
    List<LoopDetails> loops = List.of(new LoopDetails(1, false, 0, 0, 0, 0, 300, List.of()));
    return new ClusterStatus.NodeReport(
        node, new NodeDetails(node.nodeId(), loops, replicas, Map.of()), null);
  }
}
