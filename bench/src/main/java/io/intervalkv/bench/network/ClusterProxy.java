package io.intervalkv.bench.network;

import io.intervalkv.bench.network.NetworkConditions.Link;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.netty.Sockets;
import io.intervalkv.transport.netty.WireFormat;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * A TCP proxy from the advertised address of each node to its listen address, which applies {@link
 * NetworkConditions}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A close cannot fail in a way that matters.
public final class ClusterProxy implements AutoCloseable {
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8),
          new DefaultThreadFactory("cluster-proxy", true),
          Sockets.createIoHandlerFactory());
  private final NetworkConditions conditions;
  private final Map<Integer, NodeAddress> listenAddresses = new ConcurrentHashMap<>();

  public ClusterProxy(int nodeCount) {
    conditions = new NetworkConditions(nodeCount);
  }

  public NetworkConditions getConditions() {
    return conditions;
  }

  /** Listens for the node whose id is {@code nodeNumber}. */
  public void addNode(int nodeNumber, NodeAddress advertisedAddress, NodeAddress listenAddress)
      throws IOException {
    routeNode(nodeNumber, listenAddress);
    ChannelFactory<ServerChannel> channelFactory = Sockets::createServerChannel;
    Throwable failure =
        new ServerBootstrap()
            .group(loops)
            .channelFactory(channelFactory)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new HandshakeReader(nodeNumber));
                  }
                })
            .bind(advertisedAddress.host(), advertisedAddress.port())
            .awaitUninterruptibly()
            .cause();
    if (failure != null) {
      throw new IOException(
          "cannot listen on " + advertisedAddress + ": " + failure.getMessage(), failure);
    }
  }

  /** Forwards new connections for {@code nodeNumber} to {@code listenAddress}. Open ones stay. */
  public void routeNode(int nodeNumber, NodeAddress listenAddress) {
    listenAddresses.put(nodeNumber, listenAddress);
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** Learns the source node from the handshake, and then connects to the target node. */
  private final class HandshakeReader extends ChannelInboundHandlerAdapter {
    private final int targetNumber;
    private final NodeAddress listenAddress;
    private final ByteBuf input = Unpooled.buffer();
    private boolean isConnecting;

    HandshakeReader(int targetNumber) {
      this.targetNumber = targetNumber;
      this.listenAddress = Objects.requireNonNull(listenAddresses.get(targetNumber));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf bytes = (ByteBuf) message;
      input.writeBytes(bytes);
      bytes.release();
      if (isConnecting || input.readableBytes() < WireFormat.HANDSHAKE_BYTES) {
        return;
      }
      isConnecting = true;
      context.channel().config().setAutoRead(false);
      BinaryReader reader =
          new BinaryReader(ByteBufUtil.getBytes(input, 0, WireFormat.HANDSHAKE_BYTES));
      Handshake handshake =
          Objects.requireNonNull(WireFormat.decodeHandshake(reader, FormatRange.SUPPORTED))
              .handshake();
      connectToNode(context.channel(), Endpoints.getNodeId(handshake.sourceEndpoint()));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    private void connectToNode(Channel caller, int sourceNumber) {
      Channel node = Sockets.createChannel();
      LinkForwarder inbound =
          new LinkForwarder(conditions, new Link(sourceNumber, targetNumber), caller, node);
      LinkForwarder outbound =
          new LinkForwarder(conditions, new Link(targetNumber, sourceNumber), node, caller);
      node.pipeline().addLast(outbound);
      caller.eventLoop().register(node);
      node.connect(new InetSocketAddress(listenAddress.host(), listenAddress.port()))
          .addListener(
              result -> {
                if (result.isSuccess() && caller.isActive()) {
                  caller.pipeline().replace(this, null, inbound);
                  inbound.addDelivery(input);
                } else {
                  node.close();
                  outbound.addDelivery(null);
                }
              });
    }
  }
}
