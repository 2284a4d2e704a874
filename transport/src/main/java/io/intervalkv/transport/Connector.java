package io.intervalkv.transport;

import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.NodeAddress;
import java.util.function.Consumer;

/** Opens connections that belong to one event loop. */
public interface Connector {
  /** Returns at once. A failure, including a connect timeout, is reported to {@code listener}. */
  Connection connect(NodeAddress address, Handshake handshake, ConnectionListener listener);

  /**
   * Passes the IP address that a connection to {@code address} would use to {@code handler}, in a
   * later task of the loop. Does not call it if that is unknown.
   */
  default void resolveHost(NodeAddress address, Consumer<String> handler) {}

  /**
   * Returns the role of the certificate that all connections present, which never changes. Without
   * TLS, a connection may send everything.
   */
  default AccessRole getRole() {
    return AccessRole.NODE;
  }
}
