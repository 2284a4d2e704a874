package io.intervalkv.server.placement;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.server.placement.Layout.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Balances a cluster that has one zone per replica, and equally many nodes in each. Its nodes form
 * disjoint groups with one node per zone, and each shard belongs to one group. One node per group
 * can then lead all shards.
 *
 * <p>Each plan starts from the layout alone, so it must continue the moves of the previous plan. A
 * shard between two groups therefore goes to the emptier one.
 */
final class GroupPlanner {
  private record Group(List<NodeInfo> nodes, List<Integer> shardIds) {
    int getLoad() {
      return shardIds.size();
    }

    long countCommonNodes(List<NodeInfo> otherNodes) {
      return nodes.stream().filter(otherNodes::contains).count();
    }
  }

  private static final Comparator<Group> LOAD_ORDER = Comparator.comparingInt(Group::getLoad);

  private final Layout layout;

  // All lists of nodes from different zones are in the order of the zones' names.
  private final Map<String, List<NodeInfo>> nodesByZone;
  private final Map<Integer, List<NodeInfo>> hostsByShardId = new TreeMap<>();

  GroupPlanner(MapDraft draft, Layout layout, List<NodeInfo> availableNodes) {
    this.layout = layout;
    nodesByZone =
        availableNodes.stream()
            .collect(Collectors.groupingBy(NodeInfo::zone, TreeMap::new, Collectors.toList()));
    for (ShardInfo shard : draft.listShards()) {
      if (shard.shardId() != ClusterMap.METADATA_SHARD_ID) {
        hostsByShardId.put(
            shard.shardId(),
            layout.getReplicas(shard.shardId()).stream()
                .map(draft::getHost)
                .sorted(Comparator.comparing(NodeInfo::zone))
                .toList());
      }
    }
  }

  /** Returns whether the zones are equally large, and each shard has an available node in each. */
  boolean isApplicable() {
    List<String> zones = List.copyOf(nodesByZone.keySet());
    return nodesByZone.values().stream().map(List::size).distinct().count() == 1
        && hostsByShardId.values().stream()
            .allMatch(
                hosts ->
                    hosts.stream().allMatch(NodeInfo::isAvailable)
                        && hosts.stream().map(NodeInfo::zone).toList().equals(zones));
  }

  List<Step> listSteps() {
    List<Group> groups = formGroups();
    assignShards(groups);
    List<Step> steps = new ArrayList<>();
    for (Group group : groups) {
      for (int shardId : group.shardIds) {
        List<NodeInfo> hosts = Objects.requireNonNull(hostsByShardId.get(shardId));
        for (int index = 0; index < hosts.size(); index++) {
          if (!hosts.get(index).equals(group.nodes.get(index))) {
            steps.add(
                new Step(
                    shardId,
                    layout.findReplica(shardId, hosts.get(index)),
                    group.nodes.get(index),
                    /* isGroupMove= */ true));
          }
        }
      }
    }
    return steps;
  }

  /** Takes the sets of nodes that have the most shards, and then matches the remaining nodes. */
  private List<Group> formGroups() {
    Map<List<NodeInfo>, Long> shardCounts =
        hostsByShardId.values().stream()
            .collect(
                Collectors.groupingBy(hosts -> hosts, LinkedHashMap::new, Collectors.counting()));
    List<Group> groups = new ArrayList<>();
    Set<NodeInfo> groupedNodes = new HashSet<>();
    for (Map.Entry<List<NodeInfo>, Long> entry :
        shardCounts.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .toList()) {
      if (Collections.disjoint(groupedNodes, entry.getKey())) {
        groupedNodes.addAll(entry.getKey());
        groups.add(new Group(entry.getKey(), new ArrayList<>()));
      }
    }
    while (groups.size() < nodesByZone.values().iterator().next().size()) {
      List<NodeInfo> nodes = new ArrayList<>();
      for (List<NodeInfo> zoneNodes : nodesByZone.values()) {
        nodes.add(
            zoneNodes.stream()
                .filter(node -> !groupedNodes.contains(node))
                .max(Comparator.comparingLong(node -> countSharedReplicas(node, nodes)))
                .orElseThrow());
      }
      groupedNodes.addAll(nodes);
      groups.add(new Group(nodes, new ArrayList<>()));
    }
    return groups;
  }

  private long countSharedReplicas(NodeInfo node, List<NodeInfo> otherNodes) {
    return otherNodes.stream()
        .flatMap(other -> layout.getShardIds(other).stream())
        .filter(layout.getShardIds(node)::contains)
        .count();
  }

  private void assignShards(List<Group> groups) {
    Map<NodeInfo, Group> groupsByNode = new HashMap<>();
    groups.forEach(group -> group.nodes.forEach(node -> groupsByNode.put(node, group)));
    Function<NodeInfo, Group> groupOfNode = node -> Objects.requireNonNull(groupsByNode.get(node));

    for (boolean isAlignedPass : List.of(true, false)) {
      hostsByShardId.forEach(
          (shardId, hosts) -> {
            if (groupOfNode.apply(hosts.getFirst()).nodes.equals(hosts) == isAlignedPass) {
              hosts.stream()
                  .map(groupOfNode)
                  .min(LOAD_ORDER.thenComparingLong(group -> -group.countCommonNodes(hosts)))
                  .orElseThrow()
                  .shardIds
                  .add(shardId);
            }
          });
    }

    while (true) {
      Group fullest = Collections.max(groups, LOAD_ORDER);
      Group emptiest = Collections.min(groups, LOAD_ORDER);
      if (fullest.getLoad() <= emptiest.getLoad() + 1) {
        return;
      }
      emptiest.shardIds.add(fullest.shardIds.removeLast());
    }
  }
}
