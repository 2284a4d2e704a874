package io.intervalkv.transport.routing;

import static io.intervalkv.transport.testing.ScriptedCluster.createMap;
import static io.intervalkv.transport.testing.ScriptedCluster.getEndpoint;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.testing.ManualEventLoop;
import io.intervalkv.transport.testing.ScriptedCluster;
import io.intervalkv.transport.testing.ScriptedCluster.Call;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times in these tests are simulated. A round trip takes 1 ms. */
class ClusterMapRefreshTest {
  private static final Reply SUCCESS = new Reply.WatermarkReply(7, 0);
  private static final List<Integer> FIRST_NODES = List.of(1, 2, 3);
  private static final List<Integer> LATER_NODES = List.of(4, 5, 6);
  private static final List<Integer> ALL_NODES = List.of(1, 2, 3, 4, 5, 6);

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final ManualEventLoop loop = cluster.loop;
  private final RecordingReplyHandler handler = new RecordingReplyHandler();
  private final List<Reply> replies = handler.replies;
  private final List<String> timeouts = handler.timeouts;

  @Test
  void movesPendingRequestsToUnknownNodesWithOneFetch() {
    ShardRouter router = connectRouter();
    cluster.map = createMap(2, ALL_NODES, LATER_NODES);
    sendRequests(router, 100);
    loop.advanceMillis(4);
    assertThat(replies).hasSize(100);
    assertThat(cluster.calls.get(cluster.calls.size() - 1).frame().mapEpoch()).isEqualTo(2);
    loop.advanceMillis(5000);
    assertThat(cluster.mapRequestCount).isEqualTo(1);
  }

  @Test
  void followsAHintToALeaderThatNoMapListsYet() {
    cluster.map = createMap(1, ALL_NODES, FIRST_NODES);
    ShardRouter router = connectRouter();
    cluster.script = call -> call.sendReply(call.nodeId() == 5 ? SUCCESS : createRedirect(5));
    sendRequests(router, 10);
    loop.advanceMillis(3);
    assertThat(replies).hasSize(10);
    assertThat(cluster.mapRequestCount).isZero();
  }

  @Test
  void fetchesNoMapFromNodesThatAreBehind() {
    ClusterMap oldMap = createMap(1, ALL_NODES, FIRST_NODES);
    cluster.map = createMap(2, ALL_NODES, LATER_NODES);
    ShardRouter router = connectRouter();
    LATER_NODES.forEach(nodeId -> cluster.staleMapsByNodeId.put(nodeId, oldMap));
    sendRequests(router, 100);
    loop.advanceMillis(300);
    assertThat(cluster.mapRequestCount).isZero();
    cluster.staleMapsByNodeId.clear();
    loop.advanceMillis(100);
    assertThat(replies).hasSize(100);
  }

  @Test
  void mergesEpochsThatDoNotAffectItsRequests() {
    ShardRouter router = connectRouter();
    for (int epoch = 2; epoch <= 1000; epoch++) {
      cluster.map = createMap(epoch, ALL_NODES, FIRST_NODES);
      sendRequests(router, 1);
      loop.advanceMillis(10);
    }
    loop.advanceMillis(1100);
    assertThat(router.getClusterMap().getEpoch()).isEqualTo(1000);
    assertThat(cluster.mapRequestCount).as("about two a second").isBetween(10, 30);
  }

  @Test
  void searchesOtherNodesAtOnceWhenAllReplicasRefuse() {
    cluster.map = createMap(1, ALL_NODES, FIRST_NODES);
    ShardRouter router = connectRouter();
    replaceFirstNodes();
    sendRequests(router, 10);
    loop.advanceMillis(30);
    assertThat(replies).hasSize(10);
  }

  @Test
  void backsOffWhileAShardHasNoLeader() {
    ShardRouter router = connectRouter();
    cluster.script = call -> call.sendReply(createRedirect(0));
    router.sendRequest(1, new Request.GetChecksum(), loop.getNanosAfterMillis(30_000), handler);
    loop.advanceMillis(30_000);
    assertThat(cluster.mapRequestCount).isBetween(10, 30);
  }

  @Test
  void learnsOfNewNodesOneRoundTripAfterAReply() {
    ShardRouter router = connectRouter();
    cluster.map = createMap(2, ALL_NODES, FIRST_NODES);
    sendRequests(router, 1);
    loop.advanceMillis(2);
    replaceFirstNodes();
    sendRequests(router, 1);
    loop.advanceMillis(30);
    assertThat(replies).hasSize(2);
  }

  @Test
  void idleClientSurvivesTheReplacementOfAllSeeds() {
    ShardRouter router = connectRouter();
    cluster.map = createMap(2, ALL_NODES, FIRST_NODES);
    loop.advanceMillis(61_000);
    assertThat(cluster.mapRequestCount).isBetween(1, 2);
    replaceFirstNodes();
    sendRequests(router, 1);
    loop.advanceMillis(30);
    assertThat(replies).hasSize(1);
  }

