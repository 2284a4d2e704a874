package io.intervalkv.transport.proxy;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.ConnectionRefusedException;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.routing.MemberLocator;

/** Gives each connection of a session, on one loop of a proxy, a connection to its target node. */
public final class ProxyAcceptor implements Acceptor {
  private final EventLoop loop;
  private final Connector connector;
  private final MemberLocator locator;
  private final ForwardingBacklog backlog;
  private final SessionTable sessions;
  private final ProxyLoad load;

  public ProxyAcceptor(EventLoop loop, Connector connector, MemberLocator locator) {
    this.loop = loop;
    this.connector = connector;
    this.locator = locator;
    this.backlog = new ForwardingBacklog(loop);
    this.sessions = new SessionTable(loop);
    this.load = new ProxyLoad(loop);
  }

  @Override
  public ConnectionListener accept(Handshake handshake, Connection connection) {
    if (!handshake.isFromSession()) {
      throw new ConnectionRefusedException(
          "this is a proxy, which serves only sessions; use the address of a node");
    }
    long clusterId = locator.getClusterId();
    if (handshake.clusterId() != 0 && handshake.clusterId() != clusterId) {
      throw new ConnectionRefusedException(
          "the proxy serves cluster %016x, not cluster %016x"
              .formatted(clusterId, handshake.clusterId()));
    }
    Handshake forwardedHandshake =
        new Handshake(
            Handshake.Purpose.REQUESTS,
            clusterId,
            Endpoints.NONE,
            handshake.targetEndpoint(),
            /* isAdministrative= */ false,
            connection.getOrigin());
    ForwardedConnection forwarded =
        new ForwardedConnection(
            loop, connection, forwardedHandshake, connector, locator, backlog, sessions, load);
    locator.locateEndpoint(handshake.targetEndpoint(), forwarded);
    return forwarded;
  }
}
