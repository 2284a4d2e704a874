package io.intervalkv.server.runtime;

import io.intervalkv.protocol.cluster.ClusterMap;
import java.util.OptionalLong;

/** Asks the other nodes whether they could repair all replicas of a stopped node. */
public interface ReplicaInspector {
  /** For a node that never discards its state. */
  ReplicaInspector NONE = (_, _) -> OptionalLong.empty();

  /**
   * Returns the size of the shards of {@code nodeId} on the other nodes. The result is empty unless
   * all shards commit, and all replicas on other nodes are healthy. Blocks for seconds.
   *
   * @param localMap the latest map that the node has stored
   */
  OptionalLong measureRepairBytes(ClusterMap localMap, int nodeId);
}
