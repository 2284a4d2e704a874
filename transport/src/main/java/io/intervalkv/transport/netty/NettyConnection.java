package io.intervalkv.transport.netty;

import static io.intervalkv.transport.netty.FrameDecoder.LARGE_FRAME_BYTES;
import static io.intervalkv.transport.netty.Sockets.describeError;

import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.ConnectionRefusedException;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.netty.WireFormat.ControlType;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.SocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Either end of a TCP connection. */
@SuppressWarnings("FutureReturnValueIgnored") // Failed operations arrive as channel events.
final class NettyConnection extends ChannelInboundHandlerAdapter implements Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyConnection.class);
  private static final RateLimitedLog CLOSE_LOG = new RateLimitedLog(LOGGER);

  /** Netty counts a buffer as queued until its last byte is written, so buffers are kept small. */
  private static final int MAX_CHUNK_BYTES = 256 * 1024;

  private static final WriteBufferWaterMark REPLY_WATER_MARK =
      new WriteBufferWaterMark(4 * 1024 * 1024, 8 * 1024 * 1024);

  private enum State {
    HANDSHAKING,
    OPEN,
    CLOSED
  }

  private final NettyEventLoop loop;
  private final String peerName;
  private final RequestOrigin origin;

  /** Taken from the {@link BufferPool} during a read, and while a frame is incomplete. */
  private @Nullable FrameDecoder decoder;

  /** Taken from the {@link BufferPool} while frames are unwritten. */
  private @Nullable BinaryWriter output;

  private State state = State.HANDSHAKING;
  private boolean isFlushRequested;
  private boolean hasReadBackpressure;
  private boolean hasIncompleteFrame;
  private boolean hasLargeFrame;
  private boolean isWaitingForMemory;
  private @Nullable SocketChannel channel;
  private @Nullable ConnectionListener listener;

  // Only on the connecting side.
  private EventLoop.@Nullable Timer handshakeTimer;
  private @Nullable NodeAddress remoteAddress;
  private @Nullable InetAddress remoteIpAddress;

  // Only on the accepting side.
  private @Nullable Acceptor acceptor;

  NettyConnection(NettyEventLoop loop, String peerName, AccessRole peerRole) {
    this.loop = loop;
    this.peerName = peerName;
    this.origin = new RequestOrigin(loop.getRandom().nextLong(), "", peerRole);
  }

  void startConnecting(NodeAddress address, Handshake handshake, ConnectionListener newListener) {
    if (loop.isClosing()) {
      state = State.CLOSED;
      return;
    }
    listener = newListener;
    loop.addConnection(this);
    handshakeTimer =
        loop.schedule(
            TimeUnit.MILLISECONDS.toNanos(WireFormat.HANDSHAKE_TIMEOUT_MILLIS),
            () ->
                failWithReason(
                    "no handshake reply within " + WireFormat.HANDSHAKE_TIMEOUT_MILLIS + " ms"));
    remoteAddress = address;
    loop.hostResolver.resolveAddress(
        address, result -> openChannel(address, result.orElse(null), handshake));
  }

  /** Takes over a channel that is registered with the loop and whose handshake was read. */
  void acceptChannel(SocketChannel accepted, WireFormat.Negotiation request, Acceptor acceptor) {
    if (loop.isClosing() || !accepted.isActive()) {
      accepted.close();
      return;
    }
    loop.addConnection(this);
    attachChannel(accepted);
    this.acceptor = acceptor;
    try {
      ConnectionListener newListener = acceptor.accept(request.handshake(), this);
      if (state == State.CLOSED) {
        return;
      }
      listener = newListener;
    } catch (ConnectionRefusedException exception) {
      LOGGER.debug("Refused the connection from {}: {}", peerName, exception.getMessage());
      closeChannel(WireFormat.encodeReason(ControlType.REFUSED, describeError(exception)));
      return;
    } catch (Throwable error) {
      close();
      loop.reportFatalError(error);
      return;
    }
    // Only one side may stop reading: if both did, neither one's output would ever drain.
    hasReadBackpressure = request.handshake().purpose() == Handshake.Purpose.REQUESTS;
    accepted.config().setWriteBufferWaterMark(REPLY_WATER_MARK).setAutoRead(true);
    accepted.writeAndFlush(WireFormat.encodeAcceptance(request.version()));
    completeHandshake();
  }

  @Override
  public void send(Encodable frame) {
    if (state == State.CLOSED) {
      return;
    }
    if (output == null) {
      // A handshake can take seconds, for which no enlarged buffer should be held.
      output = state == State.OPEN ? loop.bufferPool.acquireWriter() : new BinaryWriter();
    }
    int headerOffset = output.getSize();
    output.writeInt(0);
    frame.encode(output);
    // The receiver enforces the size limit, and tells this side when a frame exceeds it.
    output.setInt(headerOffset, output.getSize() - headerOffset - WireFormat.HEADER_BYTES);
    requestFlush();
  }

  @Override
  public long getQueuedBytes() {
    ChannelOutboundBuffer buffer = channel == null ? null : channel.unsafe().outboundBuffer();
    return (output == null ? 0 : output.getSize())
        + (buffer == null ? 0 : buffer.totalPendingWriteBytes());
  }

  @Override
  public RequestOrigin getOrigin() {
    return origin;
  }

  @Override
  public void close() {
    listener = null;
    flushFrames();
    closeChannel(Unpooled.EMPTY_BUFFER);
  }

  void flushFrames() {
    isFlushRequested = false;
    BinaryWriter frames = output;
    if (state != State.OPEN || channel == null || frames == null) {
      return;
    }
    output = null;
    int size = frames.getSize();
    byte[] bytes = frames.getBuffer();
    try {
      for (int offset = 0; offset < size; offset += MAX_CHUNK_BYTES) {
        int length = Math.min(MAX_CHUNK_BYTES, size - offset);
        channel.write(
            channel.alloc().directBuffer(length).writeBytes(bytes, offset, length),
            channel.voidPromise());
      }
    } catch (OutOfMemoryError error) {
      // The limit on direct memory does not end the JVM, and Netty would end only this loop's
      // thread.
      failWithInternalError(error);
      return;
    }
    loop.bufferPool.releaseWriter(frames);
    loop.recordSocketWrite(size);
    channel.flush();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    loop.startBusyPeriod();
    try {
      if (state != State.CLOSED) {
        if (decoder == null) {
          decoder = loop.bufferPool.acquireDecoder();
        }
        decoder.appendBytes(input);
        dispatchFrames(decoder);
      }
    } catch (MalformedDataException exception) {
      failBothSides(WireFormat.sanitizeReason("malformed frame: " + exception.getMessage()));
    } catch (Throwable error) {
      failWithInternalError(error);
    } finally {
      input.release();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    updateAutoRead();
  }

  void setWaitingForMemory(boolean isWaiting) {
    isWaitingForMemory = isWaiting;
    updateAutoRead();
  }

  private void updateAutoRead() {
    if (hasReadBackpressure && state == State.OPEN && channel != null) {
      channel.config().setAutoRead(channel.isWritable() && !isWaitingForMemory);
    }
  }

  private void releaseLargeFrame() {
    if (hasLargeFrame) {
      hasLargeFrame = false;
      loop.largeFrameBudget.removeFrame(this);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    failWithReason("connection closed by the other side");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    failWithError(error);
    context.close();
  }

  private void openChannel(
      NodeAddress target, @Nullable InetAddress ipAddress, Handshake handshake) {
    if (state == State.CLOSED) {
      return;
    }
    if (ipAddress == null) {
      failWithReason("cannot resolve the host name " + target.host());
      return;
    }
    remoteIpAddress = ipAddress;
    InetSocketAddress address = new InetSocketAddress(ipAddress, target.port());
    SocketChannel opened;
    try {
      opened = Sockets.createChannel();
    } catch (ChannelException exception) {
      failWithReason("cannot create a socket: " + describeError(exception));
      return;
    }
    if (handshake.sourceEndpoint() == Endpoints.NONE) {
      opened.config().setAllocator(Sockets.CLIENT_ALLOCATOR);
    }
    if (loop.tlsHandshaker != null) {
      loop.tlsHandshaker.connectChannel(
          opened, address, loop, this, () -> adoptSecuredChannel(opened, handshake));
      return;
    }
    loop.getIoLoop().register(opened);
    attachChannel(opened);
    opened
        .connect(address)
        .addListener(
            result -> {
              if (result.isSuccess()) {
                opened.writeAndFlush(WireFormat.encodeHandshake(handshake));
              } else {
                failWithReason(describeError(result.cause()));
              }
            });
  }

  private void adoptSecuredChannel(SocketChannel secured, Handshake handshake) {
    if (state == State.CLOSED) {
      secured.close();
      return;
    }
    attachChannel(secured);
    secured.config().setAutoRead(true);
    secured.writeAndFlush(WireFormat.encodeHandshake(handshake));
  }

  private void attachChannel(SocketChannel attached) {
    channel = attached;
    attached.config().setTcpNoDelay(true).setKeepAlive(true);
    attached.pipeline().addLast(this);
    attached.closeFuture().addListener(ignored -> loop.removeConnection(this));
  }

  private void dispatchFrames(FrameDecoder input) {
    while (state != State.CLOSED && input.hasHeader()) {
      boolean isControlFrame = input.isControlFrame();
      if (state == State.HANDSHAKING && !isControlFrame) {
        failWithReason("the other side is not an IntervalKV node");
        return;
      }
      BinaryReader frame = input.pollFrame();
      if (frame == null) {
        if (hasReadBackpressure && input.getPayloadBytes() >= LARGE_FRAME_BYTES) {
          hasLargeFrame = true;
          loop.largeFrameBudget.addPart(this, input.getPayloadBytes());
        }
        break;
      }
      releaseLargeFrame();
      if (isControlFrame) {
        handleControlFrame(frame);
      } else if (listener != null) {
        listener.handleFrame(frame);
      }
    }
    if (state == State.CLOSED) {
      return;
    }
    input.discardConsumedBytes();
    if (input.isEmpty()) {
      detachDecoder();
      loop.bufferPool.releaseDecoder(input);
    } else if (hasReadBackpressure) {
      hasIncompleteFrame = true;
      loop.incompleteFrameBudget.addConnection(this);
    }
  }

  private void detachDecoder() {
    decoder = null;
    if (hasIncompleteFrame) {
      hasIncompleteFrame = false;
      loop.incompleteFrameBudget.removeConnection(this);
    }
  }

  /** Returns the capacity of the input buffer beyond a grant of the {@link LargeFrameBudget}. */
  int getUngrantedInputBytes() {
    return decoder == null
        ? 0
        : Math.max(0, decoder.getCapacityBytes() - loop.largeFrameBudget.getGrantedBytes(this));
  }

  void trimInput() {
    if (decoder != null) {
      decoder.trimBuffer();
    }
  }

  private void handleControlFrame(BinaryReader frame) {
    ControlType type = frame.readEnum(ControlType.values());
    if (type == ControlType.ADDRESS_QUERY && acceptor != null && channel != null) {
      loop.addressQueries.handleQuery(frame, channel, acceptor);
      return;
    }
    // Only the accepting side is known to be a node.
    if (type == ControlType.ADDRESS_REPLY && remoteAddress != null) {
      loop.addressQueries.handleReply(frame);
      return;
    }
    if (type != ControlType.ACCEPTED) {
      String reason = WireFormat.sanitizeReason(frame.readString());
      if (type == ControlType.UNAUTHENTICATED) {
        failAuthentication(reason);
      } else {
        closeAndNotifyListener(reason, type == ControlType.REFUSED, Unpooled.EMPTY_BUFFER);
      }
      return;
    }
    int version = frame.readInt();
    if (state != State.HANDSHAKING
        || version < WireFormat.MIN_VERSION
        || version > WireFormat.MAX_VERSION) {
      throw new MalformedDataException("unexpected acceptance of protocol version " + version);
    }
    completeHandshake();
  }

  private void completeHandshake() {
    state = State.OPEN;
    if (remoteAddress != null && channel != null) {
      loop.addressQueries.addChannel(channel, remoteAddress);
    }
    cancelHandshakeTimer();
    requestFlush();
  }

  private void requestFlush() {
    if (!isFlushRequested) {
      isFlushRequested = true;
      loop.requestFlush(this);
    }
  }

  void failWithReason(String reason) {
    closeAndNotifyListener(reason, false, Unpooled.EMPTY_BUFFER);
  }

  /** Closes the connection, and logs and sends {@code reason}. */
  void failBothSides(String reason) {
    CLOSE_LOG.logWarning("Closing the connection with {}: {}", peerName, reason);
    flushFrames();
    closeAndNotifyListener(reason, false, WireFormat.encodeReason(ControlType.FAILED, reason));
  }

  private void failWithInternalError(Throwable error) {
    failWithReason("internal error: " + error);
    loop.reportFatalError(error);
  }

  void failWithError(Throwable error) {
    String tlsFailure =
        loop.tlsHandshaker != null && state == State.HANDSHAKING
            ? TlsHandshaker.describeFailure(error)
            : null;
    if (tlsFailure == null) {
      failWithReason(describeError(error));
    } else {
      failAuthentication(tlsFailure);
    }
  }

  private void failAuthentication(String reason) {
    closeAndNotifyListener(
        notified -> notified.handleAuthenticationFailure(reason), Unpooled.EMPTY_BUFFER);
  }

  private void closeAndNotifyListener(String reason, boolean isRefused, ByteBuf lastBytes) {
    closeAndNotifyListener(notified -> notified.handleClose(reason, isRefused), lastBytes);
  }

  private void closeAndNotifyListener(
      Consumer<ConnectionListener> notification, ByteBuf lastBytes) {
    if (state == State.CLOSED) {
      return;
    }
    if (state == State.HANDSHAKING && remoteAddress != null) {
      loop.hostResolver.reportFailure(remoteAddress, remoteIpAddress);
    }
    closeChannel(lastBytes);
    // A task, because a write can fail during a call from the listener's owner.
    loop.execute(
        () -> {
          ConnectionListener notified = listener;
          listener = null;
          if (notified != null && !loop.isClosing()) {
            notification.accept(notified);
          }
        });
  }

  private void closeChannel(ByteBuf lastBytes) {
    if (state == State.CLOSED) {
      return;
    }
    boolean hasOutput = state == State.OPEN || lastBytes.isReadable();
    state = State.CLOSED;
    releaseLargeFrame();
    detachDecoder();
    output = null;
    cancelHandshakeTimer();
    if (channel == null) {
      loop.removeConnection(this);
    } else if (hasOutput && channel.isActive()) {
      WireFormat.closeGracefully(channel, lastBytes);
    } else {
      channel.close();
    }
  }

  private void cancelHandshakeTimer() {
    if (handshakeTimer != null) {
      handshakeTimer.cancel();
      handshakeTimer = null;
    }
  }
}
