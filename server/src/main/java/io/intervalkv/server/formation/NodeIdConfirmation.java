package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connector;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Asks the metadata shard, until it answers, about the id that an empty node took from a contact's
 * map. That map may be outdated, and list a removed node at this address. The node runs meanwhile,
 * because the restart checks of the metadata shard may be waiting for it.
 *
 * @param mapSource returns the node's latest map
 * @param mapListener receives the metadata shard's map. If that lacks the id, the node stops, and
 *     its owner starts it on an empty directory; see {@link NodeRecordFile#hasObsoleteId}.
 */
public record NodeIdConfirmation(
    EventLoop loop,
    Connector connector,
    NodeRecordStore store,
    int nodeId,
    Supplier<ClusterMap> mapSource,
    Consumer<ClusterMap> mapListener) {
  /** Has no effect if the id is confirmed already. */
  public void start() {
    store.runIfIdUnconfirmed(this::sendRequest);
  }

  private void sendRequest() {
    JoinRequest.sendRequest(
        loop,
        connector,
        mapSource.get(),
        new Request.ListNodes(),
        map -> {
          if (map.hasNode(nodeId)) {
            store.setIdConfirmed(true, () -> {});
          }
          mapListener.accept(map);
        },
        _ -> sendRequest());
  }
}
