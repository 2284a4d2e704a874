package io.intervalkv.bench.store;

import io.intervalkv.bench.verification.ResourcePartition;
import io.intervalkv.bench.verification.StoreReader;
import io.intervalkv.bench.workload.IndexRange;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.bench.workload.ReservationRecords;
import io.intervalkv.bench.workload.ShipmentId;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Loads and reads a run's records in concurrent batches of one shard each. A session has one
 * thread, so several share the work.
 */
final class BulkAccess implements StoreReader {
  private static final int BATCH_KEY_COUNT = 500;
  private static final int MAX_SESSION_COUNT =
      Math.min(Runtime.getRuntime().availableProcessors() / 2, 4);
  private static final int KEYS_PER_SESSION = 50_000;

  private static final int MAX_PENDING_COUNT =
      Math.min(4 * Runtime.getRuntime().availableProcessors(), 32);
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(60));

  private record Batch(Database session, List<Key> keys, int[] indexes) {}

  private final List<Database> sessions = new ArrayList<>();
  private final Database database;
  private final ReservationParameters parameters;
  private final long runId;
  private final boolean hasCounters;
  private final ReservationKeys keys;
  private final PendingCalls pendingCalls = new PendingCalls(MAX_PENDING_COUNT);
  private final String connectString;

  /** Opens further sessions when a call needs them. The caller closes {@code database}. */
  BulkAccess(String connectString, Database database, ReservationParameters parameters) {
    this.connectString = connectString;
    this.database = database;
    this.parameters = parameters;
    this.runId = parameters.runId();
    this.hasCounters = parameters.hasCounters();
    this.keys = new ReservationKeys(parameters, database.getClusterMap());
    sessions.add(database);
  }

  /** See {@link ReservationStore#loadResources}. */
  long loadResources(IndexRange range) {
    AtomicLong maxVersion = new AtomicLong();
    processBatches(
        range,
        keys::createResourceKey,
        batch ->
            writeResources(batch, parameters.capacity())
                .thenAccept(version -> maxVersion.accumulateAndGet(version, Math::max)));
    return maxVersion.get();
  }

  long completeLoad() {
    return hasCounters ? 0 : writeLoadMarker(parameters.resourceCount());
  }

  void close() {
    sessions.stream().skip(1).forEach(Database::close);
  }

  /** See {@link ReservationStore#reuseResources}. */
  OptionalLong reuseResources(int resourceCount) {
    int loadedCount =
        database
            .runTransaction(OPTIONS, transaction -> transaction.get(keys.createLoadMarkerKey()))
            .map(value -> ByteBuffer.wrap(value).getInt())
            .orElse(0);
    return loadedCount < resourceCount
        ? OptionalLong.empty()
        : OptionalLong.of(writeLoadMarker(loadedCount));
  }

  private long writeLoadMarker(int resourceCount) {
    byte[] value = ByteBuffer.allocate(Integer.BYTES).putInt(resourceCount).array();
    return database
        .runTransactionForResult(
            OPTIONS,
            transaction -> {
              transaction.put(keys.createLoadMarkerKey(), value);
              return true;
            })
        .commitVersion()
        .orElseThrow();
  }

  @Override
  public ResourcePartition partitionResources(int resourceCount, int partCount) {
    return new ResourcePartition() {
      @Override
      public int findPart(int resourceIndex) {
        return keys.findResourceShard(resourceIndex) % partCount;
      }

      @Override
      public void readPart(int partIndex, ValueConsumer consumer) {
        openSessions(resourceCount / partCount);
        ShardEnumeration.readRows(
            sessions,
            ReservationKeys.NAMESPACE,
            cursor -> keys.findShard((int) cursor.hashRange().start()) % partCount == partIndex,
            pendingCalls,
            rows -> acceptResources(rows, resourceCount, consumer));
      }
    };
  }

  private synchronized void acceptResources(
      List<VersionedValue> rows, int resourceCount, ValueConsumer consumer) {
    for (VersionedValue row : rows) {
      int index = keys.findResourceIndex(row.key());
      // An earlier run may have loaded more resources.
      if (index >= 0 && index < resourceCount) {
        consumer.accept(index, convertValue(index, row));
      }
    }
  }

  @Override
  public void readShipments(
      int idCount, IntFunction<ShipmentId> idFactory, ValueConsumer consumer) {
    processBatches(
        new IndexRange(0, idCount),
        index -> keys.createShipmentKey(idFactory.apply(index)),
        batch -> readBatch(batch, consumer));
  }

  @Override
  public long[] queryCommitVersions(List<String> transactionIds) {
    long[] commitVersions = new long[transactionIds.size()];
    for (int index = 0; index < commitVersions.length; index++) {
      int resultIndex = index;
      pendingCalls.addCall(
          database
              .getOutcomeAsync(TransactionId.parse(transactionIds.get(index)))
              .thenAccept(
                  outcome ->
                      commitVersions[resultIndex] =
                          outcome instanceof CommitResult.Committed committed
                              ? committed.version()
                              : 0));
    }
    pendingCalls.waitForAll();
    return commitVersions;
  }

  private CompletableFuture<Long> writeResources(Batch batch, int capacity) {
    return batch
        .session()
        .runTransactionForResultAsync(
            OPTIONS,
            transaction -> {
              for (int position = 0; position < batch.keys().size(); position++) {
                Key key = batch.keys().get(position);
                if (hasCounters) {
                  transaction.putCounter(key, capacity);
                } else {
                  transaction.put(
                      key,
                      ReservationRecords.encodeResource(
                          runId, batch.indexes()[position], capacity));
                }
              }
              return CompletableFuture.completedFuture(true);
            })
        .thenApply(result -> result.commitVersion().orElseThrow());
  }

  private CompletableFuture<?> readBatch(Batch batch, ValueConsumer consumer) {
    return batch
        .session()
        .runTransactionAsync(OPTIONS, transaction -> transaction.getAllVersionedAsync(batch.keys()))
        .thenAccept(
            values -> {
              // The callback of a future that is complete already runs on the calling thread.
              synchronized (this) {
                for (int position = 0; position < values.size(); position++) {
                  int index = batch.indexes()[position];
                  consumer.accept(index, convertValue(index, values.get(position)));
                }
              }
            });
  }

  /** Presents a counter to the verifier as the resource record with that capacity. */
  private byte @Nullable [] convertValue(int index, VersionedValue value) {
    return hasCounters && value.typedValue() instanceof Value.Counter counter
        ? ReservationRecords.encodeResource(
            runId, index, Math.clamp(counter.value(), Integer.MIN_VALUE, Integer.MAX_VALUE))
        : value.value().orElse(null);
  }

  private void openSessions(int keyCount) {
    while (sessions.size() < Math.min(MAX_SESSION_COUNT, keyCount / KEYS_PER_SESSION)) {
      sessions.add(Database.connect(connectString));
    }
  }

  private void processBatches(
      IndexRange range,
      IntFunction<Key> keyFactory,
      Function<Batch, CompletableFuture<?>> operation) {
    openSessions(range.getSize());
    Map<Integer, Batch> batchesByShard = new HashMap<>();
    for (int index = range.start(); index < range.end(); index++) {
      Key key = keyFactory.apply(index);
      int shard = keys.findShard(key.getHashPosition());
      Batch batch =
          batchesByShard.computeIfAbsent(
              shard,
              _ ->
                  new Batch(
                      sessions.get(shard % sessions.size()),
                      new ArrayList<>(),
                      new int[BATCH_KEY_COUNT]));
      batch.indexes()[batch.keys().size()] = index;
      batch.keys().add(key);
      if (batch.keys().size() == BATCH_KEY_COUNT) {
        batchesByShard.remove(shard);
        pendingCalls.addCall(runBatch(batch, operation));
      }
    }
    batchesByShard.values().forEach(batch -> pendingCalls.addCall(runBatch(batch, operation)));
    pendingCalls.waitForAll();
  }

  /** Repeats a batch that the session has refused because a node is overloaded. */
  private static CompletableFuture<?> runBatch(
      Batch batch, Function<Batch, CompletableFuture<?>> operation) {
    return BulkRetries.runCall(
        () -> operation.apply(batch).thenApply(_ -> true),
        DatabaseOverloadedException.class::isInstance);
  }
}
