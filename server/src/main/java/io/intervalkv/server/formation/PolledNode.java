package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.formation.PollConnection;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The connection of an unformatted node to another node, and what that node has reported. */
final class PolledNode implements ConnectionListener {
  final NodeAddress address;
  final PollConnection connection;

  /** Its report in the current round. */
  @Nullable FormationReport roundReport;

  /** Why this node delays the formation or the join, for the log. */
  @Nullable String waitReason = "no answer";

  private final BiConsumer<PolledNode, FormationReport> reportHandler;

  PolledNode(
      EventLoop loop,
      Connector connector,
      NodeAddress address,
      BiConsumer<PolledNode, FormationReport> reportHandler) {
    this.address = address;
    this.reportHandler = reportHandler;
    this.connection =
        new PollConnection(loop, connector, address, Handshake.Purpose.BOOTSTRAP, this);
  }

  @Override
  public void handleFrame(BinaryReader frame) {
    reportHandler.accept(this, FormationReport.decode(frame));
  }

  @Override
  public void handleClose(String reason, boolean isRefused) {
    waitReason = reason;
  }
}
