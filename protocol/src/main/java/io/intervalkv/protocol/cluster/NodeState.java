package io.intervalkv.protocol.cluster;

/** What the operator has requested for a node. The ordinals are part of the wire format. */
public enum NodeState {
  /** Receives its share of replicas and leaders. */
  ACTIVE,
  /** Its replicas move to other nodes. It stays a member, and can become active again. */
  DRAINING,
  /** Like {@link #DRAINING}, but the node leaves the map for good once it has no replica. */
  REMOVING
}
