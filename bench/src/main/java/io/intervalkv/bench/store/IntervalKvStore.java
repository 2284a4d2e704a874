package io.intervalkv.bench.store;

import io.intervalkv.bench.measurement.ClusterMonitor;
import io.intervalkv.bench.measurement.StoreMonitor;
import io.intervalkv.bench.verification.StoreReader;
import io.intervalkv.bench.workload.IndexRange;
import io.intervalkv.bench.workload.RequestExecutor;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.client.Database;
import java.util.OptionalLong;

/** One IntervalKV session as the store of the reservation workload. */
public final class IntervalKvStore implements ReservationStore {
  private final String connectString;
  private final ReservationParameters parameters;
  private final Database database;
  private final ReservationKeys keys;
  private final BulkAccess bulkAccess;

  IntervalKvStore(String connectString, ReservationParameters parameters) {
    this.connectString = connectString;
    this.parameters = parameters;
    database = Database.connect(connectString);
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
    return new ReservationClient(database, parameters, keys, logOptions);
  }

  @Override
  public StoreReader getReader() {
    return bulkAccess;
  }

  @Override
  public long getPacketCount() {
    return database.getNetworkCounters().packetsSent();
  }

  @Override
  public StoreMonitor openMonitor() {
    return new ClusterMonitor(connectString);
  }

  @Override
  public void close() {
    bulkAccess.close();
    database.close();
  }
}
