package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * An application thread offers about five times the capacity of both its session and the cluster.
 * All times are simulated, and that thread runs only while the scheduler waits for it.
 */
class ShortTimeoutOverloadTest {
  /** The session's cost of a reply, and of the start of a transaction. */
  private static final Duration SESSION_FRAME_COST = Duration.ofNanos(25_000);

  private static final Duration NODE_FRAME_COST = Duration.ofNanos(40_000);
  private static final int BATCH_SIZE = 80;
  private static final int BATCH_INTERVAL_MILLIS = 2;

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT);
  private final SimulatedClient client = cluster.startClient();
  private int nextKeyIndex;
  private int committedCount;
  private int refusedAfterReadsCount;

  @Test
  void commitsAdmittedTransactionsWithATimeoutOfOneSecond() {
    assertFewRefusalsAfterReads(Duration.ofSeconds(1));
  }

  @Test
  void commitsAdmittedTransactionsWithATimeoutOf100Millis() {
    assertFewRefusalsAfterReads(Duration.ofMillis(100));
  }

  private void assertFewRefusalsAfterReads(Duration timeout) {
    client.getLoop().startPacing();
    Database database =
        cluster.waitForResult(client.connect(DatabaseOptions.DEFAULT.withTimeout(timeout)));
    client.getLoop().setFrameCost(SESSION_FRAME_COST);
    cluster.getNodes().forEach(node -> node.getLoops().getFirst().setFrameCost(NODE_FRAME_COST));

    try (ExecutorService applicationThread = Executors.newSingleThreadExecutor()) {
      for (int millis = 0; millis < 2000; millis += BATCH_INTERVAL_MILLIS) {
        CompletableFuture.runAsync(() -> startBatch(database), applicationThread).join();
        cluster.getScheduler().advanceTime(Duration.ofMillis(BATCH_INTERVAL_MILLIS));
      }
    }

    assertThat(refusedAfterReadsCount)
        .as("refusals after the reads, beside %d commits", committedCount)
        .isLessThan(committedCount / 10);
  }

  private void startBatch(Database database) {
    for (int index = 0; index < BATCH_SIZE; index++) {
      startUpdate(database);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback counts each result.
  private void startUpdate(Database database) {
    List<Key> keys = Stream.generate(() -> Key.of("key" + nextKeyIndex++)).limit(3).toList();
    AtomicBoolean hasRead = new AtomicBoolean();
    database
        .runTransactionAsync(
            transaction -> {
              client.getLoop().chargeFrames(1);
              return transaction
                  .getAllVersionedAsync(keys)
                  .thenRun(
                      () -> {
                        hasRead.set(true);
                        keys.forEach(key -> transaction.put(key, new byte[1]));
                      });
            })
        .whenComplete(
            (_, error) -> {
              if (error == null) {
                committedCount++;
              } else if (hasRead.get() && OpenLoad.isRefusal(error)) {
                refusedAfterReadsCount++;
              }
            });
  }
}
