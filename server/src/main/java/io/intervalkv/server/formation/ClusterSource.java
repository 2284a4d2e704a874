package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.NodeAddress;
import java.util.List;

/** How a node with an empty data directory finds its cluster. */
public sealed interface ClusterSource permits ClusterSettings, ClusterSource.Join {
  /** Returns the id of the initial node at {@code address}, or 0 if there is none. */
  int findNodeId(NodeAddress address);

  /** Returns the configured addresses of other nodes, and perhaps that of this one. */
  List<NodeAddress> contacts();

  /** The node never helps to create a cluster. It joins that of any of {@code contacts}. */
  record Join(List<NodeAddress> contacts) implements ClusterSource {
    public Join {
      contacts = List.copyOf(contacts);
    }

    @Override
    public int findNodeId(NodeAddress address) {
      return 0;
    }
  }
}
