package io.intervalkv.cli.monitoring;

import io.intervalkv.protocol.access.AccessList;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import org.jspecify.annotations.Nullable;

/** The state that a {@link MonitoringServer} reports. Thread-safe. */
public interface MonitoredService {
  /** Returns null if the process is healthy. */
  @Nullable String findHealthError();

  /** Returns null if the process is ready. */
  @Nullable String findReadinessError();

  /** Returns the latest grants and revocations that the process knows. */
  default AccessList getAccessList() {
    return AccessList.EMPTY;
  }

  /** Puts user data into labels only if {@code canNameKeys}. */
  MetricSnapshots collectMetrics(boolean canNameKeys);
}
