package io.intervalkv.simulation.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.server.node.NodeTuning;
import io.intervalkv.server.replica.RepairSettings;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** An empty node with a slow disk repairs 24 shards, whose values have 32 times the chunk size. */
class RepairMemoryTest {
  private static final int CHUNK_BYTES = 1 << 10;

  @Test
  void holdsFewLargeChunksAndFinishesAllRepairs() {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1, createConfiguration());
    Database database =
        cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
    for (int index = 0; index < 200; index++) {
      Transaction transaction = database.beginTransaction();
      transaction.put(Key.of("key" + index), createValue(index));
      cluster.waitForResult(transaction.commitAsync());
    }
    cluster.getScheduler().advanceTime(Duration.ofSeconds(3));
    SimulatedNode receiver = cluster.getNodes().getLast();
    receiver.wipeDisk();
    receiver.getMachine().setStateWriteDelayNanos(Duration.ofMillis(30).toNanos());
    receiver.start();

    long maxChunkCount = 0;
    for (int sampleCount = 0; sampleCount < 30; sampleCount++) {
      cluster.getScheduler().advanceTime(Duration.ofMillis(300));
      maxChunkCount = Math.max(maxChunkCount, countLargeChunks(receiver));
    }

    // The limit is 160 KiB, and a window of such values has 128 KiB.
    assertThat(maxChunkCount).isBetween(1L, 8L);
    cluster.waitUntilHealthy();
    new ReplicaComparator(cluster).waitForConvergence();
  }

  private static byte[] createValue(int seed) {
    byte[] value = new byte[32 * CHUNK_BYTES];
    new SplittableRandom(seed).nextBytes(value);
    return value;
  }

  /** Counts the values in the chunks that wait for the writer. */
  private static long countLargeChunks(SimulatedNode node) {
    ObjectGraph graph = new ObjectGraph(node.getLoops().getFirst().getProcess().listRoots());
    return graph
        .streamInstances(byte[].class)
        .filter(
            bytes ->
                bytes.length >= 32 * CHUNK_BYTES && graph.describePath(bytes).contains("Repair"))
        .count();
  }

  private static ClusterConfiguration createConfiguration() {
    ClusterConfiguration base = ClusterConfiguration.DEFAULT.withSize(3, 24);
    NodeTuning tuning = base.tuning();
    RepairSettings repair = tuning.repair();
    return new ClusterConfiguration(
        base.loopCounts(),
        base.shardCount(),
        base.replicationFactor(),
        base.networkLatency(),
        base.diskLatency(),
        base.rowCacheBytes(),
        new NodeTuning(
            tuning.raft(),
            tuning.log(),
            tuning.stateStore(),
            tuning.failureDetection(),
            tuning.shard(),
            new RepairSettings(
                repair.fullRateCount(),
                CHUNK_BYTES,
                repair.windowChunkCount(),
                repair.retryDelay(),
                repair.silenceTimeout(),
                repair.progressTimeout(),
                repair.absenceTimeout(),
                repair.spaceRetryDelay()),
            tuning.requestLimits(),
            tuning.maxReplayBytes()));
  }
}
