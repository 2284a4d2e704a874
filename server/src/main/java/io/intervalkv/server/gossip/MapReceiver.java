package io.intervalkv.server.gossip;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import java.util.function.Consumer;

/** Serves an exchange of {@link MapGossip} on a node without a cluster, whose epoch is 0. */
public record MapReceiver(Connection connection, Consumer<ClusterMap> mapListener)
    implements ConnectionListener {
  @Override
  public void handleFrame(BinaryReader reader) {
    ClusterMap map = GossipFrame.decode(reader).map();
    if (map == null) {
      connection.send(new GossipFrame(0, null));
    } else {
      connection.close();
      mapListener.accept(map);
    }
  }

  @Override
  public void handleClose(String reason, boolean isRefused) {}
}
