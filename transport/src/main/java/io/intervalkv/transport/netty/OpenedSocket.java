package io.intervalkv.transport.netty;

import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.tls.TlsIdentity;
import io.netty.channel.ChannelException;
import io.netty.channel.socket.DuplexChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The connecting end of a socket. It closes with its last connection. */
@SuppressWarnings("FutureReturnValueIgnored") // Failed operations arrive as channel events.
final class OpenedSocket extends MultiplexedSocket {
  private static final long MIN_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final RequestOrigin NODE_ORIGIN = new RequestOrigin(0, "", AccessRole.NODE);

  private final NodeAddress address;
  private final Handshake handshake;
  private final Consumer<OpenedSocket> closeListener;
  private final AddressQueries addressQueries;
  private @Nullable InetAddress ipAddress;
  private EventLoop.@Nullable Timer handshakeTimer;
  private boolean hasReceivedData;

  /**
   * Whether the socket may be broken, or may lead to the wrong process. Users replace a connection
   * to escape both, so new connections get a new socket until this one shows that it works.
   */
  private volatile boolean isSuspected;

  // Guarded by this.
  private int lastConnectionId;
  private boolean isRetired;

  /**
   * @param handshake that of the first connection
   */
  OpenedSocket(
      NettyEventLoop loop,
      NodeAddress address,
      Handshake handshake,
      Consumer<OpenedSocket> closeListener) {
    super(loop, address.toString(), handshake, /* isProxyListener= */ false);
    this.address = address;
    this.handshake = handshake;
    this.closeListener = closeListener;
    this.addressQueries = loop.group.getAddressQueries();
  }

  /** Returns null if the connection needs another socket. */
  synchronized @Nullable NettyConnection tryCreateConnection(
      NettyEventLoop caller, Handshake request) {
    if (isClosed() || isRetired || isSuspected || lastConnectionId == Integer.MAX_VALUE) {
      return null;
    }
    NettyConnection connection =
        new NettyConnection(
            getSource(caller), this, ++lastConnectionId, request, NODE_ORIGIN, null);
    addConnection(lastConnectionId, connection);
    return connection;
  }

  /** Reports that the user of a connection has closed it. */
  synchronized void recordLocalClose(boolean isRefused) {
    // A node also closes a peer connection that works, if it leads to a replaced process.
    isRetired |= isRefused || handshake.purpose() != Handshake.Purpose.REQUESTS;
    if (loop.getMonotonicNanos() - getLastInputNanos() > MIN_SILENCE_NANOS) {
      isSuspected = true;
    }
  }

  @Override
  synchronized void removeConnection(int connectionId) {
    super.removeConnection(connectionId);
    if (!hasConnections()) {
      isRetired = true;
      loop.execute(this::close);
    }
  }

  void startConnecting() {
    if (loop.isClosing()) {
      close();
    }
    if (isClosed()) {
      return;
    }
    loop.addSocket(this);
    restartHandshakeTimer();
    if (address.isUnixSocket()) {
      openChannel(Sockets.createUnixAddress(address.host(), loop));
    } else {
      addressQueries.resolveAddress(
          address, result -> loop.execute(() -> handleResolution(result.orElse(null))));
    }
  }

  /** TCP, TLS and the handshake each take a round trip, so each has the whole timeout. */
  void restartHandshakeTimer() {
    cancelHandshakeTimer();
    if (!isClosed()) {
      handshakeTimer =
          loop.schedule(
              TimeUnit.MILLISECONDS.toNanos(WireFormat.HANDSHAKE_TIMEOUT_MILLIS),
              () ->
                  failWithReason(
                      "no handshake reply within " + WireFormat.HANDSHAKE_TIMEOUT_MILLIS + " ms"));
    }
  }

  private void handleResolution(@Nullable InetAddress resolved) {
    if (isClosed()) {
      return;
    }
    if (resolved == null) {
      failWithReason("cannot resolve the host name " + address.host());
      return;
    }
    ipAddress = resolved;
    openChannel(new InetSocketAddress(resolved, address.port()));
  }

