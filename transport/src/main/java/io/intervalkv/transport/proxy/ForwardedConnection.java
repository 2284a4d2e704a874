package io.intervalkv.transport.proxy;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.diagnostics.Stage;
import io.intervalkv.transport.diagnostics.Trace;
import io.intervalkv.transport.routing.MemberLocator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies frames between a session's connection and a node's. Each ends with the other one, so the
 * node recovers a dead session's transactions at once, and the session repeats its own requests.
 * Frames are decoded only during an upgrade, while the two connections have different formats.
 */
final class ForwardedConnection implements ConnectionListener, MemberLocator.AddressHandler {
  private final EventLoop loop;
  private final Connection session;
  private final Handshake handshake;
  private final Connector connector;
  private final MemberLocator locator;
  private final ForwardingBacklog backlog;
  private final SessionTable sessions;
  private final PhaseTracker phases;
  private final ProxyLoad load;

  /** The frames that arrived before the node's address was known. */
  private final List<BinaryReader> earlyFrames = new ArrayList<>();

  private @Nullable Connection node;

  private boolean isClosed;

  /** The size of all frames of both directions, as their connections count it. */
  private long forwardedBytes;

  ForwardedConnection(
      EventLoop loop,
      Connection session,
      Handshake handshake,
      Connector connector,
      MemberLocator locator,
      ForwardingBacklog backlog,
      SessionTable sessions,
      ProxyLoad load) {
    this.loop = loop;
    this.session = session;
    this.handshake = handshake;
    this.connector = connector;
    this.locator = locator;
    this.backlog = backlog;
    this.sessions = sessions;
    this.load = load;
    this.phases = sessions.addConnection(session.getOrigin().sessionId());
  }

  @Override
  public void handleAddress(NodeAddress address) {
    if (!isClosed) {
      node = connector.connect(address, handshake, new NodeListener());
      for (BinaryReader frame : earlyFrames) {
        forwardFrame(writer -> copyRequest(frame, writer), node);
      }
      earlyFrames.clear();
    }
  }

  @Override
  public void handleFailure(String reason) {
    handleClose(reason, false);
  }

  @Override
  public void handleFrame(BinaryReader frame) {
    phases.addRequest(RequestFrame.peekRequestId(frame));
    load.recordRequest(RequestFrame.peekPriority(frame));
    if (node == null) {
      earlyFrames.add(
          new BinaryReader(
              frame.readRawBytes(frame.getRemainingBytes()), frame.getFormatVersion()));
      return;
    }

    forwardFrame(writer -> copyRequest(frame, writer), node);
  }

  /** Leaves the position of {@code frame}, because a new connection encodes it more than once. */
  private static void copyRequest(BinaryReader frame, BinaryWriter writer) {
    if (frame.getFormatVersion() == writer.getFormatVersion()) {
      frame.duplicate().transferRemainingBytes(writer);
    } else {
      RequestFrame.decode(frame.duplicate()).encode(writer);
    }
  }

  @Override
  public void handleTrace(Trace trace) {
    if (node != null) {
      forwardTrace(trace, Stage.PROXY_PASS, node);
    }
  }

  /** The node sees a frame only once it is complete here, and would take the session for dead. */
  @Override
  public void handleProgress() {
    if (node != null) {
      node.reportProgress();
    }
  }

  private void forwardTrace(Trace trace, Stage stage, Connection target) {
    trace.recordArrival(stage, loop.getMonotonicNanos());
    target.sendTrace(trace.withSendStage(stage));
  }

  @Override
  public boolean isBacklogged() {
    return node == null || backlog.isFull(node);
  }

  /** Closes both connections. */
  @Override
  public void handleClose(String reason, boolean isRefused) {
    if (!isClosed) {
      sessions.removeConnection(session.getOrigin().sessionId());
    }
    isClosed = true;
    earlyFrames.clear();
    session.closeWithReason(reason, isRefused);
    if (node != null) {
      node.closeWithReason(reason, isRefused);
    }
  }

  long getQueuedBytes() {
    return isClosed || node == null ? 0 : session.getQueuedBytes() + node.getQueuedBytes();
  }

  long getDeliveredBytes() {
    return forwardedBytes - getQueuedBytes();
  }

  private void forwardFrame(Encodable frame, Connection target) {
    long previousBytes = target.getQueuedBytes();
    target.send(frame);
    long queuedBytes = target.getQueuedBytes();
    if (queuedBytes > previousBytes) {
      forwardedBytes += queuedBytes - previousBytes;
      backlog.recordFrame(this);
    }
  }

  private final class NodeListener implements ConnectionListener {
    @Override
    public void handleFrame(BinaryReader frame) {
      // The session reacts to a redirect or a refusal without the other replies.
      boolean mayWait =
          phases.addReply(ReplyFrame.peekRequestId(frame)) && ReplyFrame.peekIsReadOrState(frame);
      forwardFrame(
          writer -> ReplyFrame.copyFrame(frame, load.getAdmissionThreshold(), writer), session);
      if (!mayWait) {
        session.flush();
      }
    }

    @Override
    public void handleTrace(Trace trace) {
      forwardTrace(trace, Stage.PROXY_REPLY, session);
    }

    @Override
    public void handleProgress() {
      session.reportProgress();
    }

    @Override
    public boolean isBacklogged() {
      return backlog.isFull(session);
    }

    @Override
    public void handleClose(String reason, boolean isRefused) {
      locator.reloadMapIfDue();
      ForwardedConnection.this.handleClose(reason + " (reported by the proxy)", isRefused);
    }
  }
}
