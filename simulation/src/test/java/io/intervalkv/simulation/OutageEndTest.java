package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The only replica of one of three shards pauses, while transactions for it keep arriving. All
 * times are simulated, and only the replies to a session take CPU.
 */
class OutageEndTest {
  /** With this cost, one session keeps up with the 1,100 updates per second. */
  private static final Duration FRAME_COST = Duration.ofNanos(350_000);

  private static final int PAUSED_NODE_ID = 3;
  private static final int HEALTHY_NODE_ID = 2;
  private static final TransactionOptions HEALTHY_SHARD_OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(1));

  private final SimulatedCluster cluster = startUnreplicatedCluster();
  private final Database session = connectSession();
  private int nextKeyIndex;

  @Test
  void servesHealthyShardWithoutAnOutage() {
    assertHealthyShardIsServed(session, /* outageMillis= */ 0);
  }

  @Test
  void servesHealthyShardWhileTransactionsOfAnotherSessionResume() {
    assertHealthyShardIsServed(connectSession(), /* outageMillis= */ 3000);
  }

  @Test
  void servesHealthyShardWhileTransactionsOfTheSameSessionResume() {
    assertHealthyShardIsServed(session, /* outageMillis= */ 3000);
  }

  private void assertHealthyShardIsServed(Database pausedShardSession, int outageMillis) {
    cluster
        .getNodes()
        .get(PAUSED_NODE_ID - 1)
        .getLoops()
        .getFirst()
        .pause(Duration.ofMillis(outageMillis));
    List<CompletableFuture<?>> healthyUpdates = new ArrayList<>();
    for (int millis = 0; millis < outageMillis + 3000; millis++) {
      var _ = startUpdate(pausedShardSession, PAUSED_NODE_ID, TransactionOptions.DEFAULT);
      if (millis % 10 == 0) {
        healthyUpdates.add(startUpdate(session, HEALTHY_NODE_ID, HEALTHY_SHARD_OPTIONS));
      }
      cluster.getScheduler().advanceTime(Duration.ofMillis(1));
    }
    cluster.getScheduler().advanceTime(Duration.ofSeconds(5));

    List<Throwable> errors =
        healthyUpdates.stream()
            .filter(update -> update.state() != Future.State.SUCCESS)
            .map(CompletableFuture::exceptionNow)
            .toList();
    assertThat(errors.stream().filter(OpenLoad::isRefusal).count())
        .as("refusals among %d failures", errors.size())
        .isZero();
    assertThat(errors).isEmpty();
  }

  /** Reads and writes an unused key on the node {@code nodeId}. */
  private CompletableFuture<?> startUpdate(
      Database database, int nodeId, TransactionOptions options) {
    ClusterMap map = database.getClusterMap();
    Key key =
        Stream.generate(() -> Key.of("key" + nextKeyIndex++))
            .filter(
                candidate ->
                    Endpoints.getNodeId(
                            map.findShard(candidate.getHashPosition()).replicas().getFirst())
                        == nodeId)
            .findFirst()
            .orElseThrow();
    return database.runTransactionAsync(
        options,
        transaction -> transaction.getAsync(key).thenRun(() -> transaction.put(key, new byte[1])));
  }

  private Database connectSession() {
    SimulatedClient client = cluster.startClient();
    client.getLoop().startPacing();
    client.getLoop().setFrameCost(FRAME_COST);
    return cluster.waitForResult(client.connect(DatabaseOptions.DEFAULT));
  }

  private static SimulatedCluster startUnreplicatedCluster() {
    ClusterConfiguration defaults = ClusterConfiguration.DEFAULT;
    return SimulatedCluster.startCluster(
        1,
        new ClusterConfiguration(
            defaults.loopCounts(),
            defaults.shardCount(),
            /* replicationFactor= */ 1,
            defaults.networkLatency(),
            defaults.diskLatency(),
            defaults.rowCacheBytes(),
            defaults.tuning()));
  }
}
