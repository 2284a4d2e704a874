package io.intervalkv.peers.store;

import io.intervalkv.bench.measurement.StoreMonitor;
import io.intervalkv.bench.store.ReservationClient;
import io.intervalkv.bench.store.ReservationStore;
import io.intervalkv.bench.verification.ResourcePartition;
import io.intervalkv.bench.verification.StoreReader;
import io.intervalkv.bench.workload.IndexRange;
import io.intervalkv.bench.workload.RequestExecutor;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.bench.workload.ReservationRecords;
import io.intervalkv.bench.workload.ShardLayout;
import io.intervalkv.bench.workload.ShipmentId;
import io.intervalkv.peers.cluster.ProcessMonitor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Presents a {@link PeerClient} to the benchmark. A peer counts as one shard, so the generator does
 * not spread a transaction's keys on purpose.
 */
public final class PeerStore implements ReservationStore, StoreReader, ShardLayout {
  /** Without the history check, the verifier only tests that a commit version is positive. */
  static final long COMMIT_VERSION = 1;

  private static final int BATCH_KEY_COUNT = 2000;
  private static final String RELEASE_PREFIX = "release:";
  private static final String BOOKING_PREFIX = "booking:";

  private final PeerClient client;
  private final ReservationParameters parameters;
  private final Path directory;
  private final List<Long> pids;

  public PeerStore(
      PeerClient client, ReservationParameters parameters, Path directory, List<Long> pids) {
    this.client = client;
    this.parameters = parameters;
    this.directory = directory;
    this.pids = pids;
  }

  static long computeShipmentKey(ReservationParameters parameters, ShipmentId shipmentId) {
    // The multiplier is odd, so the keys of one run are distinct. Sequential keys would share index
    // pages, which are the unit of PostgreSQL's predicate locks.
    return (parameters.runId() + ((long) shipmentId.clientIndex() << 32 | shipmentId.sequence()))
        * 0x9E3779B97F4A7C15L;
  }

  static String formatTransactionId(long shipmentKey, boolean isRelease) {
    return (isRelease ? RELEASE_PREFIX : BOOKING_PREFIX) + shipmentKey;
  }

  @Override
  public long loadResources(IndexRange range) {
    for (IndexRange batch : splitRange(range)) {
      client.writeResources(
          batch.start(),
          IntStream.range(batch.start(), batch.end())
              .mapToObj(
                  index ->
                      ReservationRecords.encodeResource(
                          parameters.runId(), index, parameters.capacity()))
              .toList());
    }
    return COMMIT_VERSION;
  }

  @Override
  public long completeLoad() {
    client.completeLoad();
    try {
      Files.writeString(getLoadMarkerFile(parameters.resourceCount()), "");
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return 0;
  }

  @Override
  public OptionalLong reuseResources(int resourceCount) {
    return Files.exists(getLoadMarkerFile(resourceCount))
        ? OptionalLong.of(COMMIT_VERSION)
        : OptionalLong.empty();
  }

  private Path getLoadMarkerFile(int resourceCount) {
    return directory.resolve("loaded-" + resourceCount);
  }

  @Override
  public RequestExecutor createExecutor(ReservationClient.LogOptions logOptions) {
    client.prepareRequests();
    return (request, observer) -> {
      PeerRequest peerRequest = new PeerRequest(request, parameters, observer, logOptions.log());
      client.startRequest(peerRequest);
      return peerRequest.getResult();
    };
  }

  @Override
  public ResourcePartition partitionResources(int resourceCount, int partCount) {
    return ResourcePartition.createRanges(resourceCount, partCount, this::readResources);
  }

  private void readResources(IndexRange range, ValueConsumer consumer) {
    for (IndexRange batch : splitRange(range)) {
      Map<Long, byte[]> values = client.readResources(batch);
      for (int index = batch.start(); index < batch.end(); index++) {
        consumer.accept(index, values.get((long) index));
      }
    }
  }

  @Override
  public void readShipments(
      int idCount, IntFunction<ShipmentId> idFactory, ValueConsumer consumer) {
    for (IndexRange batch : splitRange(new IndexRange(0, idCount))) {
      long[] shipmentKeys =
          IntStream.range(batch.start(), batch.end())
              .mapToLong(index -> computeShipmentKey(parameters, idFactory.apply(index)))
              .toArray();
      Map<Long, byte[]> values = client.readShipments(shipmentKeys);
      for (int offset = 0; offset < shipmentKeys.length; offset++) {
        consumer.accept(batch.start() + offset, values.get(shipmentKeys[offset]));
      }
    }
  }

  private static List<IndexRange> splitRange(IndexRange range) {
    return IntStream.iterate(
            range.start(), start -> start < range.end(), start -> start + BATCH_KEY_COUNT)
        .mapToObj(start -> new IndexRange(start, Math.min(start + BATCH_KEY_COUNT, range.end())))
        .toList();
  }

  /**
   * Takes each outcome from the presence of the shipment. The verifier still checks that the
   * capacities agree with it.
   */
  @Override
  public long[] queryCommitVersions(List<String> transactionIds) {
    long[] shipmentKeys =
        transactionIds.stream()
            .mapToLong(id -> Long.parseLong(id.substring(id.indexOf(':') + 1)))
            .toArray();
    Map<Long, byte[]> shipments = client.readShipments(shipmentKeys);
    return IntStream.range(0, shipmentKeys.length)
        .mapToLong(
            index ->
                shipments.containsKey(shipmentKeys[index])
                        == transactionIds.get(index).startsWith(BOOKING_PREFIX)
                    ? COMMIT_VERSION
                    : 0)
        .toArray();
  }

  @Override
  public ShardLayout getLayout() {
    return this;
  }

  @Override
  public StoreReader getReader() {
    return this;
  }

  @Override
  public long getPacketCount() {
    return 0;
  }

  @Override
  public StoreMonitor openMonitor() {
    return new ProcessMonitor(pids);
  }

  @Override
  public int getShardCount() {
    return 1;
  }

  @Override
  public int findResourceShard(int resourceIndex) {
    return 0;
  }

  @Override
  public int findShipmentShard(ShipmentId shipmentId) {
    return 0;
  }

  @Override
  public void close() {
    client.close();
  }
}
