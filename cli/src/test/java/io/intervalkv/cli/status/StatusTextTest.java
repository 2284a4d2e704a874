package io.intervalkv.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.status.LoopDetails;
import io.intervalkv.client.status.NodeDetails;
import io.intervalkv.client.status.ReplicaDetails;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.codec.FormatRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The status of 90 nodes in 3 zones, with 300 shards. */
class StatusTextTest {
  private static final int NODE_COUNT = 90;
  private static final int SHARD_COUNT = 300;
  private static final LoopDetails HEALTHY_LOOP =
      new LoopDetails(1, false, 0, 0, 0, 0, 300, List.of());

  private final List<NodeInfo> nodes =
      new ArrayList<>(
          IntStream.rangeClosed(1, NODE_COUNT)
              .mapToObj(
                  nodeId ->
                      new NodeInfo(
                          nodeId, new NodeAddress("db" + nodeId, 7400), "zone" + nodeId % 3, 1))
              .toList());
  private final List<ShardInfo> shards =
      new ArrayList<>(
          IntStream.rangeClosed(0, SHARD_COUNT).mapToObj(StatusTextTest::createShard).toList());
  private final Set<Integer> stoppedNodeIds = new HashSet<>();
  private final Set<Integer> stalledNodeIds = new HashSet<>();
  private final Map<Integer, ReplicaDetails.Role> rolesByNodeId = new HashMap<>();
  private final Map<Integer, LoopDetails> loopsByNodeId = new HashMap<>();

  @Test
  void summarizesAHealthyClusterByZone() {
    assertThat(formatLines())
        .containsExactly(
            "cluster 0000000000000001: healthy, 90 nodes, 300 data shards",
            "tolerated failure count 1, tolerated zone failure count 1",
            "build unnamed on 90 nodes, format version " + FormatRange.SUPPORTED.maxVersion(),
            "zone zone0  30 of 30 nodes reachable, 301 replicas, 0 leaders",
            "zone zone1  30 of 30 nodes reachable, 301 replicas, 301 leaders",
            "zone zone2  30 of 30 nodes reachable, 301 replicas, 0 leaders");
  }

  @Test
  void warnsOfClusterThatToleratesNoFailure() {
    stoppedNodeIds.add(2);
    assertThat(formatLines())
        .contains(
            "warning: the cluster has 90 nodes, but tolerates no failure until more replicas are healthy");

    stoppedNodeIds.clear();
    shards.replaceAll(
        shard -> new ShardInfo(shard.shardId(), shard.range(), shard.replicas().subList(0, 1)));
    assertThat(formatLines())
        .anyMatch(
            line ->
                line.startsWith(
                    "warning: the cluster has 90 nodes, but tolerates no failure: it was formed with replicas=1"));
    assertThat(StatusJson.createJson(createStatus(), List.of()).toString())
        .contains("\"tolerated_failure_count\":0", "no_failure_tolerated");
  }

  @Test
  void fitsAScreenAfterTheLossOfAZoneAndOneMoreNode() {
    IntStream.rangeClosed(1, 30).forEach(index -> stoppedNodeIds.add(3 * index));
    stoppedNodeIds.add(1);
    assertThat(formatLines())
        .hasSizeLessThan(15)
        .allMatch(line -> line.length() <= 140)
        .contains(
            "problem: node 1 (db1:7400, zone zone1) is unreachable: refused",
            "problem: no leader in 11 of 301 shards: 0, 30, 60, 90, 120, 150, 180, 210, and 3 more")
        .anyMatch(line -> line.startsWith("problem: likewise nodes 9, 12, "))
        .anyMatch(
            line ->
                line.startsWith(
                    "problem: 2 of 3 replicas healthy in 290 of 301 shards: 1-29, 31-59"));
    assertThat(StatusJson.createJson(createStatus(), List.of()).getAsJsonArray("problems"))
        .hasSize(33);
  }

  @Test
  void countsNoLaggingReplicaAndNoSharedZone() {
    nodes.set(1, new NodeInfo(2, new NodeAddress("db2", 7400), "zone1", 1));
    assertThat(formatLines()).contains("tolerated failure count 1, tolerated zone failure count 0");
    rolesByNodeId.put(5, ReplicaDetails.Role.LAGGING);
    assertThat(formatLines())
        .contains("tolerated failure count 0, tolerated zone failure count 0")
        .anyMatch(
            line ->
                line.contains(
                    "node 5 (db5:7400, zone zone2) lags behind the leaders of shards 1, 31"));
  }

