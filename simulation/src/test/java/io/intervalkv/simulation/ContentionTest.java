package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.KeyOverloadedException;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.TransactionResult;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.network.FrameRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open loads on contended keys, with a round trip of 2 ms. All times are simulated. */
class ContentionTest {
  private static final int LOAD_SECONDS = 3;
  private static final Key HOT_KEY = Key.of("hot");

  private record Accesses(List<Key> writtenKeys, List<Key> plainKeys) {
    List<Key> listAllKeys() {
      return Stream.concat(writtenKeys.stream(), plainKeys.stream()).toList();
    }
  }

  /** The results of one class of transactions. */
  private static final class Results {
    final List<Long> latenciesMillis = new ArrayList<>();
    int attemptCount;
    int refusedCount;
  }

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT);
  private final SimulatedClient client = cluster.startClient();
  private final Database database = cluster.waitForResult(client.connect(DatabaseOptions.DEFAULT));
  private final RandomGenerator random = cluster.getScheduler().createRandom();
  private int runningCount;

  /** Whether the written keys are read for update. */
  private boolean hasHints = true;

  @Test
  void abortsFewTransactionsThatReadKeysWhichOthersWrite() {
    Results results =
        scheduleLoad(
            600,
            () -> {
              List<Key> keys = drawKeys(4, 240);
              return new Accesses(keys.subList(0, 2), keys.subList(2, 4));
            });
    waitForResults();

    int committedCount = results.latenciesMillis.size();
    assertThat(committedCount).isEqualTo(600 * LOAD_SECONDS);
    assertThat(results.attemptCount - committedCount).isLessThan(committedCount * 15 / 1000);
  }

  @Test
  void abortsFewTransactionsThatWriteKeysAfterPlainReads() {
    hasHints = false;
    Results results =
        scheduleLoad(
            600,
            () -> {
              List<Key> keys = drawKeys(4, 240);
              return new Accesses(keys.subList(0, 2), keys.subList(2, 4));
            });
    waitForResults();

    int committedCount = results.latenciesMillis.size();
    assertThat(committedCount).isEqualTo(600 * LOAD_SECONDS);
    assertThat(results.attemptCount - committedCount).isLessThan(committedCount * 2 / 100);
  }

  /** The client's round trip exceeds the lease that the leader would choose. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void letsTransactionsOfASlowClientTakeTurns(boolean isForUpdate) {
    hasHints = isForUpdate;
    delayClientFrames(Duration.ofMillis(25));
    for (int round = 0; round < 6; round++) {
      Results results = startClosedLoad(2, 1);
      cluster.waitUntil("all results", () -> runningCount == 0);
      // The first rounds teach the session its latency, and which reads it follows with writes.
      if (round >= 2) {
        assertThat(results.attemptCount).isEqualTo(2);
      }
    }
  }

  /** A machine's delay has outliers of 8 times its mean, and each one can outlast a lease. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abortsFewTransactionsOfASlowClientWithOutliers(boolean isForUpdate) {
    hasHints = isForUpdate;
    client.getMachine().setNetworkDelayNanos(TimeUnit.MILLISECONDS.toNanos(25));
    int retryCount = 0;
    for (int round = 0; round < 100; round++) {
      Results results = startClosedLoad(2, 1);
      cluster.waitUntil("all results", () -> runningCount == 0);
      assertThat(results.latenciesMillis).hasSize(2);
      retryCount += results.attemptCount - 2;
    }
    // Without turns, each round would have a retry.
    assertThat(retryCount).isLessThan(20);
  }

  @Test
  void finishesConcurrentLongTransactionsThatReadContendedKeys() {
    scheduleLoad(300, () -> new Accesses(drawKeys(1, 100), List.of()));
    List<CompletableFuture<TransactionResult<Void>>> futures = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      Key writtenKey = Key.of("sum" + index);
      List<Key> keys = drawKeys(60, 100);
      futures.add(
          database.runTransactionForResultAsync(
              TransactionOptions.DEFAULT,
              transaction -> {
                CompletableFuture<?> reads = CompletableFuture.completedFuture(null);
                for (Key key : keys) {
                  reads = reads.thenCompose(_ -> transaction.getAsync(key));
                }
                return reads.thenRun(() -> transaction.put(writtenKey, new byte[1]));
              }));
    }
    waitForResults();

    for (CompletableFuture<TransactionResult<Void>> future : futures) {
      assertThat(cluster.waitForResult(future).attemptCount()).isLessThanOrEqualTo(3);
    }
  }

  @Test
  void isolatesOverloadedKeyFromOtherKeysOfItsTransactions() {
    Results affected =
        scheduleLoad(
            400, () -> new Accesses(List.of(HOT_KEY, drawKeys(1, 10).getFirst()), List.of()));
    Results readers = scheduleLoad(100, () -> new Accesses(drawKeys(1, 10), List.of(HOT_KEY)));
    Results unaffected = scheduleLoad(100, () -> new Accesses(drawKeys(1, 10), List.of()));
    waitForResults();

    assertThat(affected.refusedCount).isPositive();
    assertThat(affected.latenciesMillis).hasSizeGreaterThan(256 + 60 * LOAD_SECONDS);
    for (Results results : List.of(readers, unaffected)) {
      assertThat(results.latenciesMillis).hasSize(100 * LOAD_SECONDS);
      assertThat(results.latenciesMillis)
          .filteredOn(latencyMillis -> latencyMillis > 100)
          .hasSizeLessThanOrEqualTo(LOAD_SECONDS);
    }
  }

  @Test
  void servesSaturatedKeyFirstToTransactionsThatAvoidOverloadedKey() {
    Key sharedKey = Key.of("shared");
    scheduleLoad(400, () -> new Accesses(List.of(HOT_KEY), List.of()));
    Results readers = scheduleLoad(110, () -> new Accesses(List.of(sharedKey), List.of(HOT_KEY)));
    Results unaffected = scheduleLoad(30, () -> new Accesses(List.of(sharedKey), List.of()));
    waitForResults();

    assertThat(readers.latenciesMillis).hasSize(110 * LOAD_SECONDS);
    assertThat(unaffected.latenciesMillis)
        .hasSize(30 * LOAD_SECONDS)
        .filteredOn(latencyMillis -> latencyMillis > 100)
        .hasSizeLessThanOrEqualTo(LOAD_SECONDS);
  }

  @Test
  void serves120ClientsOfOneKeyWhoseQueueTakesMostOfTheTimeout() {
    client.getMachine().setNetworkDelayNanos(TimeUnit.MILLISECONDS.toNanos(10));
    Results results = startClosedLoad(120, 3);
    cluster.waitUntil("all results", () -> runningCount == 0);

    assertThat(results.latenciesMillis).hasSize(360).anyMatch(millis -> millis > 6000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesNoneOf120ClientsOfOneKeyAfterStall(boolean isForUpdate) {
    hasHints = isForUpdate;
    Results results = startClosedLoad(120, 3);
    cluster.waitUntil("the first commits", () -> results.latenciesMillis.size() >= 5);
    cluster.getNodes().forEach(node -> node.getLoops().getFirst().pause(Duration.ofSeconds(1)));
    cluster.waitUntil("all results", () -> runningCount == 0);

    assertThat(results.latenciesMillis).hasSize(360);
  }

  /**
   * Adds 0.5 to 1.5 times {@code meanDelay}. A machine's delay has outliers that exceed any lease.
   */
  private void delayClientFrames(Duration meanDelay) {
    Predicate<Frame> isClientFrame =
        frame -> frame.source() == client.getMachine() || frame.target() == client.getMachine();
    FrameRule rule = cluster.getNetwork().holdFrames(isClientFrame);
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (isClientFrame.test(frame)) {
                long delayNanos = meanDelay.toNanos() / 2 + random.nextLong(meanDelay.toNanos());
                cluster.getScheduler().schedule(delayNanos, () -> deliverOldestFrame(rule, frame));
              }
            });
  }

  /** Keeps the order of the link of {@code frame}. */
  private static void deliverOldestFrame(FrameRule rule, Frame frame) {
    Frame oldest =
        rule.getHeldFrames().stream()
            .filter(held -> held.source() == frame.source() && held.target() == frame.target())
            .findFirst()
            .orElseThrow();
    rule.deliverFrames(oldest::equals);
  }

  /** Each client updates the hot key and a key of its own, {@code roundCount} times in a row. */
  private Results startClosedLoad(int clientCount, int roundCount) {
    Results results = new Results();
    runningCount += clientCount * roundCount;
    for (int index = 0; index < clientCount; index++) {
      Accesses accesses = new Accesses(List.of(Key.of("own" + index), HOT_KEY), List.of());
      client.getLoop().execute(() -> startTransactions(accesses, roundCount, results));
    }
    return results;
  }

  private List<Key> drawKeys(int drawnCount, int keyCount) {
    return random
        .ints(0, keyCount)
        .distinct()
        .limit(drawnCount)
        .mapToObj(index -> Key.of("key" + index))
        .toList();
  }

  private Results scheduleLoad(int rate, Supplier<Accesses> generator) {
    Results results = new Results();
    for (int index = 0; index < rate * LOAD_SECONDS; index++) {
      runningCount++;
      client
          .getLoop()
          .schedule(
              random.nextLong(TimeUnit.SECONDS.toNanos(LOAD_SECONDS)),
              () -> startTransactions(generator.get(), 1, results));
    }
    return results;
  }

  private void waitForResults() {
    cluster.getScheduler().advanceTime(Duration.ofSeconds(LOAD_SECONDS));
    cluster.waitUntil("all results", () -> runningCount == 0);
    cluster.getObserver().verifyReadRanges();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback counts each result.
  private void startTransactions(Accesses accesses, int remainingCount, Results results) {
    long startNanos = cluster.getScheduler().getNowNanos();
    database
        .runTransactionForResultAsync(
            TransactionOptions.DEFAULT,
            transaction -> {
              results.attemptCount++;
              return transaction
                  .getAllForUpdateAsync(
                      hasHints ? accesses.writtenKeys : List.of(),
                      hasHints ? accesses.plainKeys : accesses.listAllKeys())
                  .thenRun(
                      () -> accesses.writtenKeys.forEach(key -> transaction.put(key, new byte[1])));
            })
        .whenComplete(
            (_, error) -> {
              runningCount--;
              if (error == null) {
                results.latenciesMillis.add(
                    TimeUnit.NANOSECONDS.toMillis(
                        cluster.getScheduler().getNowNanos() - startNanos));
              } else if (error instanceof KeyOverloadedException) {
                results.refusedCount++;
              }
              if (remainingCount > 1) {
                startTransactions(accesses, remainingCount - 1, results);
              }
            });
  }
}
