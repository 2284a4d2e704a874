package io.intervalkv.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.raft.RaftSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryLimitTest {
  @ParameterizedTest
  @CsvSource({"1024, 1, 3", "1024, 8, 40", "4096, 1, 11", "4096, 8, 200", "65536, 8, 301"})
  void fitsCachesAndBuffersIntoTheLimit(long limitMebibytes, int loopCount, int replicaCount) {
    long heapBytes = limitMebibytes << 19;
    MemoryLimit limit = new MemoryLimit(limitMebibytes << 20, heapBytes);
    NodeTuning tuning = limit.limitBuffers(NodeTuning.DEFAULT, loopCount);
    RaftSettings raft = tuning.limitRaftBuffers(replicaCount);
    long entryBytes = 2L * raft.maxBacklogBytes() + raft.maxRetainedBytes();
    long requestBytes = loopCount * tuning.requestLimits().maxUnansweredBytes();

    assertThat(limit.getRowCacheBytes() + replicaCount * entryBytes + 2 * requestBytes)
        .isLessThan(heapBytes * 3 / 4);
    assertThat(limit.getEngineBytes()).isBetween(64L << 20, limit.limitBytes() * 5 / 16);
  }

  @Test
  void refusesHeapAboveHalfOfTheLimit() {
    assertThatThrownBy(() -> new MemoryLimit(4L << 30, 3L << 30))
        .hasMessageContaining("3072 MiB, which exceeds half of --memory-mib 4096");
  }
}
