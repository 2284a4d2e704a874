package io.intervalkv.gateway;

import static io.intervalkv.gateway.TestGateway.createCommit;
import static io.intervalkv.gateway.TestGateway.createPut;
import static io.intervalkv.gateway.TestGateway.createRead;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.gateway.v1.Error.Code;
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

  @Test
  void servesAHealthyShardWhileCallsWaitForAnUnavailableOne() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(4, 8);
        Database database = cluster.connect();
        TestGateway gateway = new TestGateway(cluster, MAX_CALL_COUNT, 32 << 20)) {
      ClusterMap map = database.getClusterMap();
      List<ShardInfo> unavailableShards = new ArrayList<>(map.getDataShards());
      for (int index = 0; index < 2; index++) {
        NodeAddress address = NodeAddress.parse(cluster.getConnectString().split(",", -1)[index]);
        unavailableShards.retainAll(
            map.listHostedShards(map.findNode(address).orElseThrow().nodeId()));
        cluster.stopNode(index);
      }
      var options = TransactionOptions.newBuilder().setTimeoutMs(60_000);
      String unavailableKey = findKey(map, unavailableShards::contains);
      for (int index = 0; index < MAX_CALL_COUNT; index++) {
        var request =
            index == 0
                ? createCommit(createPut(unavailableKey, "value"))
                : createRead(unavailableKey);
        options.setSnapshot(index == 1);
        gateway.openStream().call().write(request.setOptions(options).build());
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
      assertThat(gateway.commitWrites(createPut(healthyKey, "value")).hasCommitted()).isTrue();

      cluster.startNode(0);
      cluster.startNode(1);
      gateway.waitUntil(budget -> budget.getStalledCount() == 0);
    }
  }

  private static String findKey(ClusterMap map, Predicate<ShardInfo> shardFilter) {
    return IntStream.range(0, 1000)
        .mapToObj(index -> "key" + index)
        .filter(key -> shardFilter.test(map.findShard(Key.of(key).getHashPosition())))
        .findFirst()
        .orElseThrow();
  }
}
