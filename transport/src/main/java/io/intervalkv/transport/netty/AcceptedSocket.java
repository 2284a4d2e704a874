package io.intervalkv.transport.netty;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.transport.Handshake;
import io.netty.channel.socket.SocketChannel;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The accepting end of a socket, after its handshake. */
@SuppressWarnings("FutureReturnValueIgnored") // Failed operations arrive as channel events.
final class AcceptedSocket extends MultiplexedSocket {
  /** With this much unhandled input on one loop, the clients that add to it are not read. */
  private static final long MAX_HANDED_OFF_BYTES = 32 << 20;

  private static final long RESUME_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final ListenerContext listener;
  private final Handshake.Purpose purpose;
  private final RequestOrigin origin;
  private final ConnectionBudget.Kind kind;
  private @Nullable NettyEventLoop backloggedLoop;
  private boolean isReadPaused;

  AcceptedSocket(
      NettyEventLoop loop,
      String peerName,
      Handshake handshake,
      RequestOrigin origin,
      ListenerContext listener) {
    super(loop, peerName, handshake);
    this.listener = listener;
    this.purpose = handshake.purpose();
    this.origin = origin;
    this.kind = ConnectionBudget.classifyHandshake(handshake, origin.role());
  }

  /** Takes over a channel that is registered with the loop and whose handshake was read. */
  void acceptChannel(SocketChannel accepted, int version) {
    if (!loop.isClosing()) {
      accepted.writeAndFlush(WireFormat.encodeAcceptance(version, listener.proxiedClusterId()));
    }
    if (loop.isClosing() || !accepted.isActive()) {
      accepted.close();
      return;
    }
    loop.addSocket(this);
    attachChannel(accepted);
    completeHandshake();
  }

  @Override
  @Nullable NettyConnection routeChunk(ChunkFormat.Type type, int connectionId, BinaryReader body) {
    NettyConnection connection = findConnection(connectionId);
    if (type == ChunkFormat.Type.OPEN) {
      if (connection != null) {
        throw new MalformedDataException("connectionId=" + connectionId + " is already open");
      }
      connection = openConnection(connectionId, WireFormat.decodeOpening(body));
    } else if (type == ChunkFormat.Type.CLOSE && connection != null) {
      sendClose(connectionId, new ChunkFormat.CloseReason("", false));
    }
    if (connection != null && isBacklogged(connection.loop)) {
      backloggedLoop = connection.loop;
    }
    return connection;
  }

  private @Nullable NettyConnection openConnection(int connectionId, Handshake handshake) {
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
      return null;
    }
    NettyConnection connection =
        new NettyConnection(
            listener.loops().get(loopIndex),
            this,
            connectionId,
            handshake,
            sender,
            listener.acceptors().get(loopIndex));
    addConnection(connectionId, connection);
    return connection;
  }

  private void sendClose(int connectionId, ChunkFormat.CloseReason reason) {
    output.appendChunk(ChunkFormat.Type.CLOSE, connectionId, reason);
    loop.writeScheduler.addOutput(output);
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
    if (isActivation && kind == ConnectionBudget.Kind.APPLICATION) {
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
    if (backloggedLoop != null && !isBacklogged(backloggedLoop)) {
      backloggedLoop = null;
    }
    boolean shouldPause = !isClosed() && (backloggedLoop != null || output.isOverfull());
    if (shouldPause != isReadPaused) {
      isReadPaused = shouldPause;
      getChannel().config().setAutoRead(!shouldPause);
    }
    if (shouldPause) {
      loop.schedule(RESUME_CHECK_NANOS, this::updateAutoRead);
    }
  }

  private static boolean isBacklogged(NettyEventLoop target) {
    return target.handedOffBytes.get() > MAX_HANDED_OFF_BYTES;
  }

  @Override
  void releaseResources(boolean hasFailed) {
    loop.incompleteFrameBudget.removeInput(this);
  }
}
