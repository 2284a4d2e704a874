package io.intervalkv.transport.netty;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Handshake;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.channel.socket.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Either end of a TCP connection, which carries the {@link NettyConnection}s of all loops of a
 * process. Its loop reads it, and only splits the input into chunks. Confined to that loop, apart
 * from {@link #output} and the synchronized methods.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failed operations arrive as channel events.
abstract class MultiplexedSocket extends ChannelInboundHandlerAdapter
    implements IncompleteFrameBudget.Input {
  static final RateLimitedLog CLOSE_LOG =
      new RateLimitedLog(LoggerFactory.getLogger(MultiplexedSocket.class));

  final NettyEventLoop loop;
  final String peerName;
  final SocketOutput output;
  private final boolean isUrgent;
  private final RouteTable routes = new RouteTable();
  private final List<OutputSource> sources = new ArrayList<>(1);

  /** Taken from the {@link BufferPool} during a read, and while a chunk is incomplete. */
  private @Nullable FrameDecoder decoder;

  private @Nullable DuplexChannel channel;
  private volatile long lastInputNanos;
  private boolean isEstablished;

  /** {@link FormatRange#NO_VERSION} while the handshake can still select one of several. */
  private volatile int formatVersion;

  private volatile boolean isClosed;

  MultiplexedSocket(
      NettyEventLoop loop, String peerName, Handshake handshake, boolean isProxyListener) {
    this.loop = loop;
    this.peerName = peerName;
    this.isUrgent = handshake.purpose() != Handshake.Purpose.REQUESTS;
    this.output =
        new SocketOutput(
            loop,
            isProxyListener
                ? SocketOutput.Batching.UNTIL_FLUSHED
                : selectBatching(handshake, this instanceof OpenedSocket));
    this.lastInputNanos = loop.getMonotonicNanos();
    FormatRange formats = loop.group.formats;
    this.formatVersion =
        formats.minVersion() == formats.maxVersion()
            ? formats.minVersion()
            : FormatRange.NO_VERSION;
  }

  private static SocketOutput.Batching selectBatching(Handshake handshake, boolean isOpened) {
    if (handshake.assertedOrigin() != null) {
      return SocketOutput.Batching.PER_PASS;
    }
    return switch (handshake.purpose()) {
      case REQUESTS ->
          isOpened && !handshake.isFromSession()
              ? SocketOutput.Batching.WITHIN_BUDGET
              : SocketOutput.Batching.UNTIL_COMPLETE;
      case REPLICATION -> SocketOutput.Batching.PER_ROUND;
      case CONTROL, BOOTSTRAP, GOSSIP, TIME, INITIALIZATION -> SocketOutput.Batching.NONE;
    };
  }

  /** Returns the route to the connection that must handle a chunk, or null. */
  abstract RouteTable.@Nullable Route routeChunk(
      ChunkFormat.Type type, int connectionId, BinaryReader body);

  /** Handles a control frame that has no reason. */
  abstract void handleControlFrame(WireFormat.ControlType type, BinaryReader body);

  /** Called after each read, unless the socket is closed. */
  void finishRead(boolean hasIncompleteChunk, boolean isActivation) {}

  /** Called once, when the socket closes. */
  abstract void releaseResources(boolean hasFailed);

  final RouteTable.@Nullable Route findRoute(int connectionId) {
    return routes.findRoute(connectionId);
  }

  /** Returns the source that the connections of {@code sourceLoop} share. */
  final synchronized OutputSource getSource(NettyEventLoop sourceLoop) {
    for (OutputSource source : sources) {
      if (source.loop == sourceLoop) {
        return source;
      }
    }
    OutputSource source = new OutputSource(sourceLoop, output);
    sources.add(source);
    return source;
  }

  final synchronized void addConnection(int connectionId, NettyConnection connection) {
    routes.addRoute(connectionId, connection, loop.handoff.getLink(connection.loop, isUrgent));
  }

  /** Called once for each connection, on its own loop. */
  synchronized void removeConnection(int connectionId) {
    routes.removeRoute(connectionId);
  }

  final synchronized boolean hasConnections() {
    return !routes.isEmpty();
  }

  final long getLastInputNanos() {
    return lastInputNanos;
  }

  final boolean isEstablished() {
    return isEstablished;
  }

  final boolean isClosed() {
    return isClosed;
  }

  final DuplexChannel getChannel() {
    return Objects.requireNonNull(channel);
  }

  final void attachChannel(DuplexChannel attached) {
    channel = attached;
    if (attached instanceof SocketChannel tcp) {
      Sockets.configureTcp(tcp);
    }
    if (attached.config().getRecvByteBufAllocator() instanceof ReadBufferAllocator allocator) {
      allocator.setLoopBuffer(loop.bufferPool.getReadBuffer());
    }
    attached.config().setAutoRead(true);
    attached.pipeline().addLast(this);
    attached.closeFuture().addListener(ignored -> loop.removeSocket(this));
  }

  final int getFormatVersion() {
    return formatVersion;
  }

  /** Holds the lock, so that each connection is either notified or created with the version. */
  private synchronized void setFormatVersion(int version) {
    if (formatVersion != version) {
      formatVersion = version;
      for (RouteTable.Route route : routes.listRoutes()) {
        route.connection().loop.execute(route.connection()::sendEarlyFrames);
      }
    }
  }

  final void completeHandshake(int version) {
    setFormatVersion(version);
    isEstablished = true;
    output.openChannel(getChannel());
    output.writePendingBytes(loop);
    if (isUrgent) {
      try {
        loop.getMovableLoop().addUrgentChannel(getChannel());
      } catch (Exception exception) {
        failWithError(exception);
      }
    }
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    long nowNanos = loop.startBusyPeriod();
    boolean isActivation = WriteScheduler.isActivation(lastInputNanos, nowNanos);
    lastInputNanos = nowNanos;
    try {
      if (!isClosed) {
        if (decoder == null) {
          decoder = loop.bufferPool.acquireDecoder();
        }
        decoder.appendBytes(input);
        dispatchChunks(decoder);
      }
      if (!isClosed) {
        finishRead(decoder != null, isActivation);
      }
    } catch (MalformedDataException exception) {
      failBothSides(WireFormat.sanitizeReason("malformed chunk: " + exception.getMessage()));
    } catch (Throwable error) {
      failWithReason("internal error: " + error);
      loop.reportFatalError(error);
    } finally {
      input.release();
    }
  }

  private void dispatchChunks(FrameDecoder input) {
    while (!isClosed && input.hasHeader()) {
      boolean isControlFrame = input.isControlFrame();
      if (!isEstablished && !isControlFrame) {
        failWithReason("the other side is not an IntervalKV node");
        return;
      }
      BinaryReader frame =
          input.pollFrame(
              isControlFrame
                  ? WireFormat.MAX_CONTROL_BYTES
                  : ChunkFormat.PREFIX_BYTES + ChunkFormat.MAX_BODY_BYTES);
      if (frame == null) {
        break;
      }
      if (isControlFrame) {
        dispatchControlFrame(frame);
        continue;
      }
      ChunkFormat.Type type = ChunkFormat.readType(frame);
      int connectionId = frame.readInt();
      int offset = frame.getPosition();
      int length = frame.getRemainingBytes();
      if (type == ChunkFormat.Type.TRACE) {
        TraceChunk.recordRead(input.getArray(), offset, length);
      }
      RouteTable.Route route = routeChunk(type, connectionId, frame);
      if (route != null) {
        loop.handoff.addChunk(route, type, input.getArray(), offset, length);
      }
    }
    input.discardConsumedBytes();
    if (input.isEmpty()) {
      decoder = null;
      loop.bufferPool.releaseDecoder(input);
    }
  }

  private void dispatchControlFrame(BinaryReader frame) {
    WireFormat.ControlType type = frame.readEnum(WireFormat.ControlType.values());
    switch (type) {
      case REFUSED, FAILED -> {
        String reason = WireFormat.sanitizeReason(frame.readString());
        closeSocket(
            listener -> listener.handleClose(reason, type == WireFormat.ControlType.REFUSED),
            Unpooled.EMPTY_BUFFER);
      }
      case UNAUTHENTICATED -> failAuthentication(WireFormat.sanitizeReason(frame.readString()));
      case ACCEPTED, ADDRESS_QUERY, ADDRESS_REPLY -> handleControlFrame(type, frame);
    }
  }

  @Override
  public final int getUngrantedInputBytes() {
    return decoder == null ? 0 : decoder.getCapacityBytes();
  }

  @Override
  public final void trimInput() {
    if (decoder != null) {
      decoder.trimBuffer();
    }
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      channelInactive(context);
      context.close();
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    failWithReason(ChunkFormat.CloseReason.NORMAL.text());
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    failWithError(error);
    context.close();
  }

  final void failWithError(Throwable error) {
    String tlsFailure =
        loop.tlsHandshaker != null && !isEstablished ? TlsHandshaker.describeFailure(error) : null;
    if (tlsFailure == null) {
      failWithReason(Sockets.describeError(error));
    } else {
      failAuthentication(tlsFailure);
    }
  }

  final void failWithReason(String reason) {
    String description = describeFailure(reason);
    closeSocket(listener -> listener.handleClose(description, false), Unpooled.EMPTY_BUFFER);
  }

  /** Returns what the connections report for a failure of the whole socket. */
  String describeFailure(String reason) {
    return reason;
  }

  final void failAuthentication(String reason) {
    closeSocket(listener -> listener.handleAuthenticationFailure(reason), Unpooled.EMPTY_BUFFER);
  }

  @Override
  public final void failBothSides(String reason) {
    CLOSE_LOG.logWarning("Closing the connection with {}: {}", peerName, reason);
    closeSocket(
        listener -> listener.handleClose(reason, false),
        WireFormat.encodeReason(WireFormat.ControlType.FAILED, reason));
  }

  /** Closes the socket after the chunks appended so far. */
  final void close() {
    failWithReason("the connection was closed locally");
  }

  private void closeSocket(Consumer<ConnectionListener> notification, ByteBuf lastBytes) {
    List<RouteTable.Route> openRoutes;
    synchronized (this) {
      if (isClosed) {
        return;
      }
      isClosed = true;
      openRoutes = routes.listRoutes();
    }
    decoder = null;
    releaseResources(!openRoutes.isEmpty());
    for (RouteTable.Route route : openRoutes) {
      NettyConnection connection = route.connection();
      connection.loop.execute(
          () -> {
            // First, so that the connection gets its last frames before the close.
            route.link().queue.deliverChunks();
            connection.closeAndNotifyListener(notification);
          });
    }
    output.close();
    if (channel == null) {
      loop.removeSocket(this);
    } else if ((isEstablished || lastBytes.isReadable()) && channel.isActive()) {
      WireFormat.closeGracefully(channel, lastBytes);
    } else {
      channel.close();
    }
  }
}
