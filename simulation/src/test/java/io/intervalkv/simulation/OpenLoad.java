package io.intervalkv.simulation;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Starts transactions on three keys of one session at a fixed rate, and counts their results. */
final class OpenLoad {
  private static final int KEY_COUNT = 30_000;
  private static final int KEYS_PER_TRANSACTION = 3;

  /** The results of the transactions that started in one phase. */
  static final class Phase {
    int startedCount;
    int committedCount;
    int refusedCount;
    long maxLatencyMillis;

    /** The commits during the phase, whenever their transactions started. */
    int goodputCount;
  }

  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final Database database;
  private final RandomGenerator random;
  private final List<Key> keys;
  private int committedCount;

  OpenLoad(SimulatedCluster cluster, Duration timeout) {
    this.cluster = cluster;
    client = cluster.startClient();
    database = cluster.waitForResult(client.connect(DatabaseOptions.DEFAULT.withTimeout(timeout)));
    random = cluster.getScheduler().createRandom();
    keys = IntStream.range(0, KEY_COUNT).mapToObj(index -> Key.of("key" + index)).toList();
  }

  Phase runPhase(int rate, int seconds) {
    Phase phase = new Phase();
    long durationNanos = TimeUnit.SECONDS.toNanos(seconds);
    for (int index = 0; index < rate * seconds; index++) {
      client.getLoop().schedule(random.nextLong(durationNanos), () -> startTransaction(phase));
    }
    int earlierCount = committedCount;
    cluster.getScheduler().advanceTime(Duration.ofSeconds(seconds));
    phase.goodputCount = committedCount - earlierCount;
    return phase;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback counts each result.
  private void startTransaction(Phase phase) {
    List<Key> selectedKeys =
        random.ints(KEYS_PER_TRANSACTION, 0, keys.size()).mapToObj(keys::get).toList();
    long startNanos = cluster.getScheduler().getNowNanos();
    phase.startedCount++;
    database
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
              } else if (error instanceof DatabaseOverloadedException
                  || error.getCause() instanceof DatabaseOverloadedException) {
                phase.refusedCount++;
              }
            });
  }
}
