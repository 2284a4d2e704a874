package io.intervalkv.server.runtime;

import io.intervalkv.protocol.cluster.ConnectString;
import java.util.OptionalLong;

/** Asks the other nodes whether they could repair all replicas of a stopped node. */
public interface ReplicaInspector {
  /** For a node that never discards its state. */
  ReplicaInspector NONE = (_, _) -> OptionalLong.empty();

  /**
   * Returns the size of the shards of {@code nodeId} on the other nodes. The result is empty unless
   * each of these shards commits, and all its other replicas are healthy. Blocks for seconds.
   */
  OptionalLong measureRepairBytes(ConnectString otherNodes, int nodeId);
}
