package io.intervalkv.simulation;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A sample of the reservation workload in which each key has its true access rate, although the
 * simulator runs only a fraction of the transactions. The hottest keys all exist. Of the others,
 * only a fraction does, so each result has a weight: the count of transactions that it represents.
 */
final class SampledPeakLoad {
  private static final double HOT_PICK_RATIO = 0.53;
  private static final int MIN_KEY_COUNT = 2;
  private static final int MAX_KEY_COUNT = 11;
  private static final double MEAN_KEY_COUNT = (MIN_KEY_COUNT + MAX_KEY_COUNT) / 2.0;
  private static final int MIN_WRITE_COUNT = 2;
  private static final double WRITE_RATIO = 0.58;

  /** Each power of two of the ranks keeps at least this many keys, if it has them. */
  private static final int MIN_OCTAVE_KEY_COUNT = 16;

  /**
   * @param rate the transactions per second of the full workload
   * @param sampledRate those of the sample
   */
  record Workload(int rate, int sampledRate, int hotKeyCount, double skew, boolean hasHints) {}

  /** One transaction. Its latencies are infinite until it has committed. */
  static final class Result {
    double weight;
    double latencyMillis = Double.POSITIVE_INFINITY;
    double commitMillis = Double.POSITIVE_INFINITY;
    int attemptCount;
    long endNanos;
    boolean writesHottestKey;

    /** The highest rate of writes that one of its keys is offered. */
    double maxWriteRate;
  }

  /** The keys that represent a range of ranks, and the rate of extra transactions on them. */
  private record Stratum(List<Key> keys, double keyRate, double pickRatio, double extraRate) {}

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final RandomGenerator random;
  private final List<Database> sessions = new ArrayList<>();
  private final List<Stratum> strata = new ArrayList<>();
  private final double[] cumulativePickRatios;
  private final double[] cumulativeExtraRates;
  private final double baseRate;
  private int coldKeyCount;
  private int runningCount;

  SampledPeakLoad(
      SimulatedCluster cluster,
      Workload workload,
      List<SimulatedClient> clients,
      int sessionCount) {
    this.cluster = cluster;
    this.workload = workload;
    random = cluster.getScheduler().createRandom();
    IntStream.range(0, sessionCount)
        .mapToObj(index -> clients.get(index % clients.size()).connect(DatabaseOptions.DEFAULT))
        .toList()
        .forEach(session -> sessions.add(cluster.waitForResult(session)));
    createStrata();
    cumulativePickRatios = strata.stream().mapToDouble(Stratum::pickRatio).toArray();
    cumulativeExtraRates = strata.stream().mapToDouble(Stratum::extraRate).toArray();
    Arrays.parallelPrefix(cumulativePickRatios, Double::sum);
    Arrays.parallelPrefix(cumulativeExtraRates, Double::sum);
    baseRate = workload.sampledRate() - cumulativeExtraRates[strata.size() - 1];
    causeConflicts();
  }

  private double sumWeights(int startRank, int endRank) {
    return IntStream.range(startRank, endRank)
        .mapToDouble(rank -> Math.pow(rank, -workload.skew()))
        .sum();
  }

  private void createStrata() {
    int endRank = workload.hotKeyCount() + 1;
    double totalWeight = sumWeights(1, endRank);
    double sampledRatio = (double) workload.sampledRate() / workload.rate();
    for (int rank = 1; rank < endRank; ) {
      boolean isComplete = rank < 2 * MIN_OCTAVE_KEY_COUNT || (sampledRatio == 1 && rank < 256);
      int rankCount = isComplete ? 1 : Math.min(rank, endRank - rank);
      int keyCount =
          Math.max(
              Math.min(rankCount, MIN_OCTAVE_KEY_COUNT), (int) Math.ceil(rankCount * sampledRatio));
      double pickRatio = HOT_PICK_RATIO * sumWeights(rank, rank + rankCount) / totalWeight;
      double pickRate = pickRatio * MEAN_KEY_COUNT * workload.rate();
      strata.add(
          new Stratum(
              IntStream.range(rank, rank + keyCount).mapToObj(id -> Key.of("hot" + id)).toList(),
              pickRate / rankCount,
              pickRatio,
              pickRate * ((double) keyCount / rankCount - sampledRatio)));
      rank += rankCount;
    }
  }

