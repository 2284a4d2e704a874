package io.intervalkv.server.replica;

import io.intervalkv.server.peer.Peer;
import io.intervalkv.server.peer.PeerMonitor;
import java.util.ArrayList;
import java.util.List;

/** The peers of one replica by member id. A linear search avoids boxing on each message. */
final class MemberPeers {
  private final PeerMonitor monitor;
  private final List<Peer> peers = new ArrayList<>();

  MemberPeers(PeerMonitor monitor) {
    this.monitor = monitor;
  }

  Peer getPeer(int memberId) {
    for (int index = 0; index < peers.size(); index++) {
      if (peers.get(index).getEndpoint() == memberId) {
        return peers.get(index);
      }
    }
    Peer peer = monitor.getPeer(memberId);
    peers.add(peer);
    return peer;
  }
}
