package io.intervalkv.simulation;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.server.node.NodeTuning;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Three nodes with production timeouts, and a client that updates one key per shard in a loop. */
final class FailoverRun {
  static final int SHARD_COUNT = 12;
  private static final long THINK_TIME_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  final SimulatedCluster cluster;
  final SimulatedClient client;
  private final Database database;
  private final long[] startNanosByShardId = new long[SHARD_COUNT + 1];
  private long maxLatencyNanos;
  private int nextKeyIndex;

  FailoverRun(long seed, Duration oneWayLatency, Duration warmUp) {
    this(seed, oneWayLatency, warmUp, ClusterConfiguration.DEFAULT.tuning());
  }

  FailoverRun(long seed, Duration oneWayLatency, Duration warmUp, NodeTuning tuning) {
    ClusterConfiguration defaults = ClusterConfiguration.DEFAULT;
    cluster =
        SimulatedCluster.startCluster(
            seed,
            new ClusterConfiguration(
                defaults.loopCounts(),
                SHARD_COUNT,
                3,
                oneWayLatency,
                defaults.diskLatency(),
                defaults.rowCacheBytes(),
                tuning));
    client = cluster.startClient();
    database = cluster.waitForResult(client.connect(DatabaseOptions.DEFAULT));
    advanceTime(warmUp);
    for (int shardId = 1; shardId <= SHARD_COUNT; shardId++) {
      updateKey(shardId, findKey(shardId));
    }
    advanceTime(Duration.ofMillis(300 + 3 * seed));
  }

  void advanceTime(Duration duration) {
    cluster.getScheduler().advanceTime(duration);
  }

  /** Returns the longest transaction during {@code duration}, with retries, finished or not. */
  long measureMaxLatencyMillis(Duration duration) {
    maxLatencyNanos = 0;
    advanceTime(duration);
    for (int shardId = 1; shardId <= SHARD_COUNT; shardId++) {
      recordLatency(shardId);
    }
    return TimeUnit.NANOSECONDS.toMillis(maxLatencyNanos);
  }

  /** Counts the elections, apart from the returns to preferred leaders. */
  long getElectionCount() {
    return cluster.getServerEventCount(CounterNames.ELECTIONS_WON)
        - cluster.getServerEventCount("leadership_transfers");
  }

  long countLedShards(SimulatedNode node) {
    return IntStream.rangeClosed(1, SHARD_COUNT)
        .filter(shardId -> cluster.findLeader(shardId).filter(node::equals).isPresent())
        .count();
  }

  private void recordLatency(int shardId) {
    maxLatencyNanos =
        Math.max(
            maxLatencyNanos, cluster.getScheduler().getNowNanos() - startNanosByShardId[shardId]);
  }

  private void updateKey(int shardId, Key key) {
    startNanosByShardId[shardId] = cluster.getScheduler().getNowNanos();
    Key uncachedKey = findKey(shardId);
    // After a failure the shard's loop ends, so its latency grows without bound.
    var _ =
        database
            .runTransactionAsync(
                transaction ->
                    transaction
                        .getAllVersionedAsync(List.of(key, uncachedKey))
                        .thenApply(
                            _ -> {
                              transaction.put(key, new byte[] {1});
                              return true;
                            }))
            .thenRun(
                () -> {
                  recordLatency(shardId);
                  client.getLoop().schedule(THINK_TIME_NANOS, () -> updateKey(shardId, key));
                });
  }

  /** Returns a key that was not used before, so that reading it needs the disk. */
  private Key findKey(int shardId) {
    return IntStream.generate(() -> nextKeyIndex++)
        .mapToObj(index -> Key.of("key" + index))
        .filter(
            key -> database.getClusterMap().findShard(key.getHashPosition()).shardId() == shardId)
        .findFirst()
        .orElseThrow();
  }
}