  /** Each session of a long run has had a conflict in the last minute. */
  private void causeConflicts() {
    for (int index = 0; index < sessions.size(); index++) {
      int sessionIndex = index;
      List<Key> keys = List.of(takeColdKey());
      Runnable start = () -> startTransaction(sessionIndex, keys, keys, new Result());
      long delayNanos = random.nextLong(Duration.ofMillis(500).toNanos());
      cluster.getScheduler().schedule(delayNanos, start);
      cluster.getScheduler().schedule(delayNanos, start);
    }
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));
  }

  /** Offers the load for {@code duration}, and returns the results once all are final. */
  List<Result> runLoad(Duration duration) {
    List<Result> results = new ArrayList<>();
    for (long index = workload.sampledRate() * duration.toMillis() / 1000; index > 0; index--) {
      Result result = new Result();
      results.add(result);
      cluster.getScheduler().schedule(random.nextLong(duration.toNanos()), () -> drawKeys(result));
    }
    cluster.getScheduler().advanceTime(duration);
    cluster.waitUntil("the end of all transactions", () -> runningCount == 0);
    return results;
  }

  private Key takeColdKey() {
    return Key.of("cold" + coldKeyCount++);
  }

  private int drawStratumIndex(double[] cumulativeValues, double total) {
    return -Arrays.binarySearch(cumulativeValues, random.nextDouble(total)) - 1;
  }

  private void drawKeys(Result result) {
    int extraIndex = drawStratumIndex(cumulativeExtraRates, workload.sampledRate());
    int keyCount = random.nextInt(MIN_KEY_COUNT, MAX_KEY_COUNT + 1);
    // A given key is more likely to be in a larger transaction.
    while (extraIndex < strata.size() && random.nextInt(MAX_KEY_COUNT) >= keyCount) {
      keyCount = random.nextInt(MIN_KEY_COUNT, MAX_KEY_COUNT + 1);
    }
    Set<Integer> writeIndexes = new HashSet<>();
    for (int index = 0; index < keyCount; index++) {
      if (random.nextBoolean()) {
        writeIndexes.add(index);
      }
    }
    while (writeIndexes.size() < MIN_WRITE_COUNT) {
      writeIndexes.add(random.nextInt(keyCount));
    }
    List<Key> keys = new ArrayList<>();
    List<Key> writtenKeys = new ArrayList<>();
    double sampleRate = baseRate;
    while (keys.size() < keyCount) {
      int index =
          keys.isEmpty() && extraIndex < strata.size()
              ? extraIndex
              : drawStratumIndex(cumulativePickRatios, 1);
      Stratum stratum = index < strata.size() ? strata.get(index) : null;
      Key key =
          stratum == null
              ? takeColdKey()
              : stratum.keys().get(random.nextInt(stratum.keys().size()));
      if (keys.contains(key)) {
        continue;
      }
      boolean isWritten = writeIndexes.contains(keys.size());
      keys.add(key);
      if (isWritten) {
        writtenKeys.add(key);
        result.writesHottestKey |= index == 0;
      }
      if (stratum != null) {
        sampleRate += stratum.extraRate() / (MEAN_KEY_COUNT * stratum.pickRatio());
        result.maxWriteRate = Math.max(result.maxWriteRate, WRITE_RATIO * stratum.keyRate());
      }
    }
    result.weight = workload.rate() / sampleRate;
    startTransaction(random.nextInt(sessions.size()), keys, writtenKeys, result);
  }

  private void startTransaction(
      int sessionIndex, List<Key> keys, List<Key> writtenKeys, Result result) {
    long startNanos = cluster.getScheduler().getNowNanos();
    long[] commitNanos = {0};
    runningCount++;
    Key shipment = takeColdKey();
    List<Key> readKeys = keys.stream().filter(key -> !writtenKeys.contains(key)).toList();
    var _ =
        sessions
            .get(sessionIndex)
            .runTransactionAsync(
                transaction -> {
                  result.attemptCount++;
                  CompletableFuture<?> reads =
                      workload.hasHints()
                          ? transaction.getAllForUpdateAsync(writtenKeys, readKeys)
                          : transaction.getAllAsync(keys);
                  return reads.thenRun(
                      () -> {
                        writtenKeys.forEach(key -> transaction.put(key, new byte[1]));
                        transaction.put(shipment, new byte[1]);
                        commitNanos[0] = cluster.getScheduler().getNowNanos();
                      });
                })
            .whenComplete(
                (_, error) -> {
                  runningCount--;
                  result.endNanos = cluster.getScheduler().getNowNanos();
                  if (error == null) {
                    result.latencyMillis = (result.endNanos - startNanos) / 1e6;
                    result.commitMillis = (result.endNanos - commitNanos[0]) / 1e6;
                  }
                });
  }

  /** Returns the share of the full workload that {@code filter} selects. */
  static double computeShare(List<Result> results, Predicate<Result> filter) {
    return results.stream().filter(filter).mapToDouble(result -> result.weight).sum()
        / results.stream().mapToDouble(result -> result.weight).sum();
  }

  static double computeQuantile(
      List<Result> results, ToDoubleFunction<Result> value, double quantile) {
    double remainingWeight = quantile * results.stream().mapToDouble(result -> result.weight).sum();
    for (Result result : results.stream().sorted(Comparator.comparingDouble(value)).toList()) {
      remainingWeight -= result.weight;
      if (remainingWeight <= 0) {
        return value.applyAsDouble(result);
      }
    }
    throw new IllegalArgumentException("no result reaches quantile=" + quantile);
  }
}
