package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.cluster.ClusterMap;
import org.junit.jupiter.api.Test;

class ClusterMismatchTest extends ScriptedSessionFixture {
  @Test
  void failsTheSessionAndItsLoopIfASlowSeedReportsAnotherCluster() {
    ClusterMap map = cluster.map;
    cluster.staleMapsByNodeId.put(
        3, new ClusterMap(0xD2, 1, map.getNodes(), map.getMetadataShard(), map.getDataShards()));
    cluster.replyDelayNanosByNodeId.put(3, 1_000_000_000L);
    var connection =
        Database.connectOnLoop(loop, cluster, cluster.getSeeds(), DatabaseOptions.DEFAULT);
    loop.advanceMillis(500);
    Database session = getResult(connection);
    var read = session.beginTransaction().getAsync(KEY_1);

    assertThatThrownBy(() -> loop.advanceMillis(1000))
        .isInstanceOf(ClusterMismatchException.class)
        .hasMessageContainingAll("00000000000000c1", "00000000000000d2");

    assertThatThrownBy(() -> getResult(read)).hasCauseInstanceOf(ClusterMismatchException.class);
    assertThatThrownBy(session::beginTransaction).isInstanceOf(ClusterMismatchException.class);
    assertThat(cluster.countOpenConnections(1)).isZero();
  }
}
