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
import io.netty.channel.socket.SocketChannel;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Listens on one port, and hands each connection to the loop that its handshake selects. */
@SuppressWarnings("FutureReturnValueIgnored") // Failed operations arrive as channel events.
public final class NettyServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyServer.class);

  private final Channel serverChannel;

  private NettyServer(Channel serverChannel) {
    this.serverChannel = serverChannel;
  }

  /**
   * Binds {@code address}; port 0 selects a free port. Blocks, so it must not be called on a loop.
   *
   * @param loops the node's loops, by loop index, of which all or none use TLS
   * @param acceptors the acceptor of each loop
   * @throws BindException if the port is in use or the address is not local
   */
  public static NettyServer listen(
      NodeAddress address, List<NettyEventLoop> loops, List<? extends Acceptor> acceptors)
      throws BindException {
    if (loops.isEmpty() || loops.size() != acceptors.size()) {
      throw new IllegalArgumentException(
          "expected one acceptor for each of " + loops.size() + " loops, got " + acceptors.size());
    }
    InetSocketAddress socketAddress = new InetSocketAddress(address.host(), address.port());
    if (socketAddress.isUnresolved()) {
      throw new BindException("cannot listen on " + address + ": unknown host name");
    }
    ChannelFactory<ServerChannel> channelFactory = Sockets::createServerChannel;
    ChannelDistributor distributor = new ChannelDistributor(loops, acceptors);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loops.get(0).getIoLoop())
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
    return new NettyServer(binding.channel());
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
    /** A misconfigured node retries several times per second on each of its connections. */
    private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final List<NettyEventLoop> loops;
    private final List<? extends Acceptor> acceptors;
    private final Semaphore handshakePermits;
    private final AtomicLong nextLogNanos = new AtomicLong(System.nanoTime());
    private int loopIndex;

    ChannelDistributor(List<NettyEventLoop> loops, List<? extends Acceptor> acceptors) {
      this.loops = loops;
      this.acceptors = acceptors;
      this.handshakePermits =
          new Semaphore(TlsDetector.MAX_HANDSHAKE_COUNT_PER_THREAD * loops.size());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      loopIndex = (loopIndex + 1) % loops.size();
      TlsHandshaker handshaker = loops.get(loopIndex).tlsHandshaker;
      if (handshaker == null) {
        context.fireChannelRead(message);
        return;
      }
      SocketChannel channel = (SocketChannel) message;
      channel.pipeline().addLast(new TlsDetector(handshaker, handshakePermits));
      handshaker.registerChannel(channel, createInitializer());
    }

    ChannelInitializer<SocketChannel> createInitializer() {
      return new ChannelInitializer<>() {
        @Override
        protected void initChannel(SocketChannel channel) {
          channel
              .pipeline()
              .addLast(
                  new HandshakeReader(
                      channel, loops, acceptors, ChannelDistributor.this::logRefusal));
        }
      };
    }

    private void logRefusal(String peerName, String reason) {
      long nowNanos = System.nanoTime();
      long dueNanos = nextLogNanos.get();
      boolean isDue =
          nowNanos - dueNanos >= 0
              && nextLogNanos.compareAndSet(dueNanos, nowNanos + LOG_INTERVAL_NANOS);
      LOGGER
          .atLevel(isDue ? Level.WARN : Level.DEBUG)
          .log("Refused the connection from {}: {}", peerName, reason);
    }
  }
}
