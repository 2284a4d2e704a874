package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.Release;
import io.intervalkv.storage.file.UnknownFormatVersionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the settings of a node with those that its disk or another node holds. */
public final class SettingsCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(SettingsCheck.class);

  private SettingsCheck() {}

  /**
   * Checks that a node with these settings may use the directory that holds {@code record}.
   *
   * @throws NodeStartupException if they contradict the record
   */
  public static void verifyRecord(NodeRecord record, ClusterSource source, NodeInfo localNode) {
    if (record.cluster() != null) {
      verifyFormat(record.cluster().map(), localNode.release());
      verifySettings("the data directory", record.cluster(), source);
      verifyMember("the data directory", record.requireMember(), localNode);
    }
  }

  /** Throws {@link UnknownFormatVersionException} unless {@code release} has the active format. */
  public static void verifyFormat(ClusterMap map, Release release) {
    int activeVersion = map.getFormat().activeVersion();
    if (!release.formats().containsVersion(activeVersion)) {
      throw new UnknownFormatVersionException(
          "the cluster's format version is %d, but the build %s supports %s. %s"
              .formatted(
                  activeVersion,
                  release.build(),
                  release.formats(),
                  activeVersion > release.formats().maxVersion()
                      ? "Start the release that the cluster was upgraded to"
                      : "Upgrade one release at a time, and run 'intervalkv upgrade finalize' after each"));
    }
  }

  /** Checks that {@code record} has no other cluster than {@code clusterId}, unless that is 0. */
  static void verifyClusterId(NodeRecord record, long clusterId) {
    KnownCluster cluster = record.cluster();
    if (clusterId != 0 && cluster != null && cluster.map().getClusterId() != clusterId) {
      throw new NodeStartupException(
          "the data directory belongs to cluster %016x, but --cluster-id is %016x"
              .formatted(cluster.map().getClusterId(), clusterId));
    }
  }

  static void verifySettings(String holder, KnownCluster cluster, ClusterSource source) {
    ClusterSettings foundingSettings = cluster.founding().settings();
    if (source instanceof ClusterSettings settings && !isCompatible(settings, foundingSettings)) {
      throw new NodeStartupException(
          "%s belongs to cluster %016x with %s, but this node was started with %s. A node that was added later needs --join"
              .formatted(holder, cluster.map().getClusterId(), foundingSettings, settings));
    }
  }

  private static boolean isCompatible(ClusterSettings settings, ClusterSettings founding) {
    int nodeCount = settings.initialNodes().size();
    if (!settings.initialNodes().equals(founding.initialNodes())) {
      // The flags name no other node, so they describe no cluster that has found this one.
      return nodeCount == 1;
    }
    // Release 0.1.0 lowered the replication factor to the node count.
    return settings.shardCount() == founding.shardCount()
        && Math.min(settings.replicationFactor(), nodeCount) == founding.replicationFactor();
  }

  static void warnOfMissingReplicas(KnownCluster cluster, ClusterSource source) {
    int replicationFactor = cluster.founding().settings().replicationFactor();
    if (source instanceof ClusterSettings settings
        && settings.replicationFactor() > replicationFactor) {
      LOGGER.warn(
          "--replicas is {}, but the cluster was formed with {}. Only a backup and a restore into a new cluster change that",
          settings.replicationFactor(),
          replicationFactor);
    }
  }

  /** Ignores the loop count, which may rise, and the release. */
  static boolean hasEqualSettings(NodeInfo member, NodeInfo localNode) {
    return member
        .withNodeId(0)
        .equals(
            localNode
                .withNodeId(0)
                .withLoopCount(member.loopCount())
                .withRelease(member.release()));
  }

  /**
   * Throws {@link MissingLoopsException} if {@code member} has more than {@code loopCount} loops.
   */
  public static void verifyLoopCount(NodeInfo member, int loopCount) {
    if (loopCount < member.loopCount()) {
      throw new MissingLoopsException(
          "node %d has loop count %d in the cluster map, but was started with loop count %d. A loop count cannot decrease; raise or omit --loops"
              .formatted(member.nodeId(), member.loopCount(), loopCount),
          member.loopCount());
    }
  }

  static void verifyMember(String holder, NodeInfo member, NodeInfo localNode) {
    if (!hasEqualSettings(member, localNode)) {
      throw new NodeStartupException(
          "%s records node %d with %s, but this node was started with %s"
              .formatted(holder, member.nodeId(), describeNode(member), describeNode(localNode)));
    }
    verifyLoopCount(member, localNode.loopCount());
  }

  /** Returns why the unformatted node at {@code address} cannot be an initial node, or null. */
  static @Nullable String findMismatch(
      ClusterSettings settings, NodeAddress address, FormationReport report) {
    if (!report.settings().equals(settings)) {
      return "it has " + report.settings() + ", but this node has " + settings;
    }
    if (!report.node().address().equals(address)
        || report.node().nodeId() != settings.findNodeId(address)) {
      return "it advertises the address " + report.node().address();
    }
    return null;
  }

  static String describeNode(NodeInfo node) {
    return "address %s, zone \"%s\", loop count %d%s"
        .formatted(
            node.address(),
            node.zone(),
            node.loopCount(),
            node.avoidsLeadership() ? ", --avoid-leadership" : "");
  }
}
