package io.intervalkv.transport.netty;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.transport.Handshake;
import io.netty.channel.socket.DuplexChannel;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The accepting end of a socket, after its handshake. */
@SuppressWarnings("FutureReturnValueIgnored") // Failed operations arrive as channel events.
final class AcceptedSocket extends MultiplexedSocket {
  /**
   * Bounds the unhandled input of a loop. Each reading loop has an equal share, and stops reading
   * the clients that exceed it.
   */
  private static final long MAX_HANDED_OFF_BYTES = 32 << 20;

  private static final long RESUME_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final ListenerContext listener;
  private final Handshake.Purpose purpose;
  private final RequestOrigin origin;
  private final ConnectionBudget.Kind kind;
  private @Nullable ChunkQueue backloggedQueue;
  private boolean isReadPaused;

  AcceptedSocket(
      NettyEventLoop loop,
      String peerName,
      Handshake handshake,
      RequestOrigin origin,
      ListenerContext listener) {
    super(loop, peerName, handshake, listener.proxiedClusterId() != 0);
    this.listener = listener;
    this.purpose = handshake.purpose();
    this.origin = origin;
    this.kind = ConnectionBudget.classifyHandshake(handshake, origin.role());
  }

  /** Takes over a channel that is registered with the loop and whose handshake was read. */
  void acceptChannel(DuplexChannel accepted, int version) {
    if (!loop.isClosing()) {
      accepted.writeAndFlush(WireFormat.encodeAcceptance(version, listener.proxiedClusterId()));
    }
    if (loop.isClosing() || !accepted.isActive()) {
      accepted.close();
      return;
    }
    loop.addSocket(this);
    attachChannel(accepted);
    completeHandshake(version);
  }

  @Override
  RouteTable.@Nullable Route routeChunk(
      ChunkFormat.Type type, int connectionId, BinaryReader body) {
    RouteTable.Route route = findRoute(connectionId);
    if (type == ChunkFormat.Type.OPEN) {
      if (route != null) {
        throw new MalformedDataException("connectionId=" + connectionId + " is already open");
      }
      openConnection(connectionId, WireFormat.decodeOpening(body));
      route = findRoute(connectionId);
    } else if (type == ChunkFormat.Type.CLOSE && route != null) {
      sendClose(connectionId, new ChunkFormat.CloseReason("", false));
    }
    if (route != null && isBacklogged(route.link().queue)) {
      backloggedQueue = route.link().queue;
    }
    return route;
  }

  private void openConnection(int connectionId, Handshake handshake) {
    if (handshake.purpose() != purpose) {
      throw new MalformedDataException(
          "purpose=" + handshake.purpose() + " differs from the socket's purpose " + purpose);
    }
    RequestOrigin asserted = handshake.assertedOrigin();
    RequestOrigin sender = asserted == null ? origin : origin.verifyAssertion(asserted);
    int loopIndex = listener.selectLoopIndex(handshake, loop);
    String refusal =
        loopIndex >= listener.loops().size()
            ? "loopIndex=" + loopIndex + " is not below loopCount=" + listener.loops().size()
            : listener.budget().admitConnection(kind);
    if (refusal != null) {
      sendClose(connectionId, new ChunkFormat.CloseReason(refusal, true));
      return;
    }
    NettyEventLoop target = listener.loops().get(loopIndex);
    NettyConnection connection =
        new NettyConnection(
            getSource(target),
            this,
            connectionId,
            handshake,
            sender,
            listener.acceptors().get(loopIndex));
    addConnection(connectionId, connection);
  }

  private boolean isOnProxy() {
    return listener.proxiedClusterId() != 0;
  }

  private void sendClose(int connectionId, ChunkFormat.CloseReason reason) {
    output.appendChunk(ChunkFormat.Type.CLOSE, connectionId, reason);
    getSource(loop).recordChunk(/* isUrgentChunk= */ true);
  }

  @Override
  synchronized void removeConnection(int connectionId) {
    super.removeConnection(connectionId);
    listener.budget().removeConnection(kind);
  }

  @Override
  void handleControlFrame(WireFormat.ControlType type, BinaryReader body) {
    if (type != WireFormat.ControlType.ADDRESS_QUERY) {
      throw new MalformedDataException("unexpected control frame " + type);
    }
    NodeAddress address = NodeAddress.decode(body);
    if (listener.acceptors().get(listener.loops().indexOf(loop)).isMemberAddress(address)) {
      loop.group.getAddressQueries().handleQuery(address, output);
    }
  }

  @Override
  void finishRead(boolean hasIncompleteChunk, boolean isActivation) {
    if (kind == ConnectionBudget.Kind.PEER) {
      return;
    }
    if (isActivation && isOnProxy() && kind == ConnectionBudget.Kind.APPLICATION) {
      loop.group.sessionActivationCount.increment();
    }
    if (!isReadPaused) {
      updateAutoRead();
    }
    if (hasIncompleteChunk) {
      loop.incompleteFrameBudget.addInput(this);
    } else {
      loop.incompleteFrameBudget.removeInput(this);
    }
  }

  private void updateAutoRead() {
    if (backloggedQueue != null && !isBacklogged(backloggedQueue)) {
      backloggedQueue = null;
    }
    boolean shouldPause = !isClosed() && (backloggedQueue != null || output.isOverfull());
    if (shouldPause != isReadPaused) {
      isReadPaused = shouldPause;
      getChannel().config().setAutoRead(!shouldPause);
    }
    if (shouldPause) {
      loop.schedule(RESUME_CHECK_NANOS, this::updateAutoRead);
    }
  }

  private boolean isBacklogged(ChunkQueue queue) {
    return (long) queue.getSizeBytes() * listener.loops().size() > MAX_HANDED_OFF_BYTES;
  }

  @Override
  void releaseResources(boolean hasFailed) {
    loop.incompleteFrameBudget.removeInput(this);
  }
}