  private void openChannel(SocketAddress target) {
    DuplexChannel opened;
    try {
      opened = Sockets.createChannelFor(address, loop);
    } catch (ChannelException exception) {
      failWithReason("cannot create a socket: " + Sockets.describeError(exception));
      return;
    }
    if (handshake.isFromSession()) {
      opened.config().setAllocator(loop.clientAllocator);
    }
    if (loop.tlsHandshaker != null) {
      loop.tlsHandshaker.connectChannel(
          opened, target, loop, this, peer -> adoptSecuredChannel(opened, peer));
      return;
    }

    opened.config().setRecvByteBufAllocator(new ReadBufferAllocator());
    loop.getIoLoop().register(opened);
    attachChannel(opened);
    opened
        .connect(target)
        .addListener(
            result -> {
              if (result.isSuccess()) {
                sendHandshake(opened);
              } else {
                failWithReason(Sockets.describeError(result.cause()));
              }
            });
  }

  private void adoptSecuredChannel(DuplexChannel secured, TlsIdentity peer) {
    if (peer.role() != AccessRole.NODE && !handshake.isFromSession()) {
      failAuthentication(
          WireFormat.sanitizeReason(
              "the certificate \"%s\" has the role %s; expected node"
                  .formatted(peer.principal(), peer.role())));
    }
    if (isClosed()) {
      secured.close();
      return;
    }
    attachChannel(secured);
    sendHandshake(secured);
  }

  private void sendHandshake(DuplexChannel connected) {
    restartHandshakeTimer();
    connected.writeAndFlush(WireFormat.encodeHandshake(handshake, loop.group.formats));
  }

  @Override
  void handleControlFrame(WireFormat.ControlType type, BinaryReader body) {
    if (type == WireFormat.ControlType.ADDRESS_REPLY) {
      addressQueries.handleReply(body);
      return;
    }
    if (type != WireFormat.ControlType.ACCEPTED || isEstablished()) {
      throw new MalformedDataException("unexpected control frame " + type);
    }
    int version = body.readInt();
    if (!loop.group.formats.containsVersion(version)) {
      throw new MalformedDataException("unexpected acceptance of protocol version " + version);
    }
    long proxiedClusterId = body.readLong();
    if (proxiedClusterId != 0) {
      loop.group.setProxy(proxiedClusterId, address);
    }
    cancelHandshakeTimer();
    addressQueries.addSocket(output, address);
    completeHandshake(version);
  }

  @Override
  RouteTable.@Nullable Route routeChunk(
      ChunkFormat.Type type, int connectionId, BinaryReader body) {
    if (type == ChunkFormat.Type.OPEN) {
      throw new MalformedDataException("the accepting side cannot open a connection");
    }
    hasReceivedData |= type == ChunkFormat.Type.DATA;
    if (!hasReceivedData
        && type == ChunkFormat.Type.CLOSE
        && ChunkFormat.CloseReason.decode(body).isRefused()) {
      isSuspected = true;
      addressQueries.reportFailure(address, ipAddress);
    } else if (isSuspected) {
      isSuspected = false;
    }
    return findRoute(connectionId);
  }

  /** The user of a connection knows only the node behind a proxy. */
  @Override
  String describeFailure(String reason) {
    return loop.group.isProxy(address) ? "through the proxy " + address + ": " + reason : reason;
  }

  @Override
  void releaseResources(boolean hasFailed) {
    if (hasFailed && !isEstablished()) {
      addressQueries.reportFailure(address, ipAddress);
    }
    cancelHandshakeTimer();
    addressQueries.removeSocket(output);
    closeListener.accept(this);
  }

  private void cancelHandshakeTimer() {
    if (handshakeTimer != null) {
      handshakeTimer.cancel();
      handshakeTimer = null;
    }
  }
}