  @Test
  void staysHealthyWithWarnings() {
    nodes.set(2, nodes.get(2).withState(NodeState.DRAINING));
    shards.set(
        30,
        shards
            .get(30)
            .withMove(
                new ReplicaMove(
                    Endpoints.createEndpoint(3, 0), Endpoints.createEndpoint(6, 0), false)));
    nodes.add(new NodeInfo(200, new NodeAddress("old", 7400), "zone1", 1).withIsDown(true));
    stoppedNodeIds.add(200);
    loopsByNodeId.put(
        7, new LoopDetails(1, false, 0, 40_000, 30_000, -3_000_000, 0, List.of(11, 200)));

    assertThat(createStatus().isHealthy()).isTrue();
    assertThat(ClusterDiagnosis.listFindings(createStatus()))
        .extracting(finding -> finding.message().replaceFirst(" \\(.*?\\)", ""))
        .containsExactly(
            "node 7 has an event loop that runs 30 ms late on average",
            "node 7 waits 40 ms for its disk on average",
            "node 200 has no replica, and is unreachable: refused",
            "node 3 is draining, and has 11 replicas left",
            "node 7 gets no answer from the running nodes 11",
            "node 7 has a clock that differs from that of the cluster by 3000 ms",
            "node 7 is not synchronized with the cluster time: real-time order is in doubt",
            "a replica is moving in 1 of 301 shards: 30");
  }

  @Test
  void warnsOfARunningNodeThatIsMarkedAsDown() {
    nodes.add(new NodeInfo(200, new NodeAddress("new", 7400), "zone1", 1).withIsDown(true));

    assertThat(formatLines())
        .anyMatch(
            line ->
                line.startsWith(
                    "warning: node 200 (new:7400, zone zone1) is running, but is marked as down"));
  }

  @Test
  void commitsBesideADeadReplicaAndOneUnderRepair() {
    stoppedNodeIds.add(2);
    rolesByNodeId.put(3, ReplicaDetails.Role.REPAIRING);

    assertThat(createStatus().getShardHealth())
        .filteredOn(shard -> shard.leaderNodeId().isPresent())
        .allMatch(shard -> shard.isServing());
    assertThat(formatLines()).anyMatch(line -> line.contains("is receiving the missing rows of"));
  }

  @Test
  void isNotServingBesideADeadReplicaAndARecoveringOne() {
    stoppedNodeIds.add(2);
    rolesByNodeId.put(3, ReplicaDetails.Role.RECOVERING);

    assertThat(StatusJson.createJson(createStatus(), List.of()).get("serving").getAsBoolean())
        .isFalse();
  }

  @Test
  void isNotServingIfALeaderReportsThatItDoesNotCommit() {
    stalledNodeIds.add(1);

    assertThat(formatLines())
        .contains(
            "cluster 0000000000000001: not serving, 90 nodes, 300 data shards",
            "tolerated failure count 0, tolerated zone failure count 0")
        .anyMatch(line -> line.startsWith("problem: a leader, but no commits in 11 of 301 shards"));
  }

  @Test
  void isServingWhileLaggingFollowersCommit() {
    rolesByNodeId.put(2, ReplicaDetails.Role.LAGGING);
    rolesByNodeId.put(3, ReplicaDetails.Role.LAGGING);

    assertThat(ServiceState.computeState(createStatus())).isEqualTo(ServiceState.DEGRADED);
  }

  @Test
  void isDegradedByBrokenLinkBetweenReplicasOfOneShard() {
    loopsByNodeId.put(7, new LoopDetails(1, false, 0, 0, 0, 0, 300, List.of(8)));

    assertThat(createStatus().isHealthy()).isFalse();
    assertThat(formatLines())
        .contains("tolerated failure count 0, tolerated zone failure count 0")
        .anyMatch(line -> line.contains("node 8 (db8:7400, zone zone2) has a broken link"))
        .anyMatch(line -> line.endsWith("gets no answer from the running nodes 8"));
  }

