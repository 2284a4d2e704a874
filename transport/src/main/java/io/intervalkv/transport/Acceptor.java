package io.intervalkv.transport;

/** Takes over the accepted connections of one event loop. */
public interface Acceptor {
  /**
   * Called on the loop that {@code handshake} selects.
   *
   * @throws ConnectionRefusedException to close the connection and tell the other side why
   */
  ConnectionListener accept(Handshake handshake, Connection connection);
}
