package io.intervalkv.server.node;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.server.formation.ClusterSettings;
import io.intervalkv.server.formation.ClusterSource;

/**
 * The configuration of one node.
 *
 * @param advertisedAddress where clients and other nodes reach it; one of the initial nodes, unless
 *     it joins
 * @param zone its failure zone; the replicas of a shard are in distinct zones where possible
 * @param loopCount the count of event loops, or {@link #AUTOMATIC_LOOP_COUNT}
 * @param memoryBudgetBytes for caches: the leaders' rows, on the heap, and the storage engine,
 *     outside it
 * @param rowCacheBytes the share of the budget for the leaders' rows
 * @param avoidsLeadership see {@link NodeInfo#avoidsLeadership}
 * @param clusterId the only cluster that the node may belong to, or 0 if the addresses in {@code
 *     cluster} alone name it
 */
public record NodeConfig(
    NodeAddress advertisedAddress,
    String zone,
    ClusterSource cluster,
    int loopCount,
    long memoryBudgetBytes,
    long rowCacheBytes,
    NodeTuning tuning,
    boolean avoidsLeadership,
    long clusterId) {
  /** Selects the data directory's loop count, or for a new directory one that fits the cores. */
  public static final int AUTOMATIC_LOOP_COUNT = 0;

  public static final long MIN_MEMORY_BUDGET_BYTES = 32L << 20;

  public NodeConfig {
    if (cluster instanceof ClusterSettings settings
        && settings.findNodeId(advertisedAddress) == 0) {
      throw new IllegalArgumentException(
          "the advertised address %s is not one of the initial nodes %s; a later node needs --join"
              .formatted(advertisedAddress, settings.initialNodes()));
    }
    if (cluster instanceof ClusterSource.Join join
        && join.contacts().stream().allMatch(advertisedAddress::equals)) {
      throw new IllegalArgumentException(
          "--join needs the address of a node other than " + advertisedAddress);
    }
    if (zone.isEmpty() || zone.length() > 255 || zone.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException("the zone must have 1 to 255 printable characters");
    }
    if (loopCount < 0 || loopCount > Endpoints.MAX_LOOP_COUNT) {
      throw new IllegalArgumentException(
          "loop count " + loopCount + " is outside 1 to " + Endpoints.MAX_LOOP_COUNT);
    }
    if (memoryBudgetBytes < MIN_MEMORY_BUDGET_BYTES) {
      throw new IllegalArgumentException(
          "memory budget of " + memoryBudgetBytes + " bytes is below " + MIN_MEMORY_BUDGET_BYTES);
    }
    if (rowCacheBytes < 0 || rowCacheBytes > memoryBudgetBytes) {
      throw new IllegalArgumentException(
          "rowCacheBytes=" + rowCacheBytes + " is outside 0 to the memory budget");
    }
  }

  /** Gives half of the memory budget to the leaders' rows. */
  public NodeConfig(
      NodeAddress advertisedAddress,
      String zone,
      ClusterSource cluster,
      int loopCount,
      long memoryBudgetBytes,
      NodeTuning tuning) {
    this(
        advertisedAddress,
        zone,
        cluster,
        loopCount,
        memoryBudgetBytes,
        memoryBudgetBytes / 2,
        tuning,
        /* avoidsLeadership= */ false,
        /* clusterId= */ 0);
  }

  public NodeConfig withLoopCount(int newLoopCount) {
    return new NodeConfig(
        advertisedAddress,
        zone,
        cluster,
        newLoopCount,
        memoryBudgetBytes,
        rowCacheBytes,
        tuning,
        avoidsLeadership,
        clusterId);
  }

  public NodeConfig withAvoidsLeadership(boolean newValue) {
    return new NodeConfig(
        advertisedAddress,
        zone,
        cluster,
        loopCount,
        memoryBudgetBytes,
        rowCacheBytes,
        tuning,
        newValue,
        clusterId);
  }

  public NodeConfig withClusterId(long newClusterId) {
    return new NodeConfig(
        advertisedAddress,
        zone,
        cluster,
        loopCount,
        memoryBudgetBytes,
        rowCacheBytes,
        tuning,
        avoidsLeadership,
        newClusterId);
  }

  /** Returns the entry of this node in a cluster map, if it runs {@code actualLoopCount} loops. */
  public NodeInfo describeNode(int actualLoopCount) {
    return new NodeInfo(
            cluster.findNodeId(advertisedAddress),
            advertisedAddress,
            zone,
            actualLoopCount,
            avoidsLeadership)
        .withRelease(Build.RELEASE);
  }

  public long getEngineCacheBytes() {
    return memoryBudgetBytes - rowCacheBytes;
  }

  /** Sizes the caches and the buffers for {@code limit} and {@code actualLoopCount} loops. */
  public NodeConfig withMemoryLimit(MemoryLimit limit, int actualLoopCount) {

    return new NodeConfig(
        advertisedAddress,
        zone,
        cluster,
        loopCount,
        limit.getRowCacheBytes() + limit.getEngineBytes(),
        limit.getRowCacheBytes(),
        limit.limitBuffers(tuning, actualLoopCount),
        avoidsLeadership,
        clusterId);
  }
}
