package io.intervalkv.transport;

import io.intervalkv.protocol.cluster.NodeAddress;

/** Takes over the accepted connections of one event loop. */
public interface Acceptor {
  /**
   * Called on the loop that {@code handshake} selects.
   *
   * @throws ConnectionRefusedException to close the connection and tell the other side why
   */
  ConnectionListener accept(Handshake handshake, Connection connection);

  /** Returns whether the other side of a connection may have {@code address} resolved here. */
  default boolean isMemberAddress(NodeAddress address) {
    return false;
  }
}
