package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.TransactionResult;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Adds to several counters of one shard, with a round trip of 2 ms. All times are simulated. */
class CounterContentionTest {
  private static final List<Key> COUNTERS =
      IntStream.range(0, 16).mapToObj(index -> Key.of("truck", "slot" + index)).toList();

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT);
  private final SimulatedClient client = cluster.startClient();
  private final Database database = cluster.waitForResult(client.connect(DatabaseOptions.DEFAULT));
  private final RandomGenerator random = cluster.getScheduler().createRandom();
  private int commitCount;
  private int failureCount;

  @BeforeEach
  void createCounters() {
    cluster.waitForResult(
        database.runTransactionAsync(
            transaction -> {
              COUNTERS.forEach(key -> transaction.putCounter(key, 0));
              return CompletableFuture.completedFuture(null);
            }));
  }

  @Test
  void commitsAddsToCountersThatOthersKeepReading() {
    for (int index = 0; index < 100; index++) {
      Key shipment = Key.of("shipment" + index);
      repeatTransaction(
          transaction ->
              transaction
                  .getCounterAsync(COUNTERS.get(random.nextInt(COUNTERS.size())))
                  .thenRun(() -> transaction.put(shipment, new byte[1])));
    }
    for (int index = 0; index < 200; index++) {
      cluster.getScheduler().advanceTime(Duration.ofMillis(200));
      AtomicInteger attemptCount = new AtomicInteger();
      var result =
          database.runTransactionAsync(
              transaction -> {
                attemptCount.incrementAndGet();
                return addToCounters(transaction, COUNTERS);
              });
      cluster.waitUntil("a result or attempt 11", () -> result.isDone() || attemptCount.get() > 10);
      assertThat(result).isCompleted();
    }
    assertThat(failureCount).isZero();
  }

  @Test
  void keepsAddsConcurrentAfterTwoConflicts() {
    for (int index = 0; index < 30; index++) {
      repeatTransaction(transaction -> addToCounters(transaction, COUNTERS.subList(0, 3)));
    }
    int initialCommitCount = countCommits();
    List<CompletableFuture<TransactionResult<Void>>> results = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      AtomicInteger attemptCount = new AtomicInteger();
      results.add(
          database.runTransactionForResultAsync(
              TransactionOptions.DEFAULT,
              transaction ->
                  attemptCount.incrementAndGet() <= 2
                      ? causeConflict(transaction)
                      : addToCounters(transaction, COUNTERS.subList(0, 3))));
    }

    assertThat(countCommits()).isGreaterThan(initialCommitCount * 3 / 4);
    for (var result : results) {
      assertThat(cluster.waitForResult(result).attemptCount()).isEqualTo(3);
    }
  }

  private int countCommits() {
    commitCount = 0;
    cluster.getScheduler().advanceTime(Duration.ofMillis(300));
    return commitCount;
  }

  private CompletionStage<Void> causeConflict(Transaction transaction) {
    Key key = Key.of("conflict" + random.nextLong());
    return transaction
        .getAsync(key)
        .thenCompose(
            _ -> {
              transaction.put(key, new byte[1]);
              return database.runTransactionAsync(
                  other -> {
                    other.put(key, new byte[2]);
                    return CompletableFuture.completedFuture(null);
                  });
            });
  }

  private static CompletionStage<Void> addToCounters(Transaction transaction, List<Key> keys) {
    keys.forEach(key -> transaction.add(key, 1, 0, Long.MAX_VALUE));
    return CompletableFuture.completedFuture(null);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback counts each result.
  private void repeatTransaction(Function<Transaction, CompletionStage<Void>> body) {
    database
        .runTransactionAsync(body)
        .whenComplete(
            (_, error) -> {
              commitCount += error == null ? 1 : 0;
              failureCount += error == null ? 0 : 1;
              repeatTransaction(body);
            });
  }
}
