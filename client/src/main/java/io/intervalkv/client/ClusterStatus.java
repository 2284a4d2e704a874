package io.intervalkv.client;

import io.intervalkv.client.status.LoopDetails;
import io.intervalkv.client.status.NodeDetails;
import io.intervalkv.client.status.PinDetails;
import io.intervalkv.client.status.ReplicaDetails;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.CounterNames;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes reported at about one time.
 *
 * @param nodes one report for each node of {@code map}, in the same order
 * @param pins the snapshot pins that the leaders have reported, oldest first
 */
public record ClusterStatus(ClusterMap map, List<NodeReport> nodes, List<PinDetails> pins) {
  /** Has exactly one of {@code status} and {@code error}. */
  public record NodeReport(NodeInfo node, @Nullable NodeDetails status, @Nullable String error) {}

  /**
   * The health of one shard.
   *
   * @param leaderNodeId empty if no reachable replica serves as the leader
   * @param isServing whether the shard commits: its leader reports that, and a majority of its
   *     replicas has answered, and is neither recovering nor damaged
   * @param replicas those that the map lists, the preferred leader first
   * @param sizeBytes the estimated size of its largest replica
   */
  public record ShardHealth(
      int shardId,
      OptionalInt leaderNodeId,
      boolean isServing,
      List<ReplicaHealth> replicas,
      long sizeBytes) {
    /** Counts the replicas that are in contact with the leader and each other, and do not lag. */
    public int healthyReplicaCount() {
      return (int) replicas.stream().filter(ReplicaHealth::isHealthy).count();
    }

    public int replicaCount() {
      return replicas.size();
    }

    /** Returns whether the shard is serving, and all its replicas are healthy. */
    public boolean isHealthy() {
      return isServing && healthyReplicaCount() == replicaCount();
    }

    /** Returns how many more replicas may fail without the loss of the majority. */
    public int getToleratedFailureCount() {
      return isServing ? Math.max(0, healthyReplicaCount() - replicaCount() / 2 - 1) : 0;
    }

    /**
     * Returns how many more zones, whichever they are, may fail without the loss of the majority.
     */
    public int getToleratedZoneFailureCount() {
      Map<String, Integer> countsByZone = new HashMap<>();
      replicas.stream()
          .filter(ReplicaHealth::isHealthy)
          .forEach(replica -> countsByZone.merge(replica.node().zone(), 1, Integer::sum));
      int remainingFailureCount = getToleratedFailureCount();
      int zoneCount = 0;
      for (int count : countsByZone.values().stream().sorted(Comparator.reverseOrder()).toList()) {
        remainingFailureCount -= count;
        zoneCount += remainingFailureCount >= 0 ? 1 : 0;
      }
      return zoneCount;
    }
  }

  /**
   * One replica of a shard.
   *
   * @param role null if its node did not answer, or did not report the replica
   * @param isHealthy whether it could commit at once together with the other healthy replicas. Of
   *     two replicas with a broken link between them, at most one is healthy.
   */
  public record ReplicaHealth(
      NodeInfo node, ReplicaDetails.@Nullable Role role, boolean isHealthy) {}

  public ClusterStatus {
    nodes = List.copyOf(nodes);
    pins = List.copyOf(pins);
  }

  /** Creates the status of a cluster without pins. */
  public ClusterStatus(ClusterMap map, List<NodeReport> nodes) {
    this(map, nodes, List.of());
  }

  /** Returns the health of the metadata shard, followed by that of each data shard. */
  public List<ShardHealth> getShardHealth() {
    Map<Integer, Map<Integer, ReplicaDetails>> statusesByShardId = new HashMap<>();
    Map<Integer, NodeDetails> detailsByNodeId = new HashMap<>();
    for (NodeReport report : nodes) {
      NodeDetails status = report.status();
      if (status == null) {
        continue;
      }
      detailsByNodeId.put(report.node().nodeId(), status);
      for (ReplicaDetails replica : status.replicas()) {
        statusesByShardId
            .computeIfAbsent(replica.shardId(), shardId -> new HashMap<>())
            .put(report.node().nodeId(), replica);
      }
    }
    return map.listAllShards().stream()
        .map(
            shard ->
                createShardHealth(
                    shard,
                    statusesByShardId.getOrDefault(shard.shardId(), Map.of()),
                    detailsByNodeId))
        .toList();
  }

  private ShardHealth createShardHealth(
      ShardInfo shard,
      Map<Integer, ReplicaDetails> statusesByNodeId,
      Map<Integer, NodeDetails> detailsByNodeId) {
    OptionalInt leaderNodeId =
        statusesByNodeId.entrySet().stream()
            .filter(entry -> entry.getValue().role() == ReplicaDetails.Role.LEADER)
            .max(Comparator.comparingLong(entry -> entry.getValue().term()))
            .map(entry -> OptionalInt.of(entry.getKey()))
            .orElse(OptionalInt.empty());
    List<Integer> healthyEndpoints = new ArrayList<>();
    for (int endpoint : shard.replicas()) {
      int nodeId = Endpoints.getNodeId(endpoint);
      ReplicaDetails status = statusesByNodeId.get(nodeId);
      if (status != null
          && isCurrent(status, Objects.requireNonNull(detailsByNodeId.get(nodeId)))) {
        healthyEndpoints.add(endpoint);
      }
    }
    removeUnlinkedEndpoints(healthyEndpoints, detailsByNodeId);
    List<ReplicaHealth> replicas = new ArrayList<>();
    for (int endpoint : shard.replicas()) {
      NodeInfo node = map.getHost(endpoint);
      ReplicaDetails status = statusesByNodeId.get(node.nodeId());
      replicas.add(
          new ReplicaHealth(
              node, status == null ? null : status.role(), healthyEndpoints.contains(endpoint)));
    }
    boolean isServing =
        leaderNodeId.stream().mapToObj(statusesByNodeId::get).anyMatch(ReplicaDetails::isCommitting)
            && hasWorkingMajority(shard, statusesByNodeId.values());
    long sizeBytes =
        statusesByNodeId.values().stream().mapToLong(ReplicaDetails::sizeBytes).max().orElse(0);
    return new ShardHealth(shard.shardId(), leaderNodeId, isServing, replicas, sizeBytes);
  }

