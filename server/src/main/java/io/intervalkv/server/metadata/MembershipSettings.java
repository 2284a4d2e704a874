package io.intervalkv.server.metadata;

import java.time.Duration;

/**
 * The delays and limits of repair and rebalancing. No safety property depends on them.
 *
 * @param rebuildDelay how long a node is unreachable before its replicas are rebuilt elsewhere
 * @param planInterval the minimum time between two epochs of the cluster map
 * @param gossipInterval how often a node compares its map with that of a random other node
 * @param maxMovesPerNode the concurrent moves that a node receives, and that it sends as a leader
 * @param snapshotBytesPerSecond the rate of each snapshot that a node sends
 */
public record MembershipSettings(
    Duration rebuildDelay,
    Duration planInterval,
    Duration gossipInterval,
    int maxMovesPerNode,
    long snapshotBytesPerSecond) {
  /** The rebuild delay outlasts the reboot of a machine. */
  public static final MembershipSettings DEFAULT =
      new MembershipSettings(
          Duration.ofMinutes(5), Duration.ofMillis(500), Duration.ofSeconds(5), 2, 32L << 20);

  public MembershipSettings {
    if (!rebuildDelay.isPositive()
        || !planInterval.isPositive()
        || !gossipInterval.isPositive()
        || maxMovesPerNode < 1
        || snapshotBytesPerSecond < 1) {
      throw new IllegalArgumentException(
          "rebuildDelay=%s, planInterval=%s, gossipInterval=%s, maxMovesPerNode=%d and snapshotBytesPerSecond=%d must be positive"
              .formatted(
                  rebuildDelay,
                  planInterval,
                  gossipInterval,
                  maxMovesPerNode,
                  snapshotBytesPerSecond));
    }
  }

  public MembershipSettings withRebuildDelay(Duration newDelay) {
    return new MembershipSettings(
        newDelay, planInterval, gossipInterval, maxMovesPerNode, snapshotBytesPerSecond);
  }

  public MembershipSettings withSnapshotRate(long newBytesPerSecond) {
    return new MembershipSettings(
        rebuildDelay, planInterval, gossipInterval, maxMovesPerNode, newBytesPerSecond);
  }
}
