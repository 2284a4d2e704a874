package io.intervalkv.server.placement;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.ShardInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * Starts replica moves, in the order of urgency: off nodes that are down, off nodes that drain,
 * into zones that a shard lacks, and from fuller to emptier nodes. The last two kinds lower the sum
 * of squares of a shard's replicas per zone and of the replicas per node, so the moves come to an
 * end.
 *
 * <p>Among equally useful moves it selects the one whose target already shares the most shards with
 * the other replicas, which keeps the peers of each node few.
 */
final class MovePlanner {
  /** Bounds the time of one plan in a large cluster. */
  private static final int MAX_STARTED_COUNT = 32;

  /** Exact balance would make a new node take one replica each from many nodes, all new peers. */
  private static final double RELATIVE_TOLERANCE = 0.2;

  private static final double MAX_TOLERANCE = 2;

  private record Candidate(ShardInfo shard, int source, NodeInfo target) {}

  private final MapDraft draft;
  private final int maxMovesPerNode;
  private final List<NodeInfo> availableNodes;
  private final List<String> availableZones;
  private final ReplicaLoads loads = new ReplicaLoads();
  private final Map<Integer, Integer> incomingCounts = new HashMap<>();
  private final Map<Integer, Integer> outgoingCounts = new HashMap<>();
  private final double meanLoad;
  private final double tolerance;
  private int startedCount;

  MovePlanner(MapDraft draft, int maxMovesPerNode) {
    this.draft = draft;
    this.maxMovesPerNode = maxMovesPerNode;
    availableNodes = draft.listNodes().stream().filter(NodeInfo::isAvailable).toList();
    availableZones = availableNodes.stream().map(NodeInfo::zone).distinct().toList();
    draft.listShards().forEach(this::countShard);
    meanLoad = (double) loads.getTotalCount() / Math.max(1, availableNodes.size());
    tolerance = Math.clamp(RELATIVE_TOLERANCE * meanLoad, 1, MAX_TOLERANCE);
  }

  void startMoves() {
    moveReplicas((shard, source) -> draft.getHost(source).isDown());
    moveReplicas(
        (shard, source) -> countDownReplicas(shard) == 0 && !draft.getHost(source).isAvailable());
    moveReplicas((shard, source) -> isHealthy(shard) && hasEmptierZone(shard, source));
    boolean hasStartedMove = true;
    while (hasStartedMove) {
      hasStartedMove = balanceNodes();
    }
  }

  private void countShard(ShardInfo shard) {
    loads.countShard(shard, 1);
    ReplicaMove move = shard.move();
    // The move of a shard without a majority makes no progress, and must not block others.
    if (move != null && !move.isCancelled() && hasMajority(shard)) {
      incomingCounts.merge(Endpoints.getNodeId(move.target()), 1, Integer::sum);
      outgoingCounts.merge(findSenderId(shard), 1, Integer::sum);
    }
  }

  /** Returns the node that probably leads the shard. */
  private int findSenderId(ShardInfo shard) {
    return shard.replicas().stream()
        .map(draft::getHost)
        .filter(node -> !node.isDown())
        .findFirst()
        .orElseThrow()
        .nodeId();
  }

  private long countDownReplicas(ShardInfo shard) {
    return shard.replicas().stream().filter(id -> draft.getHost(id).isDown()).count();
  }

  private boolean hasMajority(ShardInfo shard) {
    return 2 * countDownReplicas(shard) < shard.replicas().size();
  }

  private boolean isHealthy(ShardInfo shard) {
    return shard.replicas().stream().allMatch(id -> draft.getHost(id).isAvailable());
  }

  private boolean canStartMove(ShardInfo shard) {
    return startedCount < MAX_STARTED_COUNT
        && shard.move() == null
        && hasMajority(shard)
        && outgoingCounts.getOrDefault(findSenderId(shard), 0) < maxMovesPerNode;
  }

  private boolean canReceiveMove(NodeInfo node) {
    return incomingCounts.getOrDefault(node.nodeId(), 0) < maxMovesPerNode;
  }

  /** Returns a negative number if the move would separate the shard's replicas better. */
  private int compareZones(ShardInfo shard, int source, String targetZone) {
    return draft.countZoneReplicas(shard, source, targetZone)
        - draft.countZoneReplicas(shard, source, draft.getHost(source).zone());
  }

  private boolean hasEmptierZone(ShardInfo shard, int source) {
    return draft.countZoneReplicas(shard, source, draft.getHost(source).zone()) > 0
        && availableZones.stream().anyMatch(zone -> compareZones(shard, source, zone) < 0);
  }

