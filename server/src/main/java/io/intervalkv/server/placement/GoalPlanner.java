package io.intervalkv.server.placement;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.server.placement.Layout.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * Lists the steps from the present placement to a good one, most urgent first: off nodes that are
 * down, off nodes that drain, into zones that a shard lacks, from fuller to emptier nodes, and to
 * the new loops of a node.
 *
 * <p>It ignores the limits on concurrent moves and fills one node at a time, each with the shards
 * whose other replicas it shares the most shards with. That keeps the peers of a node few.
 */
final class GoalPlanner {
  /** Bounds the time of one plan in a large cluster. */
  private static final int MAX_STEP_COUNT = 1000;

  /** Exact balance would make a new node take one replica each from many nodes, all new peers. */
  private static final double RELATIVE_TOLERANCE = 0.2;

  private static final double MAX_TOLERANCE = 2;

  /** The loads at which a node has no reason to gain peers. */
  private record LoadRange(double min, double mean, double max) {
    static LoadRange createAround(double mean) {
      double tolerance = Math.clamp(RELATIVE_TOLERANCE * mean, 1, MAX_TOLERANCE);
      return new LoadRange(mean - tolerance, mean, mean + tolerance);
    }
  }

  private final MapDraft draft;
  private final Predicate<NodeInfo> isValidTarget;
  private final Layout layout;
  private final List<NodeInfo> availableNodes;
  private final Map<String, LoadRange> rangesByZone = new TreeMap<>();
  private final List<Step> steps = new ArrayList<>();

  private GoalPlanner(MapDraft draft, Predicate<NodeInfo> isValidTarget) {
    this.isValidTarget = isValidTarget;
    this.draft = draft;
    this.layout = new Layout(draft);
    this.availableNodes = draft.listNodes().stream().filter(NodeInfo::isAvailable).toList();
    Map<String, Long> nodeCounts =
        availableNodes.stream()
            .collect(Collectors.groupingBy(NodeInfo::zone, Collectors.counting()));
    List<ShardInfo> shards = draft.listShards();
    int replicationFactor = shards.getFirst().replicas().size();
    double replicaCount = (shards.size() - 1.0) * replicationFactor;
    // If each zone has an equal part of every shard, only the nodes within a zone can be even.
    nodeCounts.forEach(
        (zone, nodeCount) ->
            rangesByZone.put(
                zone,
                LoadRange.createAround(
                    replicaCount
                        / (replicationFactor % nodeCounts.size() == 0
                            ? nodeCount * nodeCounts.size()
                            : availableNodes.size()))));
  }

  static List<Step> listSteps(MapDraft draft, Predicate<NodeInfo> isValidTarget) {
    GoalPlanner planner = new GoalPlanner(draft, isValidTarget);
    planner.moveReplicas((_, source) -> draft.getHost(source).isDown());
    planner.moveReplicas((_, source) -> !draft.getHost(source).isAvailable());
    planner.moveReplicas(planner::hasEmptierZone);
    GroupPlanner groups = new GroupPlanner(draft, planner.layout, planner.availableNodes);
    if (groups.isApplicable()) {
      groups.listSteps().forEach(planner::addStep);
    } else {
      planner.availableNodes.forEach(target -> planner.fillNode(target, true));
      planner.availableNodes.forEach(target -> planner.fillNode(target, false));
    }
    draft.listShards().forEach(planner::moveReplicasBetweenLoops);
    return planner.steps;
  }

  private LoadRange getRange(NodeInfo node) {
    return Objects.requireNonNull(rangesByZone.get(node.zone()));
  }

  private boolean isOverloaded(NodeInfo node) {
    return layout.getLoad(node) > getRange(node).max;
  }

  private void addStep(Step step) {
    steps.add(step);
    layout.applyStep(step);
  }

  private boolean hasEmptierZone(int shardId, int source) {
    return rangesByZone.keySet().stream()
        .anyMatch(zone -> layout.compareZones(shardId, source, zone) < 0);
  }

  private void moveReplicas(BiPredicate<Integer, Integer> isMisplaced) {
    for (ShardInfo shard : draft.listShards()) {
      int shardId = shard.shardId();
      List<Integer> sources = new ArrayList<>(layout.getReplicas(shardId));
      sources.sort(Comparator.comparingInt(source -> -layout.getLoad(draft.getHost(source))));
      for (int source : sources) {
        if (steps.size() < MAX_STEP_COUNT
            && draft.hasMajority(shard)
            && isMisplaced.test(shardId, source)) {
          selectTarget(shardId, source).ifPresent(this::addStep);
        }
      }
    }
  }

