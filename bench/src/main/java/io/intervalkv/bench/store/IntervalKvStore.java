package io.intervalkv.bench.store;

import io.intervalkv.bench.measurement.ClusterMonitor;
import io.intervalkv.bench.measurement.StoreMonitor;
import io.intervalkv.bench.verification.StoreReader;
import io.intervalkv.bench.workload.IndexRange;
import io.intervalkv.bench.workload.RequestExecutor;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.client.Database;
import io.intervalkv.protocol.cluster.NodeAddress;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** The IntervalKV sessions of one process as the store of the reservation workload. */
public final class IntervalKvStore implements ReservationStore {
  private final String connectString;
  private final ReservationParameters parameters;
  private final List<Database> sessions;
  private final List<GatewayConnection> gatewayConnections;
  private final SessionSettings settings;
  private final ReservationKeys keys;
  private final BulkAccess bulkAccess;

  IntervalKvStore(
      String connectString, ReservationParameters parameters, SessionSettings settings) {
    this.connectString = connectString;
    this.parameters = parameters;
    this.settings = settings;
    NodeAddress gateway = settings.gateway();
    sessions =
        Stream.generate(() -> Database.connect(connectString))
            .limit(gateway == null ? settings.count() : 1)
            .toList();
    gatewayConnections =
        gateway == null
            ? List.of()
            : Stream.generate(() -> new GatewayConnection(gateway))
                .limit(settings.count())
                .toList();
    Database database = sessions.getFirst();
    keys = new ReservationKeys(parameters, database.getClusterMap());
    bulkAccess = new BulkAccess(connectString, database, parameters);
  }

  @Override
  public ReservationKeys getLayout() {
    return keys;
  }

  @Override
  public long loadResources(IndexRange range) {
    return bulkAccess.loadResources(range);
  }

  @Override
  public long completeLoad() {
    return bulkAccess.completeLoad();
  }

  @Override
  public OptionalLong reuseResources(int resourceCount) {
    return bulkAccess.reuseResources(resourceCount);
  }

  @Override
  public RequestExecutor createExecutor(ReservationClient.LogOptions logOptions) {
    ReservationClient client =
        new ReservationClient(
            sessions, parameters, keys, logOptions, settings.hasIdempotencyKeys());
    if (!gatewayConnections.isEmpty()) {
      return client.createGatewayExecutor(gatewayConnections);
    }
    return settings.isBlocking() ? client::executeBlockingRequest : client;
  }

  @Override
  public StoreReader getReader() {
    return bulkAccess;
  }

  @Override
  public long getPacketCount() {
    return sessions.stream().mapToLong(session -> session.getNetworkCounters().packetsSent()).sum();
  }

  @Override
  public StoreMonitor openMonitor() {
    return new ClusterMonitor(connectString);
  }

  @Override
  public void close() {
    bulkAccess.close();
    sessions.forEach(Database::close);
    gatewayConnections.forEach(GatewayConnection::close);
  }
}
