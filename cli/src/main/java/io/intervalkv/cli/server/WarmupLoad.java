package io.intervalkv.cli.server;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The requests of a {@link ServerWarmup}. The compiler omits branches that never ran, and discards
 * a method's code when one of them runs. So the load includes rare requests, from its start.
 */
final class WarmupLoad {
  private static final String NAMESPACE = "warmup";
  private static final int HOT_KEY_COUNT = 200;
  private static final int KEY_COUNT = 20_000;
  private static final int MAX_KEYS_PER_TRANSACTION = 12;
  private static final int MAX_VALUE_BYTES = 512;
  private static final int TRANSACTIONS_PER_RARE_REQUEST = 100;

  private WarmupLoad() {}

  /** Runs one transaction at a time, until {@link System#nanoTime} reaches {@code endNanos}. */
  static void runTransactions(Database database, long endNanos) {
    while (System.nanoTime() - endNanos < 0) {
      try {
        runTransaction(database, ThreadLocalRandom.current());
      } catch (DatabaseException ignored) {
        // Conflicts and refusals are among the paths to warm up.
      }
    }
  }

  static CommitResult runTransaction(Database database, RandomGenerator random) {
    List<Key> keys =
        Stream.generate(() -> drawKey(random))
            .distinct()
            .limit(random.nextInt(3, MAX_KEYS_PER_TRANSACTION + 1))
            .toList();
    List<Key> writtenKeys = keys.subList(1, 1 + keys.size() / 2);
    Transaction transaction = database.beginTransaction();
    var _ =
        random.nextInt(4) == 0
            ? transaction.getAll(keys)
            : transaction.getAllForUpdate(
                writtenKeys, keys.subList(1 + writtenKeys.size(), keys.size()));
    byte[] value =
        new byte[random.nextBoolean() ? MAX_VALUE_BYTES / 2 : random.nextInt(1, MAX_VALUE_BYTES)];
    value[0] = (byte) random.nextInt();
    writtenKeys.forEach(key -> transaction.put(key, value));
    if (random.nextBoolean()) {
      transaction.put(keys.getFirst(), value);
    } else {
      transaction.delete(keys.getFirst());
    }
    CommitResult result = transaction.commit();
    var _ =
        switch (random.nextInt(3 * TRANSACTIONS_PER_RARE_REQUEST)) {
          case 0 -> database.getClusterStatusAsync();
          case 1 -> database.getOutcomeAsync(transaction.getId());
          case 2 -> database.beginSnapshotTransaction().getAllAsync(keys);
          default -> null;
        };
    return result;
  }

  private static Key drawKey(RandomGenerator random) {
    String name = "key" + random.nextInt(random.nextInt(8) == 0 ? HOT_KEY_COUNT : KEY_COUNT);
    return random.nextBoolean()
        ? Key.of(name)
        : Key.of(NAMESPACE, name.getBytes(StandardCharsets.UTF_8), new byte[random.nextInt(2)]);
  }
}
