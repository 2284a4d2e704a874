package io.intervalkv.gateway;

import static io.intervalkv.gateway.TestGateway.createCommit;
import static io.intervalkv.gateway.TestGateway.createKey;
import static io.intervalkv.gateway.TestGateway.createPut;
import static io.intervalkv.gateway.TestGateway.createRead;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.intervalkv.client.Database;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.gateway.v1.Read;
import io.intervalkv.gateway.v1.TransactRequest;
import io.intervalkv.gateway.v1.TransactionOptions;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.testkit.EmbeddedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The effect of an unavailable shard on the calls for other shards. */
class GatewayIsolationTest {
  private static final int MAX_CALL_COUNT = 4;
  private static final long DETECTION_MILLIS = 2000;
  private static final ByteString FREE_SORT = ByteString.copyFromUtf8("free");

  @Test
  void servesAHealthyShardWhileCallsWaitForAnUnavailableOne() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(4, 8);
        Database database = cluster.connect();
        TestGateway gateway = new TestGateway(cluster, MAX_CALL_COUNT, 32 << 20)) {
      ClusterMap map = database.getClusterMap();
      List<ShardInfo> unavailableShards = stopTwoNodes(cluster, map);
      var options = TransactionOptions.newBuilder().setTimeoutMs(60_000);
      String unavailableKey = findKey(map, unavailableShards::contains);
      List<TestGateway.Stream> streams = new ArrayList<>();
      for (int index = 0; index < MAX_CALL_COUNT; index++) {
        var request =
            index == 0
                ? createCommit(createPut(unavailableKey, "value"))
                : createRead(unavailableKey);
        options.setSnapshot(index == 1);
        streams.add(gateway.openStream());
        streams.getLast().call().write(request.setOptions(options).build());
      }
      gateway.waitUntil(budget -> budget.getStalledCount() == MAX_CALL_COUNT);

      String healthyKey = findKey(map, shard -> !unavailableShards.contains(shard));
      assertThat(gateway.sendRequest(createRead(healthyKey)).getError().getMessage()).isEmpty();

      // A call times out if its session has yet to detect the outage.
      var request = createRead(unavailableKey).setOptions(options.setTimeoutMs(2000));
      var error = gateway.sendRequest(request).getError();
      for (int count = 0; count < 10 && error.getCode() == Code.UNAVAILABLE; count++) {
        error = gateway.sendRequest(request).getError();
      }
      assertThat(error.getCode()).isEqualTo(Code.OVERLOADED);
      assertThat(error.getMessage()).contains("is unavailable");
      assertRefusal(gateway, createCommit(createPut(unavailableKey, "value")));
      assertRefusal(gateway, createRead(unavailableKey).setOptions(options.setSnapshot(true)));
      assertThat(gateway.commitWrites(createPut(healthyKey, "value")).hasCommitted()).isTrue();

      cluster.startNode(0);
      cluster.startNode(1);
      gateway.waitUntil(budget -> budget.getStalledCount() == 0);
      for (TestGateway.Stream stream : streams) {
        assertThat(stream.readResponse()).isNotNull();
        stream.call().halfClose();
      }
      gateway.waitUntilIdle();
    }
  }

  @Test
  void servesAFreeKeyWhileCallsWaitForAKeyThatAnOutageHolds() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(4, 8);
        Database database = cluster.connect();
        TestGateway gateway = new TestGateway(cluster, MAX_CALL_COUNT, 32 << 20)) {
      ClusterMap map = database.getClusterMap();
      List<ShardInfo> unavailableShards = stopTwoNodes(cluster, map);
      String heldKey = findKey(map, shard -> !unavailableShards.contains(shard));
      holdKey(gateway, database, heldKey, findKey(map, unavailableShards::contains));
      var options = TransactionOptions.newBuilder().setTimeoutMs(60_000);
      for (int index = 0; index < MAX_CALL_COUNT; index++) {
        gateway.openStream().call().write(createRead(heldKey).setOptions(options).build());
      }
      gateway.waitUntil(budget -> budget.getCallCount() == MAX_CALL_COUNT);
      Thread.sleep(DETECTION_MILLIS);

      var freeKey = createKey(heldKey).toBuilder().setSort(FREE_SORT);
      var read = createRead().setRead(Read.newBuilder().addKeys(freeKey)).setOptions(options);
      assertThat(gateway.sendRequest(read).getError().getMessage()).isEmpty();
    }
  }

  /** The connection has 100 streams, of which 66 may wait. */
  @Test
  void servesAHealthyShardOnAConnectionThatSendsMoreCallsToAnUnavailableOne() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(4, 8);
        Database database = cluster.connect();
        TestGateway gateway = new TestGateway(cluster, 120, 32 << 20)) {
      ClusterMap map = database.getClusterMap();
      List<ShardInfo> unavailableShards = stopTwoNodes(cluster, map);
      var options = TransactionOptions.newBuilder().setTimeoutMs(60_000);
      var request = createRead(findKey(map, unavailableShards::contains)).setOptions(options);
      for (int index = 0; index < 66; index++) {
        gateway.openStream().call().write(request.build());
      }
      gateway.waitUntil(budget -> budget.getStalledCount() == 66);
      // A call times out if its session has yet to detect the outage.
      request.setOptions(options.setTimeoutMs(2000));
      var error = gateway.sendRequest(request).getError();
      for (int count = 0; count < 10 && error.getCode() == Code.UNAVAILABLE; count++) {
        error = gateway.sendRequest(request).getError();
      }

      assertThat(error.getCode()).isEqualTo(Code.OVERLOADED);
      assertThat(error.getMessage()).contains("is unavailable");
      String healthyKey = findKey(map, shard -> !unavailableShards.contains(shard));
      assertThat(gateway.sendRequest(createRead(healthyKey)).getError().getMessage()).isEmpty();
    }
  }

  private static void assertRefusal(TestGateway gateway, TransactRequest.Builder request)
      throws Exception {
    request.setOptions(request.getOptions().toBuilder().setTimeoutMs(2000));
    var error = gateway.sendRequest(request).getError();
    // Each session of the gateway detects the outage by itself.
    for (int count = 0; count < 10 && error.getCode() != Code.OVERLOADED; count++) {
      error = gateway.sendRequest(request).getError();
    }
    assertThat(error.getCode()).isEqualTo(Code.OVERLOADED);
    assertThat(error.getMessage()).contains("is unavailable");
  }

  /** Returns once a read of {@code heldKey} times out. */
  private static void holdKey(
      TestGateway gateway, Database database, String heldKey, String unavailableKey)
      throws Exception {
    gateway.commitWrites(createPut(heldKey, "value"));
    HeldKeys.holdKey(database.getClusterMap(), Key.of(heldKey), Key.of(unavailableKey));
    var read = createRead(heldKey).setOptions(TransactionOptions.newBuilder().setTimeoutMs(1000));
    for (int count = 0; gateway.sendRequest(read).hasRows(); count++) {
      if (count == 500) {
        throw new IllegalStateException("no transaction holds the key " + heldKey);
      }
      Thread.sleep(10);
    }
    gateway.waitUntilIdle();
  }

  /** Returns the shards that lose their majority. */
  private static List<ShardInfo> stopTwoNodes(EmbeddedCluster cluster, ClusterMap map) {
    List<ShardInfo> shards = new ArrayList<>(map.getDataShards());
    for (int index = 0; index < 2; index++) {
      NodeAddress address = NodeAddress.parse(cluster.getConnectString().split(",", -1)[index]);
      shards.retainAll(map.listHostedShards(map.findNode(address).orElseThrow().nodeId()));
      cluster.stopNode(index);
    }
    return shards;
  }

  private static String findKey(ClusterMap map, Predicate<ShardInfo> shardFilter) {
    return IntStream.range(0, 1000)
        .mapToObj(index -> "key" + index)
        .filter(key -> shardFilter.test(map.findShard(Key.of(key).getHashPosition())))
        .findFirst()
        .orElseThrow();
  }
}
