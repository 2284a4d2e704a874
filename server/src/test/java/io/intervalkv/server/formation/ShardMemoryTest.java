package io.intervalkv.server.formation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.transport.testing.ScriptedCluster;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ShardMemoryTest {
  private static final long SMALLEST_HEAP_BYTES = 512L << 20;

  @Test
  void acceptsOnlyTheShardsThatANodeCanAllLead() {
    assertThat(ShardMemory.findError(499, 3, 3, SMALLEST_HEAP_BYTES)).isNull();
    assertThat(ShardMemory.findError(500, 3, 3, SMALLEST_HEAP_BYTES)).isNotNull();
    assertThat(ShardMemory.findError(4096, 3, 3, SMALLEST_HEAP_BYTES))
        .contains("need --memory-mib 8448", "has 1024");
    assertThat(ShardMemory.findError(4096, 3, 25, SMALLEST_HEAP_BYTES)).isNull();
  }

  @Test
  void acceptsTheMemoryThatItsErrorNames() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trialIndex = 0; trialIndex < 1000; trialIndex++) {
      int shardCount = random.nextInt(1, ClusterSettings.MAX_SHARD_COUNT + 1);
      int replicationFactor = random.nextInt(1, 6);
      int nodeCount = random.nextInt(replicationFactor, 100);
      String error = ShardMemory.findError(shardCount, replicationFactor, nodeCount, 0);
      long memoryBytes = Long.parseLong(error.replaceAll(".*--memory-mib (\\d+).*", "$1")) << 20;

      assertThat(ShardMemory.findError(shardCount, replicationFactor, nodeCount, memoryBytes / 2))
          .isNull();
    }
  }

  @Test
  void refusesANewMemberWhoseHeapCannotHoldItsShare() {
    assertThatThrownBy(
            () ->
                ShardMemory.verifyNewMember(
                    ScriptedCluster.createMap(1, List.of(1, 2, 3)), 100_000))
        .isInstanceOf(NodeStartupException.class)
        .hasMessageStartingWith("2 shards on 4 nodes need");
  }
}
