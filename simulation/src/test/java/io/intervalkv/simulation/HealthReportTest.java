package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.Partition;
import io.intervalkv.simulation.runtime.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The status must not report more tolerated failures than the cluster survives. */
class HealthReportTest {
  private static final Duration HUNG_DISK_LATENCY = Duration.ofHours(1);

  private SimulatedCluster cluster;
  private Database database;

  @Test
  void countsNoFollowerWithHungDisk() {
    startCluster(3, 3);

    getMachine(3).setDiskLatencyNanos(HUNG_DISK_LATENCY.toNanos());
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));

    ClusterStatus status = loadStatus();
    assertThat(status.isServing()).isTrue();
    assertThat(status.getShardHealth().subList(1, 4))
        .allSatisfy(shard -> assertThat(shard.getToleratedFailureCount()).isZero());
  }

  @Test
  void countsNoLeaderWithHungDisk() {
    startCluster(3, 3);

    // The followers' disks are so slow that neither is a better leader.
    cluster
        .getNodes()
        .forEach(node -> node.getMachine().setDiskLatencyNanos(Duration.ofMillis(400).toNanos()));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
    SimulatedNode leader = cluster.findLeader(1).orElseThrow();
    leader.getMachine().setDiskLatencyNanos(HUNG_DISK_LATENCY.toNanos());
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
    assertThat(loadStatus().getShardHealth().get(1).getToleratedFailureCount()).isZero();
    // The leader does not serve during its attempts to transfer the shard, which time out.
    long waitStartNanos = cluster.getScheduler().getNowNanos();
    cluster.waitUntil("a serving leader", () -> cluster.findLeader(1).isPresent());
    assertThat(Duration.ofNanos(cluster.getScheduler().getNowNanos() - waitStartNanos))
        .isLessThan(Duration.ofSeconds(5));

    assertThat(cluster.findLeader(1)).contains(leader);
    assertThat(loadStatus().getShardHealth().get(1).getToleratedFailureCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void countsNoReplicaWhileAllDisksHang(int nodeCount) {
    startCluster(nodeCount, nodeCount);
    List<Machine> machines = cluster.getNodes().stream().map(SimulatedNode::getMachine).toList();

    machines.forEach(machine -> machine.setDiskLatencyNanos(Duration.ofSeconds(40).toNanos()));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));

    assertThat(loadStatus().getShardHealth())
        .extracting(ClusterStatus.ShardHealth::healthyReplicaCount)
        .containsOnly(0);
    assertThat(loadStatus().getUnavailableShardIds()).contains(1, 2, 3);

    machines.forEach(machine -> machine.setDiskLatencyNanos(Duration.ofMillis(1).toNanos()));
    cluster.getScheduler().advanceTime(Duration.ofMinutes(2));
    assertThat(loadStatus().isHealthy()).isTrue();
  }

  @Test
  void isNotServingWhileTheDisksOfAllFollowersHang() {
    startCluster(3, 3);
    SimulatedNode leader = cluster.findLeader(1).orElseThrow();
    List<Machine> followers =
        cluster.getNodes().stream()
            .filter(node -> !node.equals(leader))
            .map(SimulatedNode::getMachine)
            .toList();

    followers.forEach(machine -> machine.setDiskLatencyNanos(Duration.ofSeconds(40).toNanos()));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(7));

    ClusterStatus.ShardHealth shard = loadStatus().getShardHealth().get(1);
    assertThat(shard.leaderNodeId()).isPresent();
    assertThat(shard.isServing()).isFalse();
    assertThat(leader.findReadinessError(shard.leaderNodeId().getAsInt()))
        .contains("do not commit");

    followers.forEach(machine -> machine.setDiskLatencyNanos(Duration.ofMillis(1).toNanos()));
    cluster.getScheduler().advanceTime(Duration.ofMinutes(2));
    assertThat(loadStatus().isHealthy()).isTrue();
  }

  @Test
  void isServingWhileAllDisksAreSlow() {
    startCluster(3, 3);
    cluster
        .getNodes()
        .forEach(node -> node.getMachine().setDiskLatencyNanos(Duration.ofMillis(400).toNanos()));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));

    for (int sampleIndex = 0; sampleIndex < 50; sampleIndex++) {
      assertThat(loadStatus().isServing()).isTrue();
      cluster.getScheduler().advanceTime(Duration.ofMillis(300));
    }
  }

  @Test
  void countsOnlyReplicasThatReachEachOther() {
    startCluster(3, 3);
    Partition brokenLink = createPartition(List.of(2), List.of(3));

    cluster.getNetwork().addPartition(brokenLink);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));

    ClusterStatus status = loadStatus();
    assertThat(status.isServing()).isTrue();
    assertThat(status.getShardHealth())
        .allSatisfy(
            shard -> {
              assertThat(shard.isHealthy()).isFalse();
              assertThat(shard.getToleratedFailureCount()).isZero();
              assertThat(shard.getToleratedZoneFailureCount()).isZero();
            });

    cluster.getNetwork().removePartition(brokenLink);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
    assertThat(loadStatus().getToleratedFailureCount()).isEqualTo(1);
  }

  @Test
  void toleratesOneFailureOfFiveBesideOneBrokenLink() {
    startCluster(5, 5);

    cluster.getNetwork().addPartition(createPartition(List.of(4), List.of(5)));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));

    assertThat(loadStatus().getToleratedFailureCount()).isEqualTo(1);
  }

  @Test
  void reportsNoHealthyReplicaInMinorityPartition() {
    startCluster(5, 5);

    cluster.getNetwork().addPartition(createPartition(List.of(1, 4), List.of(2, 3, 5)));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));

    for (int sampleIndex = 0; sampleIndex < 100; sampleIndex++) {
      for (int nodeId : List.of(1, 4)) {
        assertThat(cluster.getNodes().get(nodeId - 1).getReplicas())
            .extracting(ReplicaStatus::role)
            .noneMatch(ReplicaStatus.Role::isHealthy);
      }
      cluster.getScheduler().advanceTime(Duration.ofMillis(50));
    }
  }

  private void startCluster(int nodeCount, int replicaCount) {
    ClusterConfiguration sized = ClusterConfiguration.DEFAULT.withSize(nodeCount, 3);
    cluster =
        SimulatedCluster.startCluster(
            1,
            new ClusterConfiguration(
                sized.loopCounts(),
                sized.shardCount(),
                replicaCount,
                sized.networkLatency(),
                sized.diskLatency(),
                sized.rowCacheBytes(),
                sized.tuning()));
    database = cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(3));
    assertThat(loadStatus().getToleratedFailureCount()).isEqualTo(replicaCount / 2);
  }

  private ClusterStatus loadStatus() {
    return cluster.waitForResult(database.getClusterStatusAsync());
  }

  private Machine getMachine(int nodeId) {
    return cluster.getNodes().get(nodeId - 1).getMachine();
  }

  private Partition createPartition(List<Integer> nodeIds, List<Integer> otherNodeIds) {
    return new Partition(
        nodeIds.stream().map(this::getMachine).toList(),
        otherNodeIds.stream().map(this::getMachine).toList(),
        /* isSymmetric= */ true,
        /* isLossy= */ true);
  }
}
