package io.intervalkv.bench.fault;

import io.intervalkv.bench.cluster.ClusterFeature;
import io.intervalkv.bench.cluster.InstrumentedCluster;
import io.intervalkv.localcluster.NodeProcess;
import java.time.Duration;
import java.util.Set;

/** A fault of one node of a local cluster, with a beginning and an end. */
public enum NodeFault {
  /** SIGKILL, and a restart. */
  KILL("killed", "restarted"),
  /** SIGSTOP, and SIGCONT. */
  PAUSE("paused", "resumed"),
  /** SIGKILL, and a restart on an empty data directory. */
  WIPE_DISK("killed and wiped", "restarted"),
  /** No byte reaches or leaves the node. */
  PARTITION("isolated", "reconnected"),
  /** Only clients reach the node. */
  PEER_PARTITION("blocked the peers of", "reconnected"),
  /** The node receives, but what it sends is held. */
  OUTBOUND_PARTITION("blocked the output of", "reconnected"),
  /** The node sends, but what it would receive is held. */
  INBOUND_PARTITION("blocked the input of", "reconnected"),
  /** What the node sends takes 100 ms longer. */
  SLOW_LINK("slowed the link of", "restored the link of"),
  /** Each sync takes 200 ms longer. */
  SLOW_DISK("slowed the disk of", "restored the disk of");

  private static final Duration LINK_DELAY = Duration.ofMillis(100);
  private static final Duration SYNC_DELAY = Duration.ofMillis(200);

  private final String beginVerb;
  private final String endVerb;

  NodeFault(String beginVerb, String endVerb) {
    this.beginVerb = beginVerb;
    this.endVerb = endVerb;
  }

  public Set<ClusterFeature> getRequiredFeatures() {
    return switch (this) {
      case KILL, PAUSE, WIPE_DISK -> Set.of();
      case SLOW_DISK -> Set.of(ClusterFeature.DISK_FAULTS);
      case PARTITION, PEER_PARTITION, OUTBOUND_PARTITION, INBOUND_PARTITION, SLOW_LINK ->
          Set.of(ClusterFeature.NETWORK_FAULTS);
    };
  }

  /** Begins the fault, and returns a description of that. */
  public String beginFault(InstrumentedCluster cluster, NodeProcess node) {
    switch (this) {
      case KILL -> node.kill();
      case PAUSE -> node.pause();
      case WIPE_DISK -> node.wipeDisk();
      case PARTITION -> cluster.getNetwork().isolateNode(node.getNumber());
      case PEER_PARTITION -> cluster.getNetwork().isolateFromPeers(node.getNumber());
      case OUTBOUND_PARTITION -> cluster.getNetwork().blockOutbound(node.getNumber());
      case INBOUND_PARTITION -> cluster.getNetwork().blockInbound(node.getNumber());
      case SLOW_LINK -> cluster.getNetwork().setSendDelay(node.getNumber(), LINK_DELAY);
      case SLOW_DISK -> cluster.setSyncDelay(node, SYNC_DELAY);
    }
    return beginVerb + " " + node;
  }

  /**
   * Ends the fault, and returns a description of that. The end of a network fault heals all links.
   */
  public String endFault(InstrumentedCluster cluster, NodeProcess node) {
    switch (this) {
      case KILL, WIPE_DISK -> node.start();
      case PAUSE -> node.resume();
      case PARTITION, PEER_PARTITION, OUTBOUND_PARTITION, INBOUND_PARTITION, SLOW_LINK ->
          cluster.getNetwork().healLinks();
      case SLOW_DISK -> cluster.setSyncDelay(node, Duration.ZERO);
    }
    return endVerb + " " + node;
  }
}
