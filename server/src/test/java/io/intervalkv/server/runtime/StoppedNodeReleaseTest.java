package io.intervalkv.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.server.node.NodeConfig;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node restarts inside its process, so no thread, timer or static field may keep an old one. */
class StoppedNodeReleaseTest {
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(30);

  @Test
  void releasesAStoppedNode(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.startNodes(1);
      cluster.stopNodes(1);

      WeakReference<NodeConfig> config = runNode(cluster);

      Instant deadline = Instant.now().plus(RELEASE_TIMEOUT);
      while (!config.refersTo(null) && Instant.now().isBefore(deadline)) {
        System.gc();
      }
      assertThat(config.refersTo(null)).as("the node's configuration is unreachable").isTrue();
    }
  }

  /** Returns an object that the node references, and that nothing else does. */
  private static WeakReference<NodeConfig> runNode(TestCluster cluster) throws IOException {
    NodeConfig config = cluster.createConfig(1, cluster.getSettings(), TestCluster.LOOP_COUNT);
    try (NodeServer _ = NodeServer.start(config, cluster.getAddress(1), cluster.getDirectory(1));
        TestClient client = cluster.connectClient()) {
      client.commitValues(Map.of(Key.of("key"), new byte[1]));
    }
    return new WeakReference<>(config);
  }
}
