package io.intervalkv.peers.foundationdb;

import com.apple.foundationdb.Database;
import com.apple.foundationdb.FDB;
import com.apple.foundationdb.KeyValue;
import com.apple.foundationdb.ReadTransaction;
import com.apple.foundationdb.StreamingMode;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.intervalkv.bench.workload.IndexRange;
import io.intervalkv.localcluster.LocalClusterException;
import io.intervalkv.localcluster.Polling;
import io.intervalkv.peers.store.PeerClient;
import io.intervalkv.peers.store.PeerRequest;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Uses the Java binding, with one network thread in each process. */
public final class FoundationDbClient implements PeerClient {
  private static final int API_VERSION = 730;
  private static final byte[] STATUS_KEY =
      "\u00ff\u00ff/status/json".getBytes(StandardCharsets.ISO_8859_1);
  private static final Duration BULK_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration DISTRIBUTION_TIMEOUT = Duration.ofMinutes(10);

  /** The distributor reacts to a load with a delay, and reports its queue every few seconds. */
  private static final Duration IDLE_DISTRIBUTION_DURATION = Duration.ofSeconds(8);

  private final Database database;
  private final FoundationDbKeys keys;
  private final ConcurrencyLimiter limiter;
  private long lastDataMovementNanos;

  public FoundationDbClient(Map<String, String> properties, int resourceCount) {
    System.setProperty("FDB_LIBRARY_PATH_FDB_C", Objects.requireNonNull(properties.get("library")));
    // Callbacks do not block, so they run on the network thread instead of waking another.
    database =
        FDB.selectAPIVersion(API_VERSION).open(properties.get("cluster_file"), Runnable::run);
    database.options().setTransactionTimeout(BULK_TIMEOUT.toMillis());
    limiter =
        new ConcurrencyLimiter(
            Integer.parseInt(Objects.requireNonNull(properties.get("transactions"))));
    keys = new FoundationDbKeys(resourceCount);
  }

  @Override
  public void writeResources(int firstIndex, List<byte[]> values) {
    database.run(
        transaction -> {
          for (int offset = 0; offset < values.size(); offset++) {
            transaction.set(
                FoundationDbKeys.createResourceKey(firstIndex + offset), values.get(offset));
          }
          return true;
        });
  }

  @Override
  public void completeLoad() {
    lastDataMovementNanos = System.nanoTime();
    if (!Polling.waitUntil(this::isDistributionIdle, DISTRIBUTION_TIMEOUT)) {
      throw new LocalClusterException(
          "FoundationDB still moves data %d s after the load"
              .formatted(DISTRIBUTION_TIMEOUT.toSeconds()));
    }
  }

  private boolean isDistributionIdle() {
    byte[] status = database.read(transaction -> transaction.get(STATUS_KEY).join());
    JsonObject movement =
        JsonParser.parseString(new String(status, StandardCharsets.UTF_8)).getAsJsonObject();
    for (String name : List.of("cluster", "data", "moving_data")) {
      movement = movement == null ? null : movement.getAsJsonObject(name);
    }
    if (movement == null
        || movement.get("in_flight_bytes").getAsLong() > 0
        || movement.get("in_queue_bytes").getAsLong() > 0) {
      lastDataMovementNanos = System.nanoTime();
    }
    return System.nanoTime() - lastDataMovementNanos > IDLE_DISTRIBUTION_DURATION.toNanos();
  }

  @Override
  public Map<Long, byte[]> readResources(IndexRange range) {
    List<KeyValue> rows =
        database.read(
            transaction ->
                transaction
                    .getRange(
                        FoundationDbKeys.createResourceKey(range.start()),
                        FoundationDbKeys.createResourceKey(range.end()),
                        ReadTransaction.ROW_LIMIT_UNLIMITED,
                        false,
                        StreamingMode.WANT_ALL)
                    .asList()
                    .join());
    Map<Long, byte[]> values = new HashMap<>();
    for (KeyValue row : rows) {
      if (FoundationDbKeys.isResourceKey(row.getKey())) {
        values.put((long) FoundationDbKeys.getResourceIndex(row.getKey()), row.getValue());
      }
    }
    return values;
  }

  @Override
  public Map<Long, byte[]> readShipments(long[] shipmentKeys) {
    return database.read(
        transaction -> {
          List<CompletableFuture<byte[]>> reads =
              LongStream.of(shipmentKeys)
                  .mapToObj(shipmentKey -> transaction.get(keys.createShipmentKey(shipmentKey)))
                  .toList();
          Map<Long, byte[]> values = new HashMap<>();
          for (int index = 0; index < shipmentKeys.length; index++) {
            byte[] value = reads.get(index).join();
            if (value != null) {
              values.put(shipmentKeys[index], value);
            }
          }
          return values;
        });
  }

  @Override
  public void prepareRequests() {
    database.read(transaction -> transaction.getReadVersion().join());
    database.options().setTransactionTimeout(PeerRequest.TIMEOUT.toMillis());
  }

  @Override
  public void startRequest(PeerRequest request) {
    limiter.submitTask(
        () ->
            new FoundationDbExecution(
                    request,
                    keys.createShipmentKey(request.getShipmentKey()),
                    database.createTransaction(),
                    limiter)
                .startAttempt());
  }

  @Override
  public void close() {
    database.close();
  }
}
