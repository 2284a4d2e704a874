package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.NodeAddress;
import java.util.List;

/** How a node with an empty data directory finds its cluster. */
public sealed interface ClusterSource permits ClusterSettings, ClusterSource.Join {
  /** Returns the id of the initial node at {@code address}, or 0 if there is none. */
  int findNodeId(NodeAddress address);

  /** Returns the configured addresses of other nodes, and perhaps that of this one. */
  List<NodeAddress> contacts();

  /**
   * The node never helps to create a cluster. It joins that of any of {@code contacts}.
   *
   * @param heapBytes a new member is refused if this cannot hold its share of the shards
   */
  record Join(List<NodeAddress> contacts, long heapBytes) implements ClusterSource {
    public Join(List<NodeAddress> contacts) {
      this(contacts, Long.MAX_VALUE);
    }

    public Join {
      contacts = List.copyOf(contacts);
    }

    @Override
    public int findNodeId(NodeAddress address) {
      return 0;
    }
  }
}
