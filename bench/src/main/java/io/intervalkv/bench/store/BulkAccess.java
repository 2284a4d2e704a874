package io.intervalkv.bench.store;

import io.intervalkv.bench.verification.StoreReader;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.bench.workload.ReservationRecords;
import io.intervalkv.bench.workload.ShipmentId;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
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

/** Loads and reads all of a run's records, in concurrent batches of one shard each. */
public final class BulkAccess implements StoreReader {
  private static final int BATCH_KEY_COUNT = 500;
  private static final int MAX_PENDING_COUNT =
      Math.min(2 * Runtime.getRuntime().availableProcessors(), 48);
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(60));

  private record Batch(List<Key> keys, int[] indexes) {}

  private final Database database;
  private final long runId;
  private final boolean hasCounters;
  private final ReservationKeys keys;
  private final PendingCalls pendingCalls = new PendingCalls(MAX_PENDING_COUNT);

  public BulkAccess(Database database, ReservationParameters parameters) {
    this.database = database;
    this.runId = parameters.runId();
    this.hasCounters = parameters.hasCounters();
    this.keys = new ReservationKeys(parameters, database.getClusterMap());
  }

  /** Writes every resource with its full capacity, and returns the highest commit version. */
  public long loadResources(int resourceCount, int capacity) {
    AtomicLong maxVersion = new AtomicLong();
    processBatches(
        resourceCount,
        keys::createResourceKey,
        batch ->
            writeResources(batch, capacity)
                .thenAccept(version -> maxVersion.accumulateAndGet(version, Math::max)));
    return hasCounters
        ? maxVersion.get()
        : Math.max(maxVersion.get(), writeLoadMarker(resourceCount));
  }

  /**
   * Returns a version above those of earlier runs, or empty if they have loaded fewer than {@code
   * resourceCount} resources.
   */
  public OptionalLong reuseResources(int resourceCount) {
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
  public void readResources(int resourceCount, ValueConsumer consumer) {
    processBatches(resourceCount, keys::createResourceKey, batch -> readBatch(batch, consumer));
  }

  @Override
  public void readShipments(int clientIndex, int shipmentCount, ValueConsumer consumer) {
    processBatches(
        shipmentCount,
        sequence -> keys.createShipmentKey(new ShipmentId(clientIndex, sequence)),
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
    return database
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
    return database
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

  private void processBatches(
      int keyCount, IntFunction<Key> keyFactory, Function<Batch, CompletableFuture<?>> operation) {
    Map<Integer, Batch> batchesByShard = new HashMap<>();
    for (int index = 0; index < keyCount; index++) {
      Key key = keyFactory.apply(index);
      int shard = keys.findShard(key);
      Batch batch =
          batchesByShard.computeIfAbsent(
              shard, _ -> new Batch(new ArrayList<>(), new int[BATCH_KEY_COUNT]));
      batch.indexes()[batch.keys().size()] = index;
      batch.keys().add(key);
      if (batch.keys().size() == BATCH_KEY_COUNT) {
        batchesByShard.remove(shard);
        pendingCalls.addCall(operation.apply(batch));
      }
    }
    batchesByShard.values().forEach(batch -> pendingCalls.addCall(operation.apply(batch)));
    pendingCalls.waitForAll();
  }
}
