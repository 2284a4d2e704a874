package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.Endpoints;

/** A shard has admitted a later process with the node id of this one. */
public final class NodeReplacedException extends NodeRemovedException {
  public NodeReplacedException(int endpoint, int shardId) {
    super(
        "node %d was replaced: shard %d has admitted another process with this node id, on a replacement machine or a copy of the volume. Start this one again only after the other has stopped"
            .formatted(Endpoints.getNodeId(endpoint), shardId));
  }
}
