package io.intervalkv.transport.netty;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.transport.Acceptor;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.DuplexChannel;
import io.netty.channel.unix.DomainSocketAddress;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listens on one port, and hands each connection to the loop that its handshake selects. */
@SuppressWarnings("FutureReturnValueIgnored") // Failed operations arrive as channel events.
public final class NettyServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyServer.class);

  private final Channel serverChannel;
  private final ConnectionBudget budget;

  private NettyServer(Channel serverChannel, ConnectionBudget budget) {
    this.serverChannel = serverChannel;
    this.budget = budget;
  }

  /** Listens with {@link ConnectionLimits#DEFAULT}. */
  public static NettyServer listen(
      NodeAddress address, List<NettyEventLoop> loops, List<? extends Acceptor> acceptors)
      throws BindException {
    return listen(address, loops, acceptors, ConnectionLimits.DEFAULT);
  }

  /**
   * Binds {@code address}; port 0 selects a free port. Blocks, so it must not be called on a loop.
   *
   * @param loops the node's loops, by loop index, of which all or none use TLS
   * @param acceptors the acceptor of each loop
   * @throws BindException if the port is in use or the address is not local
   */
  public static NettyServer listen(
      NodeAddress address,
      List<NettyEventLoop> loops,
      List<? extends Acceptor> acceptors,
      ConnectionLimits limits)
      throws BindException {
    if (loops.isEmpty() || loops.size() != acceptors.size()) {
      throw new IllegalArgumentException(
          "expected one acceptor for each of " + loops.size() + " loops, got " + acceptors.size());
    }
    return bindAddress(
        address,
        new ListenerContext(
            loops, acceptors, new ConnectionBudget(limits), loops.get(0).tlsHandshaker != null, 0));
  }

  static NettyServer bindAddress(NodeAddress address, ListenerContext listener)
      throws BindException {
    SocketAddress socketAddress =
        address.isUnixSocket()
            ? new DomainSocketAddress(address.host())
            : new InetSocketAddress(address.host(), address.port());
    if (socketAddress instanceof InetSocketAddress tcp && tcp.isUnresolved()) {
      throw new BindException("cannot listen on " + address + ": unknown host name");
    }
    if (address.isUnixSocket()) {
      SocketFiles.checkUnused(address);
    }
    ChannelFactory<ServerChannel> channelFactory = () -> Sockets.createServerChannelFor(address);
    ChannelDistributor distributor = new ChannelDistributor(listener);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(listener.loops().get(0).getIoLoop())
            .channelFactory(channelFactory)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(distributor)
            .childHandler(distributor.createInitializer())
            .bind(socketAddress)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      BindException exception =
          new BindException("cannot listen on " + address + ": " + binding.cause().getMessage());
      exception.initCause(binding.cause());
      throw exception;
    }
    return new NettyServer(binding.channel(), listener.budget());
  }

  /** Returns the used part of {@link ConnectionLimits#sharedCount}. */
  public int getSharedConnectionCount() {
    return budget.getSharedCount();
  }

  /** Returns how many connections exceeded the {@link ConnectionLimits}. */
  public long getRefusedConnectionCount() {
    return budget.getRefusalCount();
  }

  public int getPort() {
    return ((InetSocketAddress) serverChannel.localAddress()).getPort();
  }

  /** Stops listening. Accepted connections stay open until their loops close. */
  @Override
  public void close() {
    if (serverChannel.isOpen()) {
      ChannelFuture closing = serverChannel.close();
      if (!serverChannel.eventLoop().inEventLoop()) {
        closing.awaitUninterruptibly();
      }
    }
  }

  /** Sets up accepted channels. With TLS, it distributes them over the handshake threads. */
  private static final class ChannelDistributor extends ChannelInboundHandlerAdapter {
    private final List<NettyEventLoop> loops;
    private final ListenerContext listener;
    private final RateLimitedLog refusalLog = new RateLimitedLog(LOGGER);
    private int loopIndex;

    ChannelDistributor(ListenerContext listener) {
      this.listener = listener;
      this.loops = listener.loops();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      DuplexChannel channel = (DuplexChannel) message;
      Channel evicted = listener.budget().addHandshake(channel);
      if (evicted != null) {
        logRefusal(String.valueOf(evicted.remoteAddress()), ConnectionBudget.describeEviction());
        // Its thread may be busy, and its descriptor is in use until then.
        context.channel().config().setAutoRead(false);
        evicted.close().addListener(ignored -> context.channel().config().setAutoRead(true));
      }
      loopIndex = (loopIndex + 1) % loops.size();
      TlsHandshaker handshaker = loops.get(loopIndex).tlsHandshaker;
      if (handshaker == null || !listener.isTlsRequired()) {

        channel.config().setRecvByteBufAllocator(new ReadBufferAllocator());
        context.fireChannelRead(message);
        return;
      }
      channel.pipeline().addLast(new TlsDetector(handshaker));
      handshaker.registerChannel(channel, createInitializer());
    }

    ChannelInitializer<DuplexChannel> createInitializer() {
      return new ChannelInitializer<>() {
        @Override
        protected void initChannel(DuplexChannel channel) {
          channel
              .pipeline()
              .addLast(new HandshakeReader(channel, listener, ChannelDistributor.this::logRefusal));
        }
      };
    }

    private void logRefusal(String peerName, String reason) {
      refusalLog.logWarning("Refused the connection from {}: {}", peerName, reason);
    }
  }
}
