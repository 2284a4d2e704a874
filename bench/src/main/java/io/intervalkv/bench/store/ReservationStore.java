package io.intervalkv.bench.store;

import io.intervalkv.bench.measurement.StoreMonitor;
import io.intervalkv.bench.verification.StoreReader;
import io.intervalkv.bench.workload.IndexRange;
import io.intervalkv.bench.workload.RequestExecutor;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.bench.workload.ShardLayout;
import java.util.OptionalLong;

/**
 * One process's connection to the store that runs the reservation workload: IntervalKV, or a peer
 * whose {@link PeerDriver} is on the class path.
 */
public interface ReservationStore extends AutoCloseable {
  /** A peer ignores {@code sessions}. */
  static ReservationStore connect(
      String connectString, ReservationParameters parameters, SessionSettings sessions) {
    return PeerDriver.findDriver(connectString)
        .map(driver -> driver.connect(connectString, parameters))
        .orElseGet(() -> new IntervalKvStore(connectString, parameters, sessions));
  }

  ShardLayout getLayout();

  /**
   * Writes the resources of {@code range} with their full capacity, and returns the highest commit
   * version. May be called for several ranges.
   */
  long loadResources(IndexRange range);

  /** Is called once, after all ranges were loaded. Returns the version of what it writes, or 0. */
  default long completeLoad() {
    return 0;
  }

  /**
   * Returns a version above those of earlier runs, or empty if they have loaded fewer than {@code
   * resourceCount} resources.
   */
  OptionalLong reuseResources(int resourceCount);

  /** Returns an executor that is ready for requests, and works until this store is closed. */
  RequestExecutor createExecutor(ReservationClient.LogOptions logOptions);

  StoreReader getReader();

  /** Returns the socket writes of this connection, or 0 if the store does not count them. */
  long getPacketCount();

  /** The caller closes the monitor. */
  StoreMonitor openMonitor();

  @Override
  void close();
}
