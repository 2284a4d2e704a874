package io.intervalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.localcluster.LocalCluster;
import io.intervalkv.localcluster.LocalClusterException;
import io.intervalkv.localcluster.LocalClusterSettings;
import io.intervalkv.localcluster.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** In this module because the nodes of a {@link LocalCluster} run its {@code server} command. */
class LocalClusterTest {
  @Test
  void reportsAKilledNodeAsFailedButNoStoppedNode() {
    try (LocalCluster cluster =
        LocalCluster.startTemporary(
            LocalClusterSettings.createWithFreePorts(1, 1).withLoopCount(1))) {
      NodeProcess node = cluster.getNodes().getFirst();

      node.stop();
      assertThatCode(cluster::checkNoNodeFailed).doesNotThrowAnyException();

      node.start();
      node.kill();
      assertThatThrownBy(cluster::checkNoNodeFailed)
          .isInstanceOf(LocalClusterException.class)
          .hasMessageContaining("exited with code 137");
    }
  }

  /** Commit 54dd0cf3 stored neither the cluster id nor the address of a removed node. */
  @Test
  void startsWithoutAStoredClusterIdBesideANodeThatTheMapDoesNotList() throws IOException {
    try (LocalCluster cluster =
        LocalCluster.startTemporary(
            LocalClusterSettings.createWithFreePorts(2, 1).withNodeCounts(2, 1).withLoopCount(1))) {
      String expectedConnectString = cluster.getConnectString();
      NodeProcess removedNode = cluster.getNodes().getLast();
      Files.createDirectories(removedNode.getDataDirectory());
      removedNode.retire();
      Files.delete(cluster.getDirectory().resolve("cluster.id"));

      cluster.start();

      assertThat(cluster.getConnectString())
          .contains("cluster-id=")
          .isEqualTo(expectedConnectString);
    }
  }
}
