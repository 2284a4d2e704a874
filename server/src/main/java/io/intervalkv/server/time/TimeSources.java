package io.intervalkv.server.time;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Selects the nodes that a node queries for the cluster time. The hosts of the metadata shard query
 * each other, because each may become the reference. The other nodes of a zone form a tree below
 * its host, so that a node's uncertainty includes at most one round trip between zones. The zones
 * without a host share one tree.
 *
 * @param depth 0 for a host, and otherwise one more than that of its source
 */
record TimeSources(List<Integer> nodeIds, int depth) {
  /** A host and three levels below it cover a zone of 585 nodes. */
  static final int MAX_CHILD_COUNT = 8;

  /** Returns the ids of the nodes that host a member of the metadata shard. */
  static List<Integer> listHostIds(ClusterMap map) {
    return map.getMetadataShard().listMembers().stream()
        .map(Endpoints::getNodeId)
        .distinct()
        .sorted()
        .toList();
  }

  static TimeSources selectSources(ClusterMap map, int nodeId) {
    List<Integer> hostIds = listHostIds(map);
    if (hostIds.contains(nodeId)) {
      return new TimeSources(hostIds.stream().filter(hostId -> hostId != nodeId).toList(), 0);
    }
    List<NodeInfo> liveHosts =
        hostIds.stream().map(map::getNode).filter(host -> !host.isDown()).toList();
    if (liveHosts.isEmpty()) {
      return new TimeSources(List.of(), 0);
    }
    Set<String> hostZones = liveHosts.stream().map(NodeInfo::zone).collect(Collectors.toSet());
    String zone = map.getNode(nodeId).zone();
    boolean hasHost = hostZones.contains(zone);
    List<Integer> treeIds =
        map.getNodes().stream()
            .filter(node -> hasHost ? node.zone().equals(zone) : !hostZones.contains(node.zone()))
            .filter(node -> node.nodeId() == nodeId || !node.isDown())
            .sorted(Comparator.comparing(NodeInfo::zone).thenComparingInt(NodeInfo::nodeId))
            .map(NodeInfo::nodeId)
            .filter(id -> !hostIds.contains(id))
            .toList();
    int index = treeIds.indexOf(nodeId);
    if (index >= MAX_CHILD_COUNT) {
      int depth = 1;
      for (int ancestor = index; ancestor >= MAX_CHILD_COUNT; ancestor = findParent(ancestor)) {
        depth++;
      }
      return new TimeSources(List.of(treeIds.get(findParent(index))), depth);
    }
    List<NodeInfo> roots =
        liveHosts.stream().filter(host -> !hasHost || host.zone().equals(zone)).toList();
    return new TimeSources(List.of(roots.get(index % roots.size()).nodeId()), 1);
  }

  private static int findParent(int index) {
    return index / MAX_CHILD_COUNT - 1;
  }
}