  private void moveReplicas(BiPredicate<ShardInfo, Integer> isMisplaced) {
    for (ShardInfo shard : draft.listShards()) {
      if (canStartMove(shard)) {
        shard.replicas().stream()
            .filter(source -> isMisplaced.test(shard, source))
            .sorted(Comparator.comparingInt(source -> -loads.getNodeLoad(draft.getHost(source))))
            .flatMap(source -> selectTarget(shard, source).stream())
            .findFirst()
            .ifPresent(this::startMove);
      }
    }
  }

  private Optional<Candidate> selectTarget(ShardInfo shard, int source) {
    NodeInfo host = draft.getHost(source);
    List<NodeInfo> targets =
        availableNodes.stream().filter(node -> !MapDraft.hasReplica(shard, node)).toList();
    int bestZoneOrder =
        targets.stream().mapToInt(node -> compareZones(shard, source, node.zone())).min().orElse(0);
    if (host.isAvailable()
        ? bestZoneOrder >= 0
        : bestZoneOrder > 0 && !MapDraft.mayLoseZone(host)) {
      return Optional.empty();
    }
    return targets.stream()
        .filter(
            node ->
                compareZones(shard, source, node.zone()) == bestZoneOrder && canReceiveMove(node))
        .min(
            Comparator.<NodeInfo>comparingDouble(
                    node -> Math.max(loads.getNodeLoad(node) + 1, meanLoad + tolerance))
                .thenComparingInt(node -> -loads.computeAffinity(shard, source, node))
                .thenComparingInt(loads::getNodeLoad))
        .map(target -> new Candidate(shard, source, target));
  }

  /** Starts at most one move to each node, and returns whether it has started any. */
  private boolean balanceNodes() {
    int previousCount = startedCount;
    Map<Integer, List<Integer>> shardIdsBySource = new TreeMap<>();
    for (ShardInfo shard : draft.listShards()) {
      if (shard.shardId() != ClusterMap.METADATA_SHARD_ID
          && canStartMove(shard)
          && isHealthy(shard)) {
        shard
            .replicas()
            .forEach(
                id ->
                    shardIdsBySource
                        .computeIfAbsent(id, _ -> new ArrayList<>())
                        .add(shard.shardId()));
      }
    }
    for (NodeInfo target :
        availableNodes.stream().sorted(Comparator.comparingInt(loads::getNodeLoad)).toList()) {
      if (startedCount < MAX_STARTED_COUNT && canReceiveMove(target)) {
        selectSource(target, shardIdsBySource).ifPresent(this::startMove);
      }
    }
    return startedCount > previousCount;
  }

  private Optional<Candidate> selectSource(
      NodeInfo target, Map<Integer, List<Integer>> shardIdsBySource) {
    int targetLoad = loads.getNodeLoad(target);
    double minSourceLoad = targetLoad < meanLoad - tolerance ? 0 : meanLoad + tolerance;
    List<Candidate> candidates = new ArrayList<>();
    shardIdsBySource.forEach(
        (source, shardIds) -> {
          int sourceLoad = loads.getNodeLoad(draft.getHost(source));
          if (sourceLoad <= targetLoad + 1 || sourceLoad <= minSourceLoad) {
            return;
          }
          for (int shardId : shardIds) {
            ShardInfo shard = Objects.requireNonNull(draft.findShard(shardId));
            if (compareZones(shard, source, target.zone()) <= 0
                && !MapDraft.hasReplica(shard, target)
                && canStartMove(shard)) {
              candidates.add(new Candidate(shard, source, target));
            }
          }
        });
    return candidates.stream()
        .max(
            Comparator.comparingInt(this::computeAffinityGain)
                .thenComparingInt(move -> loads.getNodeLoad(draft.getHost(move.source)))
                .thenComparingInt(
                    move ->
                        loads.getLoopLoad(move.source) - loads.getLoopLoad(findEndpoint(move))));
  }

  private int computeAffinityGain(Candidate move) {
    return loads.computeAffinity(move.shard, move.source, move.target)
        - loads.computeAffinity(move.shard, move.source, draft.getHost(move.source));
  }

  /** A shard has the same loop index on all nodes with equal loop counts, so loops share peers. */
  private static int findEndpoint(Candidate move) {
    return Endpoints.createEndpoint(
        move.target.nodeId(), Math.max(0, move.shard.shardId() - 1) % move.target.loopCount());
  }

  private void startMove(Candidate move) {
    ShardInfo moving = move.shard.withMove(new ReplicaMove(move.source, findEndpoint(move), false));
    loads.countShard(move.shard, -1);
    countShard(moving);
    draft.putShard(moving);
    startedCount++;
  }
}
