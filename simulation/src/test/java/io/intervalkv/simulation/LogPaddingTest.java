package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.server.node.NodeTuning;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.storage.wal.LogSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogPaddingTest {
  private static final int MAX_REPLAY_BYTES = 16 << 20;

  /**
   * The load is too high for the flushes of a quiet loop, and each batch fills about half of a
   * sector.
   */
  @Test
  void boundsALogOfSmallBatches() {
    NodeTuning defaults = NodeTuning.DEFAULT;
    NodeTuning tuning =
        new NodeTuning(
            defaults.raft(),
            new LogSettings(512 << 10, 1 << 20),
            defaults.stateStore(),
            defaults.failureDetection(),
            defaults.shard(),
            defaults.repair(),
            defaults.requestLimits(),
            MAX_REPLAY_BYTES);
    Duration latency = Duration.ofNanos(10_000);
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(
            1, new ClusterConfiguration(List.of(1), 1, 1, latency, latency, 1 << 20, tuning));
    Database database =
        cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));

    for (int index = 0; index < 7000; index++) {
      Transaction transaction = database.beginTransaction();
      transaction.put(Key.of("key" + index % 100), new byte[2200]);
      cluster.waitForResult(transaction.commitAsync());
      assertThat(
              LogSpaceTest.measureBytes(
                  cluster.getNodes().getFirst().getDisk().logDirectories().getFirst()))
          .isLessThan(MAX_REPLAY_BYTES + (3 << 20));
    }
  }
}
