package io.intervalkv.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.intervalkv.protocol.codec.BinaryReader;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterMapTest {
  private static final long MIDDLE = HashRange.SPACE_SIZE / 2;
  private static final List<Integer> REPLICAS = List.of(Endpoints.createEndpoint(1, 0));

  @Test
  void findsShardsByUnsignedPosition() {
    ClusterMap map = createMap(createShard(1, 0, MIDDLE), createShard(2, MIDDLE, 2 * MIDDLE));
    assertThat(List.of(0, Integer.MAX_VALUE, Integer.MIN_VALUE, -1))
        .map(position -> map.findShard(position).shardId())
        .containsExactly(1, 1, 2, 2);
  }

  @Test
  void findsShardsWithUnequalRanges() {
    ClusterMap map =
        createMap(
            createShard(1, 0, 10),
            createShard(2, 10, 2 * MIDDLE - 10),
            createShard(3, 2 * MIDDLE - 10, 2 * MIDDLE));
    assertThat(List.of(9, 10, Integer.MAX_VALUE, -11, -10))
        .map(position -> map.findShard(position).shardId())
        .containsExactly(1, 2, 2, 2, 3);
  }

  @Test
  void refusesGapsDuplicateIdsAndUnknownEndpoints() {
    ShardInfo firstShard = createShard(1, 0, MIDDLE);
    HashRange wholeRange = new HashRange(0, HashRange.SPACE_SIZE);
    assertThatIllegalArgumentException().isThrownBy(() -> createMap(firstShard));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createMap(firstShard, createShard(2, MIDDLE + 1, 2 * MIDDLE)));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createMap(firstShard, createShard(1, MIDDLE, 2 * MIDDLE)));
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> createMap(new ShardInfo(1, wholeRange, List.of(Endpoints.createEndpoint(1, 1)))));
  }

  private static ShardInfo createShard(int shardId, long start, long end) {
    return new ShardInfo(shardId, new HashRange(start, end), REPLICAS);
  }

  private static ClusterMap createMap(ShardInfo... dataShards) {
    NodeInfo node = new NodeInfo(1, new NodeAddress("a", 1), "zone1", 1);
    return new ClusterMap(1, 1, List.of(node), createShard(0, 0, 0), List.of(dataShards));
  }

  @Test
  void decodesAMapOfAnEarlierReleaseWithUnknownReleases() {
    byte[] bytes =
        HexFormat.of()
            .parseHex(
                "c7ac3269c2ad7d40b2be7501010104686f73748526057a6f6e65310201000100000001800200000201008ef0a68b0c018002018002810200d28d9105028ef0a68b0c80808080100180020000");

    ClusterMap map = ClusterMap.decode(new BinaryReader(bytes));

    assertThat(map.getClusterId()).isEqualTo(0xc7ac3269c2ad7d40L);
    assertThat(map.getDataShards()).hasSize(2);
    assertThat(map.getFormat()).isEqualTo(new FormatState(6));
    assertThat(map.getNode(1).release()).isEqualTo(Release.UNKNOWN);
  }
}
