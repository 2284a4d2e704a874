package io.intervalkv.server.metadata;

import java.time.Duration;

/**
 * The delays and limits of repair and rebalancing. No safety property depends on them.
 *
 * @param rebuildDelay how long a node is unreachable before its replicas are rebuilt elsewhere
 * @param planInterval the minimum time between two epochs of the cluster map
 * @param gossipInterval how often a node compares its map with that of a random other node
 * @param maxMovesPerNode the concurrent moves that a node receives, and that it sends as a leader
 */
public record MembershipSettings(
    Duration rebuildDelay, Duration planInterval, Duration gossipInterval, int maxMovesPerNode) {
  /** The rebuild delay outlasts the reboot of a machine. */
  public static final MembershipSettings DEFAULT =
      new MembershipSettings(
          Duration.ofMinutes(5), Duration.ofMillis(500), Duration.ofSeconds(5), 2);

  public MembershipSettings {
    if (!rebuildDelay.isPositive()
        || !planInterval.isPositive()
        || !gossipInterval.isPositive()
        || maxMovesPerNode < 1) {
      throw new IllegalArgumentException(
          "rebuildDelay=%s, planInterval=%s, gossipInterval=%s and maxMovesPerNode=%d must be positive"
              .formatted(rebuildDelay, planInterval, gossipInterval, maxMovesPerNode));
    }
  }

  public MembershipSettings withRebuildDelay(Duration newDelay) {
    return new MembershipSettings(newDelay, planInterval, gossipInterval, maxMovesPerNode);
  }
}
