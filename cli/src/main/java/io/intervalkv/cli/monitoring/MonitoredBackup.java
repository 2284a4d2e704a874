package io.intervalkv.cli.monitoring;

import io.intervalkv.backup.ContinuousBackup;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import org.jspecify.annotations.Nullable;

/** Reports the progress of a continuous backup. */
public record MonitoredBackup(ContinuousBackup backup) implements MonitoredService {
  @Override
  public @Nullable String findHealthError() {
    // The process exits after each failure that a restart could repair.
    return null;
  }

  @Override
  public @Nullable String findReadinessError() {
    return backup.isRestorable() ? null : "the snapshot of the backup is incomplete";
  }

  @Override
  public MetricSnapshots collectMetrics(boolean canNameKeys) {
    MetricList metrics = new MetricList();
    metrics.addGauge(
        "backup_restorable",
        "1 if the snapshot of the continuous backup is complete.",
        backup.isRestorable() ? 1 : 0);
    backup
        .findLag()
        .ifPresent(
            lag ->
                metrics.addGauge(
                    "backup_lag_seconds",
                    "The age of the latest time through which the backup has all changes.",
                    lag.toMillis() / 1e3));
    return metrics.createSnapshots();
  }
}
