package io.intervalkv.bench.store;

import io.intervalkv.bench.workload.ReservationParameters;
import java.util.Optional;
import java.util.ServiceLoader;

/** The service that connects the benchmark to other databases. The module {@code peers} has one. */
public interface PeerDriver {
  /** Returns empty for a connect string of IntervalKV. */
  static Optional<PeerDriver> findDriver(String connectString) {
    return ServiceLoader.load(PeerDriver.class).stream()
        .map(ServiceLoader.Provider::get)
        .filter(driver -> driver.acceptsConnectString(connectString))
        .findFirst();
  }

  boolean acceptsConnectString(String connectString);

  ReservationStore connect(String connectString, ReservationParameters parameters);
}