  /** After a node's loop count has risen, its replicas are not on their target loops any more. */
  private void moveReplicasBetweenLoops(ShardInfo shard) {
    List<Integer> sources = layout.getReplicas(shard.shardId());
    if (shard.shardId() == ClusterMap.METADATA_SHARD_ID
        || sources.stream().anyMatch(source -> !draft.getHost(source).isAvailable())) {
      return;
    }
    for (int source : sources) {
      Step step = new Step(shard.shardId(), source, draft.getHost(source));
      if (step.getTargetEndpoint() != source && steps.size() < MAX_STEP_COUNT) {
        addStep(step);
      }
    }
  }

  private Optional<Step> selectTarget(int shardId, int source) {
    NodeInfo host = draft.getHost(source);
    int maxZoneOrder = host.isAvailable() ? -1 : MapDraft.mayLoseZone(host) ? Integer.MAX_VALUE : 0;
    ToIntFunction<Step> zoneOrder =
        step -> layout.compareZones(shardId, source, step.target().zone());
    return availableNodes.stream()
        .filter(isValidTarget)
        .filter(target -> layout.findReplica(shardId, target) == Endpoints.NONE)
        .map(target -> new Step(shardId, source, target))
        .filter(step -> zoneOrder.applyAsInt(step) <= maxZoneOrder)
        .min(
            Comparator.comparingInt(zoneOrder)
                .thenComparingDouble(
                    step ->
                        Math.max(
                            0, layout.getLoad(step.target()) + 1 - getRange(step.target()).max))
                .thenComparingInt(step -> -layout.streamSharedCounts(step, step.target()).sum())
                .thenComparingInt(step -> layout.getLoad(step.target())));
  }

  /**
   * @param isWithinRanges whether to stop at the mean, and to keep each source within its range.
   *     Zones can make that impossible, so a second pass evens out pairs of nodes without it.
   */
  private void fillNode(NodeInfo target, boolean isWithinRanges) {
    while (steps.size() < MAX_STEP_COUNT
        && isValidTarget.test(target)
        && (!isWithinRanges || layout.getLoad(target) + 1 <= getRange(target).mean)) {
      boolean isUnderloaded = layout.getLoad(target) < getRange(target).min;
      List<Step> candidates = new ArrayList<>();
      for (NodeInfo source : availableNodes) {
        int sourceLoad = layout.getLoad(source);
        if (sourceLoad > layout.getLoad(target) + 1
            && (!isWithinRanges || sourceLoad - 1 >= getRange(source).min)) {
          addCandidates(source, target, isUnderloaded || isOverloaded(source), candidates);
        }
      }
      Optional<Step> best = selectCandidate(candidates);
      if (best.isEmpty()) {
        return;
      }
      addStep(best.get());
    }
  }

  private void addCandidates(
      NodeInfo source, NodeInfo target, boolean mayAddPeers, List<Step> candidates) {
    if (!mayAddPeers && !layout.hasCommonPeer(source, target)) {
      return;
    }
    for (int shardId : layout.getShardIds(source)) {
      Step step = new Step(shardId, layout.findReplica(shardId, source), target);
      if (layout.compareZones(shardId, step.source(), target.zone()) <= 0
          && layout.findReplica(shardId, target) == Endpoints.NONE
          && (mayAddPeers || layout.streamSharedCounts(step, target).allMatch(count -> count > 0))
          && layout.getReplicas(shardId).stream().noneMatch(id -> draft.getHost(id).isDown())) {
        candidates.add(step);
      }
    }
  }

  private Optional<Step> selectCandidate(List<Step> candidates) {
    record Score(Step step, long newPeerCount, int affinityGain) {}
    return candidates.stream()
        .map(
            step ->
                new Score(
                    step,
                    layout
                        .streamSharedCounts(step, step.target())
                        .filter(count -> count == 0)
                        .count(),
                    layout.streamSharedCounts(step, step.target()).sum()
                        - layout.streamSharedCounts(step, draft.getHost(step.source())).sum()))
        .max(
            Comparator.<Score>comparingLong(score -> -score.newPeerCount)
                .thenComparing(score -> isOverloaded(draft.getHost(score.step.source())))
                .thenComparingInt(Score::affinityGain)
                .thenComparingInt(score -> layout.getLoad(draft.getHost(score.step.source())))
                .thenComparingInt(score -> layout.compareLoops(score.step)))
        .map(Score::step);
  }
}
