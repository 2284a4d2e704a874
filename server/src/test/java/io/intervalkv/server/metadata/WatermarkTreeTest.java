package io.intervalkv.server.metadata;

import static io.intervalkv.protocol.cluster.ClusterMap.METADATA_SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.formation.Placement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatermarkTreeTest {
  private static final int MAX_DEPTH = 3;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4, 12, 17, 300})
  void waitsForEachShardAndThenYieldsItsReport(int shardCount) {
    ClusterMap map = createMap(shardCount);
    List<WatermarkTree> trees =
        IntStream.rangeClosed(0, shardCount).mapToObj(id -> new WatermarkTree(map, id)).toList();
    for (int slowId = 1; slowId <= shardCount; slowId++) {
      long slowMicros = 10L * slowId;
      for (int level = 0; level < MAX_DEPTH; level++) {
        for (int shardId = 1; shardId <= shardCount; shardId++) {
          WatermarkTree tree = trees.get(shardId);
          long ownMicros = shardId == slowId ? slowMicros : slowMicros + 1;
          long micros = Math.min(ownMicros, tree.computeMinimumMicros());
          assertThat(trees.get(tree.getParentId()).recordReport(createReport(shardId, micros)))
              .isTrue();
        }
        assertThat(trees.getFirst().computeMinimumMicros()).isLessThanOrEqualTo(slowMicros);
      }
      assertThat(trees.getFirst().computeMinimumMicros()).isEqualTo(slowMicros);
    }
  }

  @Test
  void acceptsReportsOfAtMostSixteenShards() {
    WatermarkTree root = new WatermarkTree(createMap(3000), METADATA_SHARD_ID);

    assertThat(IntStream.rangeClosed(0, 3001).filter(id -> root.recordReport(createReport(id, 1))))
        .hasSize(16);
  }

  private static Request.ReportResolved createReport(int shardId, long micros) {
    return new Request.ReportResolved(shardId, micros, 0);
  }

  private static ClusterMap createMap(int shardCount) {
    return Placement.createMap(
        1, List.of(new NodeInfo(1, new NodeAddress("a", 1), "zone", 1)), shardCount, 1);
  }
}