  @Test
  void closesTheConnectionsOfARemovedNodeAndFailsItsRequests() {
    ShardRouter router = connectRouter();
    cluster.script = call -> {};
    sendRequests(router, 5);
    router.sendToNode(1, new Request.GetStatus(), loop.getNanosAfterMillis(9000), handler);
    loop.advanceMillis(2);
    assertThat(cluster.countOpenConnections(1)).isEqualTo(1);
    cluster.script = this::answerFromMap;
    cluster.map = createMap(2, List.of(2, 3, 4), List.of(2, 3, 4));
    router.updateClusterMap(cluster.map);
    router.sendToNode(1, new Request.GetStatus(), loop.getNanosAfterMillis(9000), handler);
    assertThat(timeouts).isEmpty();
    loop.advanceMillis(10);
    assertThat(replies).hasSize(5);
    assertThat(timeouts).hasSize(2).containsOnly("node 1 is not a member of the cluster");
    assertThat(cluster.countOpenConnections(1)).isZero();
    assertThat(router.getPendingRequestCount()).isZero();
  }

  @Test
  void repeatsRecentDecisionsAtTheNewReplicas() {
    ShardRouter router = connectRouter();
    router.sendOneWay(1, new Request.GetChecksum());
    router.updateClusterMap(createMap(2, ALL_NODES, LATER_NODES));
    loop.advanceMillis(1);
    assertThat(cluster.calls).extracting(Call::nodeId).containsExactly(1, 4);
  }

  @Test
  void nodeClosesIdleConnectionsAndReopensThem() {
    cluster.script = this::answerFromMap;
    ShardRouter router = new ShardRouter(loop, cluster, cluster.map, getEndpoint(3));
    for (int round = 0; round < 5; round++) {
      sendRequests(router, 1);
      loop.advanceMillis(50_000);
    }
    assertThat(cluster.connectCount).isEqualTo(1);
    loop.advanceMillis(120_000);
    assertThat(cluster.countOpenConnections(1)).isZero();
    sendRequests(router, 1);
    loop.advanceMillis(2);
    assertThat(replies).hasSize(6);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void answersEachRequestOnceWhileReplicasMoveAndMapsLag(long seed) {
    Random random = new Random(seed);
    ShardRouter router = connectRouter();
    List<Integer> nodeIds = new ArrayList<>(ALL_NODES);
    for (int epoch = 2; epoch < 100; epoch++) {
      cluster.staleMapsByNodeId.put(1 + random.nextInt(nodeIds.size()), cluster.map);
      Collections.shuffle(nodeIds, random);
      cluster.map = createMap(epoch, ALL_NODES, nodeIds.subList(0, 3));
      sendRequests(router, 3);
      loop.advanceMillis(random.nextInt(10));
      cluster.staleMapsByNodeId.clear();
      loop.advanceMillis(50);
      assertThat(replies).hasSize(3 * (epoch - 1));
    }
    assertThat(cluster.mapRequestCount).isLessThan(99);
  }

  private ShardRouter connectRouter() {
    cluster.script = this::answerFromMap;
    List<ShardRouter> routers = new ArrayList<>();
    ShardRouter.connect(
        loop,
        cluster,
        new ConnectString(cluster.getSeeds().subList(0, 3))
            .withClusterId(ScriptedCluster.CLUSTER_ID),
        1_000_000_000L,
        routers::add,
        (reason, details) -> timeouts.add(details));
    loop.advanceMillis(2);
    cluster.mapRequestCount = 0;
    return routers.get(0);
  }

  private void replaceFirstNodes() {
    cluster.map = createMap(3, LATER_NODES, LATER_NODES);
    FIRST_NODES.forEach(cluster::stopNode);
  }

  private void sendRequests(ShardRouter router, int requestCount) {
    for (int index = 0; index < requestCount; index++) {
      router.sendRequest(1, new Request.GetChecksum(), loop.getNanosAfterMillis(2000), handler);
    }
  }

  /** The first replica in the node's own map is the leader. */
  private void answerFromMap(Call call) {
    ClusterMap map = cluster.staleMapsByNodeId.getOrDefault(call.nodeId(), cluster.map);
    List<Integer> replicas = map.getShard(call.getShardId()).replicas();
    int replicaIndex = replicas.indexOf(getEndpoint(call.nodeId()));
    if (replicaIndex < 0) {
      call.sendReply(new Reply.Failure(ErrorCode.WRONG_SHARD, "no replica"));
    } else {
      call.sendReply(
          replicaIndex == 0 ? SUCCESS : createRedirect(Endpoints.getNodeId(replicas.get(0))));
    }
  }

  private static Reply createRedirect(int leaderNodeId) {
    return new Reply.Failure(ErrorCode.NOT_LEADER, getEndpoint(leaderNodeId), "follower");
  }
}
