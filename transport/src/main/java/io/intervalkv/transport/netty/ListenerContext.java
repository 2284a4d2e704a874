package io.intervalkv.transport.netty;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.Handshake;
import java.util.List;

/**
 * What the sockets of one {@link NettyServer} share.
 *
 * @param acceptors the acceptor of each loop
 * @param proxiedClusterId the cluster of a proxy, or 0 for a node
 */
record ListenerContext(
    List<NettyEventLoop> loops,
    List<? extends Acceptor> acceptors,
    ConnectionBudget budget,
    boolean isTlsRequired,
    long proxiedClusterId) {
  /** Returns the index of the loop for a connection, which may exceed the loop count. */
  int selectLoopIndex(Handshake handshake, NettyEventLoop socketOwner) {
    return proxiedClusterId == 0
        ? Endpoints.getLoopIndex(handshake.targetEndpoint())
        : loops.indexOf(socketOwner);
  }
}
