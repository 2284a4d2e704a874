package io.intervalkv.transport.netty;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Acceptor;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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
   * @param loops the node's loops, by loop index; the first one also reads the handshakes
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
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loops.get(0).getIoLoop())
            .channelFactory(channelFactory)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    channel.pipeline().addLast(new HandshakeReader(channel, loops, acceptors));
                  }
                })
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

  private static final class HandshakeReader extends SimpleChannelInboundHandler<ByteBuf> {
    private final SocketChannel channel;
    private final String peerName;
    private final List<NettyEventLoop> loops;
    private final List<? extends Acceptor> acceptors;
    private final EventLoop.Timer timer;

    /** Has one spare byte, which detects input that did not wait for the acceptance. */
    private final byte[] input = new byte[WireFormat.HANDSHAKE_BYTES + 1];

    private int inputBytes;
    private boolean isRefused;

    HandshakeReader(
        SocketChannel channel, List<NettyEventLoop> loops, List<? extends Acceptor> acceptors) {
      this.channel = channel;
      this.peerName = String.valueOf(channel.remoteAddress());
      this.loops = loops;
      this.acceptors = acceptors;
      this.timer =
          loops
              .get(0)
              .schedule(
                  TimeUnit.MILLISECONDS.toNanos(WireFormat.HANDSHAKE_TIMEOUT_MILLIS),
                  () ->
                      refuseConnection(
                          "no handshake within " + WireFormat.HANDSHAKE_TIMEOUT_MILLIS + " ms"));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf message) {
      if (isRefused) {
        return;
      }
      int length = Math.min(message.readableBytes(), input.length - inputBytes);
      message.readBytes(input, inputBytes, length);
      inputBytes += length;
      try {
        WireFormat.Negotiation request =
            WireFormat.decodeHandshake(new BinaryReader(input, 0, inputBytes));
        if (request != null) {
          timer.cancel();
          moveChannel(request);
        }
      } catch (MalformedDataException exception) {
        timer.cancel();
        refuseConnection("invalid handshake: " + exception.getMessage());
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      timer.cancel();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      LOGGER.debug("The connection from {} failed during its handshake", peerName, error);
      context.close();
    }

    private void moveChannel(WireFormat.Negotiation request) {
      int loopIndex = Endpoints.getLoopIndex(request.handshake().targetEndpoint());
      if (loopIndex >= loops.size()) {
        refuseConnection("loopIndex=" + loopIndex + " is not below loopCount=" + loops.size());
        return;
      }
      NettyEventLoop loop = loops.get(loopIndex);
      Runnable acceptance =
          () ->
              new NettyConnection(loop, peerName)
                  .acceptChannel(channel, request, acceptors.get(loopIndex));
      channel.config().setAutoRead(false);
      channel.pipeline().remove(this);
      if (loopIndex == 0) {
        loop.execute(acceptance);
        return;
      }
      // Netty closes the channel if the registration fails.
      channel
          .deregister()
          .addListener(
              ignored ->
                  loop.getIoLoop()
                      .register(channel)
                      .addListener(registration -> loop.execute(acceptance)));
    }

    private void refuseConnection(String reason) {
      LOGGER.warn("Refused the connection from {}: {}", peerName, reason);
      isRefused = true;
      WireFormat.closeGracefully(
          channel, WireFormat.encodeReason(WireFormat.ControlType.REFUSED, reason));
    }
  }
}
