package io.intervalkv.transport.formation;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A connection to a node of an unknown cluster. A poll reopens it if it is closed or silent. */
public final class PollConnection {
  private static final long RECONNECT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final Connector connector;
  private final NodeAddress address;
  private final Handshake handshake;
  private final ConnectionListener listener;
  private @Nullable Connection connection;
  private long lastActivityNanos;

  public PollConnection(
      EventLoop loop,
      Connector connector,
      NodeAddress address,
      Handshake.Purpose purpose,
      ConnectionListener listener) {
    this.loop = loop;
    this.connector = connector;
    this.address = address;
    this.handshake = new Handshake(purpose, 0, Endpoints.NONE, Endpoints.NONE);
    this.listener = listener;
  }

  public void sendPoll(Encodable poll) {
    if (loop.getMonotonicNanos() - lastActivityNanos > RECONNECT_TIMEOUT_NANOS) {
      close();
    }
    if (connection == null) {
      connection = connector.connect(address, handshake, new ActivityListener());
      lastActivityNanos = loop.getMonotonicNanos();
    }
    connection.send(poll);
  }

  public void close() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  private final class ActivityListener implements ConnectionListener {
    @Override
    public void handleFrame(BinaryReader frame) {
      lastActivityNanos = loop.getMonotonicNanos();
      listener.handleFrame(frame);
    }

    @Override
    public void handleClose(String reason, boolean isRefused) {
      connection = null;
      listener.handleClose(reason, isRefused);
    }

    @Override
    public void handleAuthenticationFailure(String reason) {
      connection = null;
      listener.handleAuthenticationFailure(reason);
    }
  }
}
