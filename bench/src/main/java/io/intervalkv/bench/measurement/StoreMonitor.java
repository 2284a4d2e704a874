package io.intervalkv.bench.measurement;

/** Measures the servers of a run. {@link ClusterMonitor} does it for IntervalKV. */
public interface StoreMonitor extends AutoCloseable {
  int getNodeCount();

  /** Samples the counters from the start to the end of the measured period. */
  void measureServers(Timeline timeline) throws InterruptedException;

  ServerMeasurements getMeasurements();

  @Override
  void close();
}
