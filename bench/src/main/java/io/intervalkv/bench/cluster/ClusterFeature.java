package io.intervalkv.bench.cluster;

/** An optional property of a temporary cluster, which some faults require. */
public enum ClusterFeature {
  /** The last node runs with {@code --avoid-leadership}, so it only follows. */
  FOLLOWER_NODE,
  /** All connections pass a proxy in this JVM. See {@link InstrumentedCluster#getNetwork}. */
  NETWORK_FAULTS,
  /** The nodes run with {@link SlowDiskAgent}. See {@link InstrumentedCluster#setSyncDelay}. */
  DISK_FAULTS,
  /** The wall clocks of the nodes differ. See {@link ClockSkewAgent}. */
  CLOCK_SKEW
}
