package io.intervalkv.bench.fault;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import java.util.ArrayList;
import java.util.List;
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
   * @param isDuringDecide whether all Prepare frames are sent, and a subset of the Decide frames;
   *     otherwise a subset of the Prepare frames is sent
   */
  record Death(boolean isSilent, boolean isDuringDecide) {}

  private final Connector delegate;
  private final EventLoop loop;
  private final List<Connection> connections = new ArrayList<>();
  private Runnable deathHandler = () -> {};
  private @Nullable Death plannedDeath;
  private boolean isDying;
  private boolean isDead;
  private double sendProbability;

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
    if (isDead) {
      return false;
    }
    if (!isDying && death != null && frame instanceof RequestFrame requestFrame) {
      Request request = requestFrame.request();
      if (death.isDuringDecide()
          ? request instanceof Request.Decide
          : request instanceof Request.Prepare) {
        isDying = true;
        // A uniform probability makes every subset size equally likely, none and all included.
        sendProbability = loop.getRandom().nextDouble();
        // The client sends the frames of one phase in one task, so this task follows the last one.
        loop.execute(() -> die(death));
      }
    }
    return !isDying || loop.getRandom().nextDouble() < sendProbability;
  }

  private void die(Death death) {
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
