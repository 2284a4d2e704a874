package io.intervalkv.cli;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.localcluster.LocalCluster;
import io.intervalkv.localcluster.LocalClusterException;
import io.intervalkv.localcluster.LocalClusterSettings;
import io.intervalkv.localcluster.NodeProcess;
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
}
