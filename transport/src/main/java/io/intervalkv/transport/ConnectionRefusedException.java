package io.intervalkv.transport;

/** An {@link Acceptor} does not accept a handshake. */
public final class ConnectionRefusedException extends RuntimeException {
  public ConnectionRefusedException(String reason) {
    super(reason);
  }
}
