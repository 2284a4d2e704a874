package io.intervalkv.simulation;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** An open-loop load of transactions that update three keys and read two more. */
final class ReservationLoad {
  private static final int KEY_COUNT = 6000;
  private static final int HOT_KEY_COUNT = 3;
  private static final double HOT_PROBABILITY = 0.1;

  /** The results of the transactions that ended in one period. */
  static final class Results {
    int committedCount;
    int failedCount;
    int retryCount;

    /** Of the transactions without a hot key, whose latency depends on no queue. */
    final List<Long> latenciesMicros = new ArrayList<>();

    long computeLatencyMillis(double quantile) {
      return latenciesMicros.stream()
              .sorted()
              .toList()
              .get((int) (quantile * (latenciesMicros.size() - 1)))
          / 1000;
    }
  }

  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final Database database;
  private final RandomGenerator random;
  private final List<Key> keys =
      IntStream.range(0, KEY_COUNT).mapToObj(index -> Key.of("key" + index)).toList();
  private Results results = new Results();
  private int nextKeyIndex;
  private int rate;

  /** Writes all keys, and starts {@code rate} transactions per second. */
  ReservationLoad(SimulatedCluster cluster, int rate) {
    this.cluster = cluster;
    this.rate = rate;
    client = cluster.startClient();
    database = cluster.waitForResult(client.connect(DatabaseOptions.DEFAULT));
    random = cluster.getScheduler().createRandom();
    Transaction transaction = database.beginTransaction();
    keys.forEach(key -> transaction.put(key, new byte[1]));
    cluster.waitForResult(transaction.commitAsync());
    scheduleTransaction();
  }

  void setRate(int newRate) {
    rate = newRate;
  }

  Results measurePeriod(Duration duration) {
    Results periodResults = new Results();
    results = periodResults;
    cluster.getScheduler().advanceTime(duration);
    results = new Results();
    return periodResults;
  }

  private void scheduleTransaction() {
    client
        .getLoop()
        .schedule(
            random.nextLong(TimeUnit.SECONDS.toNanos(2) / rate),
            () -> {
              startTransaction();
              scheduleTransaction();
            });
  }

  /** Only hot keys are in two concurrent transactions, so a healthy cluster aborts none. */
  private Key takeColdKey() {
    return keys.get(HOT_KEY_COUNT + nextKeyIndex++ % (KEY_COUNT - HOT_KEY_COUNT));
  }

  private void startTransaction() {
    boolean isHot = random.nextDouble() < HOT_PROBABILITY;
    List<Key> updatedKeys =
        List.of(
            isHot ? keys.get(random.nextInt(HOT_KEY_COUNT)) : takeColdKey(),
            takeColdKey(),
            takeColdKey());
    List<Key> readKeys = List.of(takeColdKey(), takeColdKey());
    long startNanos = cluster.getScheduler().getNowNanos();
    AtomicInteger attemptCount = new AtomicInteger();
    var _ =
        database
            .runTransactionAsync(
                transaction -> {
                  results.retryCount += attemptCount.getAndIncrement() > 0 ? 1 : 0;
                  return CompletableFuture.allOf(
                          transaction.getAllForUpdateAsync(updatedKeys),
                          transaction.getAllAsync(readKeys))
                      .thenRun(() -> updatedKeys.forEach(key -> transaction.put(key, new byte[1])));
                })
            .whenComplete(
                (_, error) -> {
                  if (error != null) {
                    results.failedCount++;
                    return;
                  }
                  results.committedCount++;
                  if (!isHot) {
                    results.latenciesMicros.add(
                        (cluster.getScheduler().getNowNanos() - startNanos) / 1000);
                  }
                });
  }
}
