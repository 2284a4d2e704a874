package io.intervalkv.server.placement;

import io.intervalkv.protocol.cluster.FormatState;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.message.Request;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The transitions of a draft's {@link FormatState}. See journal/rolling-upgrades.md. */
public final class Finalization {
  private Finalization() {}

  /** Returns null, or the reason why the finalization of {@code version} is refused. */
  static @Nullable String startFinalization(MapDraft draft, int version) {
    FormatState format = draft.getFormat();
    if (version <= format.activeVersion()) {
      return null;
    }
    if (version != format.getNextVersion()) {
      return "format version %d does not follow the active version %d"
          .formatted(version, format.activeVersion());
    }
    String obstacle = findObstacle(draft.listNodes(), version);
    if (obstacle == null && !format.isFinalizing()) {
      draft.setFormat(new FormatState(format.activeVersion(), draft.getEpoch(), List.of()));
    }
    return obstacle;
  }

  /** Returns which of {@code nodes} prevent the activation of {@code version}, or null. */
  public static @Nullable String findObstacle(List<NodeInfo> nodes, int version) {
    List<NodeInfo> obstacles =
        nodes.stream()
            .filter(node -> node.isDown() || !node.release().formats().containsVersion(version))
            .toList();
    if (obstacles.isEmpty()) {
      return null;
    }
    NodeInfo first = obstacles.getFirst();
    return "%d of %d members are down or lack format version %d; node %d at %s %s. Start each with the new release, or remove it"
        .formatted(
            obstacles.size(),
            nodes.size(),
            version,
            first.nodeId(),
            first.address(),
            first.isDown() ? "is down" : "has the build " + first.release().build());
  }

  /** A report from before this finalization confirms nothing: its mark may have been removed. */
  static void recordRelease(MapDraft draft, Request.ReportRelease report) {
    NodeInfo node = draft.findNode(report.nodeId());
    if (node == null) {
      return;
    }
    draft.putNode(node.withRelease(report.release()));
    FormatState format = draft.getFormat();
    if (format.isMarkRequired(report.release().formats())
        && report.storedEpoch() >= format.finalizationEpoch()) {
      SortedSet<Integer> nodeIds = new TreeSet<>(format.confirmedNodeIds());
      nodeIds.add(node.nodeId());
      draft.setFormat(
          new FormatState(
              format.activeVersion(), format.finalizationEpoch(), List.copyOf(nodeIds)));
    }
  }

  /**
   * Activates the next version once all members have confirmed. Cancels the finalization if a
   * member has become an obstacle, or if it started in {@code expiredEpoch}.
   */
  public static void endFinalizationIfDue(MapDraft draft, long expiredEpoch) {
    FormatState format = draft.getFormat();
    if (!format.isFinalizing()) {
      return;
    }
    List<NodeInfo> nodes = draft.listNodes();
    if (findObstacle(nodes, format.getNextVersion()) != null
        || format.finalizationEpoch() == expiredEpoch) {
      draft.setFormat(new FormatState(format.activeVersion()));
    } else if (nodes.stream().map(NodeInfo::nodeId).allMatch(format.confirmedNodeIds()::contains)) {
      draft.setFormat(new FormatState(format.getNextVersion()));
    }
  }
}
