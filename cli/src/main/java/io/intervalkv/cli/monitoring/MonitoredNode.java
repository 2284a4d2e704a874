package io.intervalkv.cli.monitoring;

import io.intervalkv.protocol.access.AccessList;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import org.jspecify.annotations.Nullable;

/** Reports the state of a node, off its event loops. */
record MonitoredNode(NodeProbe probe, NodeCollector collector) implements MonitoredService {
  @Override
  public @Nullable String findHealthError() {
    return probe.probeNode().error();
  }

  @Override
  public @Nullable String findReadinessError() {
    return probe.probeNode().findReadinessError();
  }

  @Override
  public AccessList getAccessList() {
    return probe.getAccessList();
  }

  @Override
  public MetricSnapshots collectMetrics(boolean canNameKeys) {
    return collector.collectMetrics(canNameKeys);
  }
}
