package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The connection of an unformatted node to another node, and what that node has reported. */
final class PolledNode implements ConnectionListener {
  private static final long RECONNECT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final Handshake HANDSHAKE =
      new Handshake(Handshake.Purpose.BOOTSTRAP, 0, Endpoints.NONE, Endpoints.NONE);

  final NodeAddress address;

  /** Its report in the founder's current round. */
  @Nullable FormationReport roundReport;

  /** Why this node delays the formation or the join, for the log. */
  @Nullable String waitReason = "no answer";

  private final EventLoop loop;
  private final Connector connector;
  private final BiConsumer<PolledNode, FormationReport> reportHandler;
  private @Nullable Connection connection;
  private long lastActivityNanos;

  PolledNode(
      EventLoop loop,
      Connector connector,
      NodeAddress address,
      BiConsumer<PolledNode, FormationReport> reportHandler) {
    this.loop = loop;
    this.connector = connector;
    this.address = address;
    this.reportHandler = reportHandler;
  }

  void sendPoll(FormationPoll poll) {
    if (loop.getMonotonicNanos() - lastActivityNanos > RECONNECT_TIMEOUT_NANOS) {
      disconnect();
    }
    if (connection == null) {
      connection = connector.connect(address, HANDSHAKE, this);
      lastActivityNanos = loop.getMonotonicNanos();
    }
    connection.send(poll);
  }

  void disconnect() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  @Override
  public void handleFrame(BinaryReader frame) {
    lastActivityNanos = loop.getMonotonicNanos();
    reportHandler.accept(this, FormationReport.decode(frame));
  }

  @Override
  public void handleClose(String reason, boolean isRefused) {
    connection = null;
    waitReason = reason;
  }
}
