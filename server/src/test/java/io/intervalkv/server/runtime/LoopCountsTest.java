package io.intervalkv.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.file.FileTrees;
import io.intervalkv.server.formation.MissingLoopsException;
import io.intervalkv.server.formation.NodeRecord;
import io.intervalkv.server.formation.NodeRecordFile;
import io.intervalkv.server.node.NodeConfig;
import io.intervalkv.storage.file.local.LocalDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopCountsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "1, 2048, 65536, 1",
    "4, 4096, 65536, 2",
    "8, 8192, 65536, 4",
    "128, 65536, 65536, 16",
    "128, 512, 65536, 4",
    "128, 65536, 1024, 8"
  })
  void fitsCoresHeapAndOpenFiles(
      int coreCount, long heapMebibytes, int maxFileCount, int expectedCount) {
    assertThat(LoopCounts.computeLoopCount(coreCount, heapMebibytes << 20, maxFileCount))
        .isEqualTo(expectedCount);
  }

  @Test
  void raisesStoredCountUpToReplicaCountIfDiskHasSpace() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.startNodes(1);
      cluster.stopNodes(1);
      NodeRecord record = readRecord(cluster, 1).orElseThrow();

      assertThat(LoopCounts.selectForNewNode(16, cluster.getSettings()))
          .isEqualTo(TestCluster.SHARD_COUNT);
      assertThat(LoopCounts.selectForMember(16, record, () -> true))
          .isEqualTo(TestCluster.SHARD_COUNT);
      assertThat(LoopCounts.selectForMember(3, record, () -> true)).isEqualTo(3);
      assertThat(LoopCounts.selectForMember(3, record, () -> false))
          .isEqualTo(TestCluster.LOOP_COUNT);
      assertThat(LoopCounts.selectForMember(1, record, () -> true))
          .isEqualTo(TestCluster.LOOP_COUNT);
    }
  }

  @Test
  @Timeout(120)
  void adoptsCountOfMapOnEmptyDiskUnlessCountIsExplicit() throws IOException, InterruptedException {
    int raisedCount = TestCluster.SHARD_COUNT + 1;
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startNodes(1, 2, 3);
      cluster.stopNodes(3);
      try (NodeServer _ = startThirdNode(cluster, raisedCount)) {
        waitUntilRecorded(cluster, 1, raisedCount);
        waitUntilRecorded(cluster, 2, raisedCount);
      }
      FileTrees.deleteTree(cluster.getDirectory(3));

      try (NodeServer server = startThirdNode(cluster, TestCluster.LOOP_COUNT)) {
        assertThat(server.awaitTermination()).containsInstanceOf(MissingLoopsException.class);
      }
      try (NodeServer _ = startThirdNode(cluster, NodeConfig.AUTOMATIC_LOOP_COUNT)) {
        waitUntilRecorded(cluster, 3, raisedCount);
      }
    }
  }

  private static NodeServer startThirdNode(TestCluster cluster, int loopCount) {
    return NodeServer.start(
        cluster.createConfig(3, cluster.getSettings(), loopCount),
        cluster.getAddress(3),
        cluster.getDirectory(3));
  }

  /** Waits until the map on the disk of {@code nodeId} gives node 3 {@code loopCount} loops. */
  private static void waitUntilRecorded(TestCluster cluster, int nodeId, int loopCount)
      throws InterruptedException {
    while (readRecord(cluster, nodeId)
        .map(NodeRecord::cluster)
        .filter(known -> known.map().getNode(3).loopCount() == loopCount)
        .isEmpty()) {
      Thread.sleep(20);
    }
  }

  private static Optional<NodeRecord> readRecord(TestCluster cluster, int nodeId) {
    return NodeRecordFile.readRecord(LocalDirectory.openDirectory(cluster.getDirectory(nodeId)));
  }
}