  @Test
  void namesAStallingNodeBeforeItsHealthyPeers() {
    // Its own stalls make a node miss the answers of its peers.
    loopsByNodeId.put(7, new LoopDetails(1, false, 0, 0, 90_000, 0, 300, List.of(8)));
    assertThat(formatLines())
        .noneMatch(line -> line.contains("node 8"))
        .anyMatch(line -> line.startsWith("problem: node 7 "))
        .filteredOn(line -> line.startsWith("warning"))
        .first()
        .asString()
        .contains("node 7 ", "runs 90 ms late");

    LoopDetails observer = new LoopDetails(1, false, 0, 0, 0, 0, 300, List.of(9));
    loopsByNodeId.putAll(Map.of(7, observer, 8, observer));
    assertThat(formatLines())
        .noneMatch(line -> line.contains("node 7") || line.contains("node 8"))
        .filteredOn(line -> line.startsWith("warning"))
        .first()
        .asString()
        .contains("node 9 ", "does not answer the nodes 7");
  }

  @Test
  void samplesAgainDuringATransferButReportsAnOutage() throws InterruptedException {
    ClusterStatus healthy = createStatus();
    rolesByNodeId.put(1, ReplicaDetails.Role.CANDIDATE);
    ClusterStatus leaderless = createStatus();
    assertThat(StatusSampler.sampleStatus(List.of(leaderless, healthy).iterator()::next))
        .isSameAs(healthy);
    assertThat(
            StatusSampler.sampleStatus(List.of(leaderless, leaderless, healthy).iterator()::next))
        .isSameAs(leaderless);
    assertThat(StatusSampler.sampleStatus(() -> leaderless)).isSameAs(leaderless);
  }

  @Test
  void reportsNoOutageThatOnlyOneSampleShows() throws InterruptedException {
    ClusterStatus healthy = createStatus();
    loopsByNodeId.put(1, new LoopDetails(1, false, 0, 0, 0, 0, 300, List.of(2)));
    ClusterStatus latePing = createStatus();
    loopsByNodeId.clear();
    rolesByNodeId.put(1, ReplicaDetails.Role.CANDIDATE);
    ClusterStatus leaderless = createStatus();
    assertThat(StatusSampler.sampleStatus(List.of(latePing, leaderless, healthy).iterator()::next))
        .isSameAs(healthy);

    List<ClusterStatus> samples = new ArrayList<>(Collections.nCopies(9, latePing));
    samples.add(leaderless);
    assertThat(StatusSampler.sampleStatus(samples.iterator()::next)).isSameAs(latePing);
  }

  private List<String> formatLines() {
    return StatusText.formatStatus(createStatus(), false);
  }

  private ClusterStatus createStatus() {
    ClusterMap map =
        new ClusterMap(1, 1, nodes, shards.getFirst(), shards.subList(1, shards.size()));
    return new ClusterStatus(map, nodes.stream().map(this::createReport).toList());
  }

  private ClusterStatus.NodeReport createReport(NodeInfo node) {
    int nodeId = node.nodeId();
    if (stoppedNodeIds.contains(nodeId)) {
      return new ClusterStatus.NodeReport(node, null, "refused");
    }
    List<ReplicaDetails> replicas = new ArrayList<>();
    for (ShardInfo shard : shards) {
      int index = shard.listMembers().indexOf(Endpoints.createEndpoint(nodeId, 0));
      ReplicaDetails.Role role =
          index == 0
              ? ReplicaDetails.Role.LEADER
              : index < 3 ? ReplicaDetails.Role.FOLLOWER : ReplicaDetails.Role.RECOVERING;
      if (index >= 0) {
        replicas.add(
            new ReplicaDetails(
                shard.shardId(),
                rolesByNodeId.getOrDefault(nodeId, role),
                role == ReplicaDetails.Role.LEADER && !stalledNodeIds.contains(nodeId),
                1,
                1,
                1,
                0,
                0,
                /* sizeBytes= */ 0,
                List.of(),
                null));
      }
    }
    return new ClusterStatus.NodeReport(
        node,
        new NodeDetails(
            nodeId, List.of(loopsByNodeId.getOrDefault(nodeId, HEALTHY_LOOP)), replicas, Map.of()),
        null);
  }

  private static ShardInfo createShard(int shardId) {
    HashRange range =
        shardId == 0
            ? HashRange.EMPTY
            : new HashRange(
                HashRange.SPACE_SIZE * (shardId - 1) / SHARD_COUNT,
                HashRange.SPACE_SIZE * shardId / SHARD_COUNT);
    return new ShardInfo(
        shardId,
        range,
        IntStream.rangeClosed(1, 3)
            .mapToObj(index -> Endpoints.createEndpoint(3 * shardId % NODE_COUNT + index, 0))
            .toList());
  }
}
