package io.intervalkv.cli.server;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.protocol.Key;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

  private static final int LOAD_TRANSACTION_COUNT = 20;

  private static final int CONTENDED_KEY_COUNT = 4;
  private static final int TRANSACTIONS_PER_CONFLICT = 8;
  private static final int BURST_TRANSACTION_COUNT = 2000;
  private static final Key COUNTER_KEY = Key.of("counter");

  /** Nothing waits for the requests with these options, so the timeout bounds their backlog. */
  private static final TransactionOptions BRIEF_OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofMillis(400));

  private WarmupLoad() {}

  /** Writes more rows than the write buffers hold, which a new leader then preloads. */
  static void loadRows(Database database) {
    for (int count = 0; count < LOAD_TRANSACTION_COUNT; count++) {
      database.runTransaction(
          transaction -> {
            Stream.generate(() -> drawKey(ThreadLocalRandom.current()))
                .limit(KEY_COUNT / LOAD_TRANSACTION_COUNT)
                .forEach(key -> transaction.put(key, new byte[MAX_VALUE_BYTES / 2]));
            return null;
          });
    }
  }

  /** Runs one transaction at a time, until {@link System#nanoTime} reaches {@code endNanos}. */
  static void runTransactions(Database database, long endNanos) {
    while (System.nanoTime() - endNanos < 0) {
      try {
        RandomGenerator random = ThreadLocalRandom.current();
        if (random.nextInt(TRANSACTIONS_PER_CONFLICT) == 0) {
          startConflict(database, random);
        }
        runTransaction(database, random);
      } catch (DatabaseException ignored) {
        // Conflicts and refusals are among the paths to warm up.
      }
    }
  }

  /** Starts more transactions than the nodes can serve, so that they queue and refuse some. */
  static void startBurst(Database database) {
    for (int index = 0; index < BURST_TRANSACTION_COUNT; index++) {
      List<Key> keys = drawKeys(ThreadLocalRandom.current());
      var _ = startUpdate(database, keys, keys.subList(0, 2), /* hasHints= */ index % 2 == 0);
    }
  }

  /** Causes waits for votes and intents, rejections, retries with claims, and expired leases. */
  private static void startConflict(Database database, RandomGenerator random) {
    List<Key> keys =
        random
            .ints(0, CONTENDED_KEY_COUNT)
            .distinct()
            .limit(2)
            .mapToObj(index -> Key.of("contended" + index))
            .toList();
    Transaction transaction = database.beginTransaction(BRIEF_OPTIONS);
    switch (random.nextInt(16)) {
      case 0 -> {
        var _ = transaction.getAllForUpdateAsync(keys);
        return;
      }
      case 1 -> transaction.putCounter(COUNTER_KEY, 0);
      case 2, 3, 4 -> transaction.add(COUNTER_KEY, 1, 0, CONTENDED_KEY_COUNT);
      case 5 -> transaction.put(keys.getFirst(), new byte[1]);
      default -> {
        transaction.rollback();
        var _ =
            startUpdate(
                database, keys, keys.subList(0, random.nextInt(1, 3)), random.nextBoolean());
        return;
      }
    }
    var _ = transaction.commitAsync();
  }

  private static CompletableFuture<Void> startUpdate(
      Database database, List<Key> keys, List<Key> writtenKeys, boolean hasHints) {
    List<Key> otherKeys = keys.subList(writtenKeys.size(), keys.size());
    return database.runTransactionAsync(
        BRIEF_OPTIONS,
        transaction ->
            (hasHints
                    ? transaction.getAllForUpdateAsync(writtenKeys, otherKeys)
                    : transaction.getAllAsync(keys))
                .thenRun(() -> writtenKeys.forEach(key -> transaction.put(key, new byte[1]))));
  }

  static CommitResult runTransaction(Database database, RandomGenerator random) {
    List<Key> keys = drawKeys(random);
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

  private static List<Key> drawKeys(RandomGenerator random) {
    return Stream.generate(() -> drawKey(random))
        .distinct()
        .limit(random.nextInt(3, MAX_KEYS_PER_TRANSACTION + 1))
        .toList();
  }

  private static Key drawKey(RandomGenerator random) {
    String name = "key" + random.nextInt(random.nextInt(8) == 0 ? HOT_KEY_COUNT : KEY_COUNT);
    return random.nextBoolean()
        ? Key.of(name)
        : Key.of(NAMESPACE, name.getBytes(StandardCharsets.UTF_8), new byte[random.nextInt(2)]);
  }
}
