package io.intervalkv.cli.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.status.NodeDetails;
import io.intervalkv.client.status.ReplicaDetails;
import io.intervalkv.client.status.ReplicaDetails.Role;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.ShardInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Nodes 1 to 3 have the replicas of both shards, and node 3 has stopped. */
class StatusInspectorTest {
  private static final long REPLICA_BYTES = 100;
  private static final List<Integer> REPLICAS =
      IntStream.of(1, 2, 3).mapToObj(nodeId -> Endpoints.createEndpoint(nodeId, 0)).toList();

  private final Map<Integer, Role> rolesByNodeId =
      new HashMap<>(Map.of(1, Role.LEADER, 2, Role.FOLLOWER));
  private ShardInfo dataShard = new ShardInfo(1, new HashRange(0, HashRange.SPACE_SIZE), REPLICAS);
  private boolean isCommitting = true;

  @Test
  void sumsTheShardsOfTheNode() {
    assertThat(sumRepairBytes(3)).hasValue(2 * REPLICA_BYTES);
    rolesByNodeId.put(3, Role.FOLLOWER);
    assertThat(sumRepairBytes(4)).hasValue(0);
  }

  @ParameterizedTest
  @EnumSource(
      value = Role.class,
      mode = EnumSource.Mode.EXCLUDE,
      names = {"LEADER", "FOLLOWER"})
  void refusesBesideAnImpairedReplica(Role role) {
    rolesByNodeId.put(2, role);
    assertThat(sumRepairBytes(3)).isEmpty();
  }

  @Test
  void refusesBesideAnotherStoppedNode() {
    rolesByNodeId.remove(2);
    assertThat(sumRepairBytes(3)).isEmpty();
  }

  @Test
  void refusesBesideALeaderThatDoesNotCommit() {
    isCommitting = false;
    assertThat(sumRepairBytes(3)).isEmpty();
  }

  @Test
  void refusesDuringAMove() {
    dataShard =
        dataShard.withMove(new ReplicaMove(REPLICAS.get(1), Endpoints.createEndpoint(4, 0), false));
    assertThat(sumRepairBytes(3)).isEmpty();
  }

  @Test
  void refusesForARunningOrRemovedNode() {
    rolesByNodeId.put(3, Role.FOLLOWER);
    assertThat(sumRepairBytes(3)).isEmpty();
    assertThat(sumRepairBytes(5)).isEmpty();
  }

  @Test
  void refusesAMapThatIsOlderThanTheLocalOne() {
    assertThat(sumRepairBytes(createMap(2, dataShard), 3)).isEmpty();
  }

  @Test
  void refusesBesideAnImpairedShardOfOtherNodes() {
    assertThat(sumRepairBytes(4)).isEmpty();
  }

  @Test
  void refusesBesideAShardWithTwoReplicas() {
    dataShard = new ShardInfo(1, dataShard.range(), REPLICAS.subList(0, 2));
    assertThat(sumRepairBytes(3)).isEmpty();
  }

  private OptionalLong sumRepairBytes(int nodeId) {
    return sumRepairBytes(createMap(1, dataShard), nodeId);
  }

  private OptionalLong sumRepairBytes(ClusterMap localMap, int nodeId) {
    ClusterMap map = createMap(1, dataShard);
    List<ClusterStatus.NodeReport> reports =
        map.getNodes().stream().map(this::createReport).toList();
    return StatusInspector.sumRepairBytes(new ClusterStatus(map, reports), localMap, nodeId);
  }

  private static ClusterMap createMap(long epoch, ShardInfo shard) {
    List<NodeInfo> nodes =
        IntStream.rangeClosed(1, 4)
            .mapToObj(id -> new NodeInfo(id, new NodeAddress("db" + id, 7400), "zone" + id, 1))
            .toList();
    return new ClusterMap(
        1, epoch, nodes, new ShardInfo(0, HashRange.EMPTY, REPLICAS), List.of(shard));
  }

  private ClusterStatus.NodeReport createReport(NodeInfo node) {
    Role role = rolesByNodeId.get(node.nodeId());
    if (role == null) {
      return new ClusterStatus.NodeReport(node, null, "refused");
    }
    List<ReplicaDetails> replicas =
        IntStream.of(0, 1)
            .mapToObj(
                shardId ->
                    new ReplicaDetails(
                        shardId, role, isCommitting, 1, 1, 1, 0, 0, REPLICA_BYTES, List.of(), null))
            .toList();
    return new ClusterStatus.NodeReport(
        node, new NodeDetails(node.nodeId(), List.of(), replicas, Map.of()), null);
  }
}