  /**
   * A leader notices the loss of its quorum only after a timeout. A lagging follower counts, since
   * it may still commit, and so does the target of a move, which votes before the map lists it.
   */
  private static boolean hasWorkingMajority(ShardInfo shard, Collection<ReplicaDetails> reports) {
    long workingCount =
        reports.stream()
            .map(ReplicaDetails::role)
            .filter(
                role ->
                    role != ReplicaDetails.Role.RECOVERING && role != ReplicaDetails.Role.DAMAGED)
            .count();
    return workingCount > shard.replicas().size() / 2;
  }

  private static boolean isCurrent(ReplicaDetails replica, NodeDetails node) {
    return replica.role() == ReplicaDetails.Role.LEADER
        ? node.counters().getOrDefault(CounterNames.LAGGING_LEADERS, 0L) == 0
        : replica.role().isHealthy();
  }

  /**
   * Removes the endpoint with the most broken links until none is left. Any majority among the
   * others can then elect a leader and commit.
   */
  private static void removeUnlinkedEndpoints(
      List<Integer> endpoints, Map<Integer, NodeDetails> detailsByNodeId) {
    while (true) {
      int maxScore = 0;
      int maxIndex = -1;
      for (int index = 0; index < endpoints.size(); index++) {
        int endpoint = endpoints.get(index);
        int brokenLinkCount = 0;
        for (int other : endpoints) {
          if (isUnresponsive(endpoint, other, detailsByNodeId)
              || isUnresponsive(other, endpoint, detailsByNodeId)) {
            brokenLinkCount++;
          }
        }
        // Of the two ends of a link, the one that stalls is the cause.
        int score = 2 * brokenLinkCount + (isStalling(endpoint, detailsByNodeId) ? 1 : 0);
        if (brokenLinkCount > 0 && score >= maxScore) {
          maxScore = score;
          maxIndex = index;
        }
      }
      if (maxIndex < 0) {
        return;
      }
      endpoints.remove(/* index */ maxIndex);
    }
  }

  private static boolean isStalling(int endpoint, Map<Integer, NodeDetails> detailsByNodeId) {
    return Objects.requireNonNull(detailsByNodeId.get(Endpoints.getNodeId(endpoint)))
        .loops()
        .stream()
        .anyMatch(loop -> loop.threadDelayMicros() > LoopDetails.SLOW_DELAY_MICROS);
  }

  /** Returns whether the loop of {@code observer} gets no answer from the node of {@code peer}. */
  private static boolean isUnresponsive(
      int observer, int peer, Map<Integer, NodeDetails> detailsByNodeId) {
    List<LoopDetails> loops =
        Objects.requireNonNull(detailsByNodeId.get(Endpoints.getNodeId(observer))).loops();
    int loopIndex = Endpoints.getLoopIndex(observer);
    return observer != peer
        && loopIndex < loops.size()
        && loops.get(loopIndex).unresponsiveNodeIds().contains(Endpoints.getNodeId(peer));
  }

  /** Returns whether every shard is serving, and all its replicas are healthy. */
  public boolean isHealthy() {
    return getShardHealth().stream().allMatch(ShardHealth::isHealthy);
  }

  /** Returns how many more zones, whichever they are, may fail while every shard keeps serving. */
  public int getToleratedZoneFailureCount() {
    return getShardHealth().stream()
        .mapToInt(ShardHealth::getToleratedZoneFailureCount)
        .min()
        .orElse(0);
  }

  /** Returns the shards, the metadata shard included, that have no serving leader. */
  public List<Integer> getLeaderlessShardIds() {
    return getShardHealth().stream()
        .filter(shard -> shard.leaderNodeId().isEmpty())
        .map(ShardHealth::shardId)
        .toList();
  }

  /**
   * Returns the shards, the metadata shard included, that do not commit, with or without a leader.
   */
  public List<Integer> getUnavailableShardIds() {
    return getShardHealth().stream()
        .filter(shard -> !shard.isServing())
        .map(ShardHealth::shardId)
        .toList();
  }

  /** Returns whether every shard commits. See {@link ShardHealth#isServing}. */
  public boolean isServing() {
    return getUnavailableShardIds().isEmpty();
  }

  /** Returns how many more nodes, whichever they are, may fail while every shard keeps serving. */
  public int getToleratedFailureCount() {
    return getShardHealth().stream()
        .mapToInt(ShardHealth::getToleratedFailureCount)
        .min()
        .orElse(0);
  }
}
