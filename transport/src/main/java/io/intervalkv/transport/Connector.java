package io.intervalkv.transport;

import io.intervalkv.protocol.cluster.NodeAddress;

/** Opens connections that belong to one event loop. */
public interface Connector {
  /** Returns at once. A failure, including a connect timeout, is reported to {@code listener}. */
  Connection connect(NodeAddress address, Handshake handshake, ConnectionListener listener);
}
