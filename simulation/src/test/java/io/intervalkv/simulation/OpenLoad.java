package io.intervalkv.simulation;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Starts transactions on three keys, by default, at a fixed rate, and counts their results. */
final class OpenLoad {
  private static final int KEY_COUNT = 30_000;

  /** The results of the transactions that started in one phase. */
  static final class Phase {
    int startedCount;
    int committedCount;
    int refusedCount;

    int unknownCount;
    long maxLatencyMillis;

    /** The commits during the phase, whenever their transactions started. */
    int goodputCount;
  }

  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final List<Database> sessions = new ArrayList<>();
  private final RandomGenerator random;
  private final List<Key> keys;
  private int committedCount;
  private int keysPerTransaction = 3;

  OpenLoad(SimulatedCluster cluster, Duration timeout) {
    this(cluster, timeout, 1);
  }

  OpenLoad(SimulatedCluster cluster, Duration timeout, int sessionCount) {
    this.cluster = cluster;
    client = cluster.startClient();
    client.getLoop().startPacing();
    while (sessions.size() < sessionCount) {
      sessions.add(
          cluster.waitForResult(client.connect(DatabaseOptions.DEFAULT.withTimeout(timeout))));
    }
    random = cluster.getScheduler().createRandom();
    keys = IntStream.range(0, KEY_COUNT).mapToObj(index -> Key.of("key" + index)).toList();
  }

  void setKeysPerTransaction(int keyCount) {
    keysPerTransaction = keyCount;
  }

  /**
   * Keeps {@code concurrency} blind writes running, and returns the commit count of each session.
   */
  int[] startClosedLoop(int concurrency, int keyCount, int valueBytes, List<Throwable> errors) {
    int[] commitCounts = new int[sessions.size()];
    for (int index = 0; index < concurrency; index++) {
      int sessionIndex = index % sessions.size();
      client
          .getLoop()
          .execute(
              () ->
                  writeRepeatedly(
                      sessions.get(sessionIndex),
                      keyCount,
                      new byte[valueBytes],
                      () -> commitCounts[sessionIndex]++,
                      errors));
    }
    return commitCounts;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback records each result.
  private void writeRepeatedly(
      Database session,
      int keyCount,
      byte[] value,
      Runnable commitListener,
      List<Throwable> errors) {
    session
        .runTransactionAsync(
            transaction -> {
              random
                  .ints(keyCount, 0, KEY_COUNT)
                  .forEach(index -> transaction.put(keys.get(index), value));
              return CompletableFuture.completedFuture(true);
            })
        .whenComplete(
            (_, error) -> {
              if (error == null) {
                commitListener.run();
                writeRepeatedly(session, keyCount, value, commitListener, errors);
              } else {
                errors.add(error);
              }
            });
  }

  /** Schedules the arrivals of the next {@code seconds}, on shards that pass the filter. */
  Phase startPhase(int rate, int seconds, IntPredicate shardFilter) {
    List<Key> eligibleKeys =
        keys.stream()
            .filter(
                key ->
                    shardFilter.test(
                        sessions
                            .getFirst()
                            .getClusterMap()
                            .findShard(key.getHashPosition())
                            .shardId()))
            .toList();
    return scheduleArrivals(rate, seconds, eligibleKeys);
  }

  /** Like {@link #startPhase}, but on the first {@code keyCount} keys. */
  Phase startContendedPhase(int rate, int seconds, int keyCount) {
    return scheduleArrivals(rate, seconds, keys.subList(0, keyCount));
  }

  private Phase scheduleArrivals(int rate, int seconds, List<Key> eligibleKeys) {
    Phase phase = new Phase();
    long durationNanos = TimeUnit.SECONDS.toNanos(seconds);
    for (int index = 0; index < rate * seconds; index++) {
      client
          .getLoop()
          .schedule(random.nextLong(durationNanos), () -> startTransaction(phase, eligibleKeys));
    }
    int earlierCount = committedCount;
    client
        .getLoop()
        .schedule(durationNanos, () -> phase.goodputCount = committedCount - earlierCount);
    return phase;
  }

  Phase runPhase(int rate, int seconds) {
    Phase phase = startPhase(rate, seconds, _ -> true);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(seconds).plusMillis(1));
    return phase;
  }

  SimulatedClient getClient() {
    return client;
  }

  static boolean isRefusal(Throwable error) {
    return error instanceof DatabaseOverloadedException
        || (error != null && error.getCause() instanceof DatabaseOverloadedException);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback counts each result.
  private void startTransaction(Phase phase, List<Key> eligibleKeys) {
    List<Key> selectedKeys =
        random
            .ints(keysPerTransaction, 0, eligibleKeys.size())
            .mapToObj(eligibleKeys::get)
            .toList();
    long startNanos = cluster.getScheduler().getNowNanos();
    sessions
        .get(phase.startedCount++ % sessions.size())
        .runTransactionAsync(
            transaction ->
                transaction
                    .getAllVersionedAsync(selectedKeys)
                    .thenRun(() -> selectedKeys.forEach(key -> transaction.put(key, new byte[1]))))
        .whenComplete(
            (_, error) -> {
              if (error == null) {
                committedCount++;
                phase.committedCount++;
                long latencyNanos = cluster.getScheduler().getNowNanos() - startNanos;
                phase.maxLatencyMillis =
                    Math.max(phase.maxLatencyMillis, TimeUnit.NANOSECONDS.toMillis(latencyNanos));
              } else if (isRefusal(error)) {
                phase.refusedCount++;
              } else if (error instanceof OutcomeUnknownException
                  || error.getCause() instanceof OutcomeUnknownException) {
                phase.unknownCount++;
              }
            });
  }
}
