package io.intervalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.CounterException;
import io.intervalkv.client.Database;
import io.intervalkv.client.IdempotencyMismatchException;
import io.intervalkv.client.ResultCodec;
import io.intervalkv.client.ScanPage;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.SnapshotTransaction;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.TransactionResult;
import io.intervalkv.client.Value;
import io.intervalkv.client.ValueTypeException;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import io.intervalkv.testkit.EmbeddedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the client's transaction API against three nodes in this process. */
class TransactionApiTest {
  private static final byte[] VALUE = {1};
  @AutoClose private static final EmbeddedCluster CLUSTER = EmbeddedCluster.start(3, 4);

  private final Database database = CLUSTER.connect();

  @AfterEach
  void closeSession() {
    database.close();
  }

  @Test
  void aLongTransactionAmongManyShortOnesFinishes() {
    List<Key> keys = IntStream.range(0, 6).mapToObj(index -> Key.of("long" + index)).toList();
    AtomicBoolean isFinished = new AtomicBoolean();
    AtomicInteger shortCount = new AtomicInteger();
    runClients(
        13,
        (index, session) -> {
          if (index > 0) {
            while (!isFinished.get()) {
              session.runTransaction(transaction -> incrementKey(transaction, keys.get(index % 6)));
              shortCount.incrementAndGet();
            }
            return;
          }
          try {
            session.runTransaction(
                transaction -> {
                  for (Key key : keys) {
                    incrementKey(transaction, key);
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
                  }
                  return "";
                });
          } finally {
            isFinished.set(true);
          }
        });
    assertThat(
            database.beginSnapshotTransaction().getAllCounters(keys).stream()
                .mapToLong(OptionalLong::orElseThrow)
                .sum())
        .isEqualTo(shortCount.get() + keys.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void all120ClientsOnOneKeyProgress(boolean isForUpdate) {
    Key hotKey = Key.of("hot" + isForUpdate);
    // The 360 commits are sequential. ContentionTest checks the default timeout in simulated time.
    TransactionOptions options = TransactionOptions.DEFAULT.withTimeout(Duration.ofMinutes(2));
    runClients(
        120,
        (index, session) -> {
          List<Key> updateKeys = isForUpdate ? List.of(Key.of("own" + index), hotKey) : List.of();
          for (int round = 0; round < 3; round++) {
            session.runTransaction(
                options,
                transaction -> {
                  transaction.getAllVersionedForUpdate(updateKeys, List.of());
                  return incrementKey(transaction, hotKey);
                });
          }
        });
    assertThat(database.beginTransaction().getCounter(hotKey)).hasValue(360);
  }

  @Test
  void aCounterNearItsBoundGrantsExactlyItsCapacity() {
    Key counter = Key.of("capacity");
    commitWrites(transaction -> transaction.putCounter(counter, 100));
    AtomicInteger grantCount = new AtomicInteger();
    runClients(
        20,
        (index, session) ->
            assertThatThrownBy(
                    () -> {
                      while (true) {
                        session.runTransaction(transaction -> takeUnit(transaction, counter));
                        grantCount.incrementAndGet();
                      }
                    })
                .isInstanceOfSatisfying(
                    CounterException.class,
                    error -> assertThat(error.getReason()).isEqualTo(AbortReason.BOUND_VIOLATED)));
    assertThat(grantCount).hasValue(100);
    assertThat(database.beginTransaction().getCounter(counter)).hasValue(0);
  }

  @Test
  void anAddNeedsACounter() {
    Key key = Key.of("no counter");
    assertThatThrownBy(() -> database.runTransaction(transaction -> takeUnit(transaction, key)))
        .hasMessageContaining("COUNTER_ABSENT");
    commitWrites(transaction -> transaction.put(key, VALUE));
    assertThatThrownBy(() -> database.runTransaction(transaction -> takeUnit(transaction, key)))
        .hasMessageContaining("NOT_A_COUNTER");
    assertThatThrownBy(() -> database.beginTransaction().getCounter(key))
        .isInstanceOf(ValueTypeException.class);
  }

  @Test
  void scansPreventPhantomWriteSkew() {
    ScanQuery query = ScanQuery.of(Key.of("shift"));
    runClients(
        16,
        (index, session) ->
            session.runTransaction(
                transaction -> {
                  if (transaction.scan(query).rows().size() < 5) {
                    transaction.put(Key.of("shift", "courier" + index), VALUE);
                  }
                  return "";
                }));
    assertThat(database.beginTransaction().scan(query).rows()).hasSize(5);
  }

  @Test
  void pagedScansMatchAModelWithOwnWrites() {
    SplittableRandom random = new SplittableRandom(1);
    Key partition = Key.of("model");
    NavigableMap<Key, Value> model = new TreeMap<>();
    for (int round = 0; round < 30; round++) {
      Transaction transaction = database.beginTransaction();
      for (int step = 0; step < 8; step++) {
        Key key = partition.withSort(new byte[] {(byte) random.nextInt(24)});
        if (random.nextInt(3) == 0) {
          transaction.delete(key);
          model.remove(key);
        } else if (model.get(key) instanceof Value.Counter(long value)) {
          transaction.add(key, 1, 0, 1000);
          model.put(key, new Value.Counter(value + 1));
        } else {
          transaction.putCounter(key, step);
          model.put(key, new Value.Counter(step));
        }
      }
      byte[] start = {(byte) random.nextInt(8)};
      byte[] end = {(byte) random.nextInt(8, 26)};
      boolean isReverse = random.nextBoolean();
      int limit = random.nextInt(1, 6);
      List<Map.Entry<Key, Value>> rows = new ArrayList<>();
      Optional<ScanQuery> query =
          Optional.of(
              ScanQuery.of(partition)
                  .withStart(start)
                  .withEnd(end)
                  .withLimit(limit)
                  .withReverse(isReverse));
      while (query.isPresent()) {
        ScanPage page = transaction.scan(query.orElseThrow());
        assertThat(page.rows()).hasSizeLessThanOrEqualTo(limit);
        page.rows()
            .forEach(
                row -> rows.add(Map.entry(row.key(), Objects.requireNonNull(row.typedValue()))));
        query = page.continuation();
      }
      assertThat(isReverse ? rows.reversed() : rows)
          .containsExactlyElementsOf(
              model.subMap(partition.withSort(start), partition.withSort(end)).entrySet());
      assertThat(transaction.commit()).isInstanceOf(CommitResult.Committed.class);
    }
  }

  @Test
  void aSnapshotIgnoresLaterWritesAndHasNoKeyLimit() {
    List<Key> keys =
        IntStream.range(0, 12_000).mapToObj(index -> Key.of("snapshot", "" + index)).toList();
    commitWrites(transaction -> transaction.putCounter(keys.getLast(), 1));
    SnapshotTransaction snapshot = database.beginSnapshotTransaction();
    assertThat(snapshot.getCounter(keys.getFirst())).isEmpty();
    commitWrites(
        transaction -> keys.subList(11_990, 12_000).forEach(key -> transaction.putCounter(key, 2)));
    assertThat(snapshot.getAllCounters(keys))
        .filteredOn(OptionalLong::isPresent)
        .containsExactly(OptionalLong.of(1));
    assertThat(snapshot.scan(ScanQuery.of(Key.of("snapshot"))).rows()).hasSize(1);
  }

  @Test
  void duplicateRequestsForTheLastUnitAllGetTheFirstResult() {
    Key counter = Key.of("last unit");
    commitWrites(transaction -> transaction.putCounter(counter, 1));
    TransactionOptions options =
        TransactionOptions.DEFAULT.withIdempotencyKey("booking", "order 1", VALUE);
    List<TransactionResult<String>> results = Collections.synchronizedList(new ArrayList<>());
    runClients(
        10,
        (index, session) ->
            results.add(
                session.runTransactionForResult(
                    options,
                    ResultCodec.STRING,
                    transaction -> takeUnit(transaction, counter) + index)));
    assertThat(results).filteredOn(result -> !result.isReplayed()).hasSize(1);
    assertThat(results).map(TransactionResult::value).containsOnly(results.getFirst().value());
    assertThat(results)
        .map(TransactionResult::commitVersion)
        .containsOnly(results.getFirst().commitVersion());
    assertThatThrownBy(
            () ->
                database.runTransaction(
                    options.withIdempotencyKey("booking", "order 1", new byte[0]),
                    ResultCodec.STRING,
                    transaction -> ""))
        .isInstanceOf(IdempotencyMismatchException.class);
  }

  @Test
  void storesTheResultOfABodyWithoutWritesInAReservedRow() {
    TransactionOptions options =
        TransactionOptions.DEFAULT.withIdempotencyKey("booking", "order 2", VALUE);
    database.runTransaction(options, ResultCodec.STRING, transaction -> "first");
    assertThat(database.runTransaction(options, ResultCodec.STRING, transaction -> "second"))
        .isEqualTo("first");
    assertThatThrownBy(() -> database.runTransaction(options, transaction -> ""))
        .hasMessageContaining("ResultCodec");
    assertThatThrownBy(
            () ->
                database
                    .beginTransaction()
                    .delete(Key.of("order 2").withNamespace(Key.IDEMPOTENCY_NAMESPACE)))
        .hasMessageContaining("reserved");
  }

  private static long incrementKey(Transaction transaction, Key key) {
    long value = transaction.getCounter(key).orElse(0) + 1;
    transaction.putCounter(key, value);
    return value;
  }

  private static String takeUnit(Transaction transaction, Key counter) {
    transaction.add(counter, -1, 0, Long.MAX_VALUE);
    return "taken";
  }

  private void commitWrites(Consumer<Transaction> writes) {
    database.runTransaction(
        transaction -> {
          writes.accept(transaction);
          return "";
        });
  }

  /** Runs each client on its own thread and session, and rethrows a failure. */
  private static void runClients(int clientCount, BiConsumer<Integer, Database> client) {
    List<Database> sessions =
        IntStream.range(0, clientCount).mapToObj(_ -> CLUSTER.connect()).toList();
    try {
      CompletableFuture.allOf(
              IntStream.range(0, clientCount)
                  .mapToObj(
                      index ->
                          CompletableFuture.runAsync(
                              () -> client.accept(index, sessions.get(index)),
                              Thread.ofPlatform()::start))
                  .toArray(CompletableFuture[]::new))
          .join();
    } finally {
      sessions.forEach(Database::close);
    }
  }
}
