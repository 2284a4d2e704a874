package io.intervalkv.transport.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.transport.testing.ScriptedCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProbeKeysTest {
  @Test
  void findsAKeyOfEachShardAfterEachChangeOfTheRanges() {
    ProbeKeys keys = new ProbeKeys();
    for (int shardCount : List.of(2, 256, 4)) {
      ClusterMap map = createMap(shardCount);
      for (int shardId = shardCount; shardId >= 1; shardId--) {
        Key key = keys.findKey(map, shardId);

        assertThat(map.findShardId(key.getHashPosition())).isEqualTo(shardId);
        assertThat(key.getNamespace()).isEqualTo(Key.PROBE_NAMESPACE);
      }
    }
  }

  private static ClusterMap createMap(int shardCount) {
    ClusterMap base = ScriptedCluster.createMap(1, List.of(1));
    List<Integer> replicas = base.getMetadataShard().replicas();
    long size = HashRange.SPACE_SIZE / shardCount;
    return new ClusterMap(
        base.getClusterId(),
        1,
        base.getNodes(),
        base.getMetadataShard(),
        IntStream.rangeClosed(1, shardCount)
            .mapToObj(id -> new ShardInfo(id, new HashRange((id - 1) * size, id * size), replicas))
            .toList());
  }
}
