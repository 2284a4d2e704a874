package io.intervalkv.bench.fault;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A transport that dies in the middle of a commit. From the fatal frame on it sends and receives
 * nothing, and opens no connection. All methods run on the client's event loop.
 */
final class DyingConnector implements Connector {
  /**
   * How one session dies.
   *
   * @param isSilent whether its sockets stay open, as after a power loss; otherwise they close
   */
  record Death(boolean isSilent, CommitStep step) {
    @Override
    public String toString() {
      return step.name().toLowerCase(Locale.ROOT) + (isSilent ? "_silent" : "_closed");
    }
  }

  private final Connector delegate;
  private final EventLoop loop;
  private final List<Connection> connections = new ArrayList<>();
  private Runnable deathHandler = () -> {};
  private @Nullable Death plannedDeath;
  private int fatalFrameCount;
  private boolean isDead;

  DyingConnector(Connector delegate, EventLoop loop) {
    this.delegate = delegate;
    this.loop = loop;
  }

  void setDeathHandler(Runnable handler) {
    deathHandler = handler;
  }

  /** Makes the next commit fatal. */
  void planDeath(Death death) {
    plannedDeath = death;
  }

  boolean isDead() {
    return isDead;
  }

  /** Releases the sockets that a silent death left open. */
  void closeConnections() {
    connections.forEach(Connection::close);
    connections.clear();
  }

  @Override
  public Connection connect(NodeAddress address, Handshake handshake, ConnectionListener listener) {
    if (isDead) {
      return new FilteredConnection(null);
    }
    Connection connection = delegate.connect(address, handshake, new FilteredListener(listener));
    connections.add(connection);
    return new FilteredConnection(connection);
  }

  private boolean shouldSendFrame(Encodable frame) {
    Death death = plannedDeath;
    if (isDead || death == null) {
      return !isDead;
    }
    if (!(frame instanceof RequestFrame requestFrame
        && death.step().isFatalRequest(requestFrame.request()))) {
      return fatalFrameCount == 0;
    }
    if (fatalFrameCount == 0) {
      // The client sends the frames of one phase in one task, so this task follows the last one.
      loop.execute(() -> terminateSession(death));
    }
    return death.step().shouldSendFrame(fatalFrameCount++, loop.getRandom());
  }

  private void terminateSession(Death death) {
    isDead = true;
    if (!death.isSilent()) {
      closeConnections();
    }
    deathHandler.run();
  }

  private final class FilteredConnection implements Connection {
    private final @Nullable Connection connection;

    FilteredConnection(@Nullable Connection connection) {
      this.connection = connection;
    }

    @Override
    public void send(Encodable frame) {
      if (connection != null && shouldSendFrame(frame)) {
        connection.send(frame);
      }
    }

    @Override
    public RequestOrigin getOrigin() {
      return RequestOrigin.createUnauthenticated(1);
    }

    @Override
    public long getQueuedBytes() {
      return connection == null ? 0 : connection.getQueuedBytes();
    }

    @Override
    public void close() {
      // A dead session is closed to free its memory, which must not end its silence.
      if (connection != null && !isDead) {
        connection.close();
      }
    }
  }

  private final class FilteredListener implements ConnectionListener {
    private final ConnectionListener listener;

    FilteredListener(ConnectionListener listener) {
      this.listener = listener;
    }

    @Override
    public void handleFrame(BinaryReader frame) {
      if (!isDead) {
        listener.handleFrame(frame);
      }
    }

    @Override
    public void handleClose(String reason, boolean isRefused) {
      if (!isDead) {
        listener.handleClose(reason, isRefused);
      }
    }
  }
}
