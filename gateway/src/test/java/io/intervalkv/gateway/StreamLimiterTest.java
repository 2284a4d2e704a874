package io.intervalkv.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.gateway.v1.GatewayGrpc;
import io.intervalkv.testkit.EmbeddedCluster;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2SettingsFrame;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A gRPC channel hides the limit of streams, so this caller uses HTTP/2 directly. */
class StreamLimiterTest {
  private final BlockingQueue<Long> streamLimits = new LinkedBlockingQueue<>();

  @Test
  @Timeout(120)
  void lowersTheLimitOfAConnectionOnlyWhileItsCallsAreRefused() throws Exception {
    EventLoopGroup threads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try (EmbeddedCluster cluster = EmbeddedCluster.start(1, 1);
        TestGateway gateway = new TestGateway(cluster, /* maxCallCount= */ 3, 256 << 20)) {
      Channel connection = openConnection(threads, gateway.server.getPort());
      assertThat(streamLimits.take()).isEqualTo(100);
      for (int index = 0; index < 3; index++) {
        openStream(connection);
      }
      gateway.waitUntil(budget -> budget.getCallCount() == 3);
      assertThat(streamLimits).isEmpty();

      openStream(connection);

      assertThat(streamLimits.take()).as("3 admitted streams, and 3 for refusals").isEqualTo(6);
      assertThat(streamLimits.take()).isEqualTo(100);
      connection.close().sync();
    } finally {
      var _ = threads.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
  }

  private Channel openConnection(EventLoopGroup threads, int port) throws InterruptedException {
    return new Bootstrap()
        .group(threads)
        .channel(NioSocketChannel.class)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel
                    .pipeline()
                    .addLast(
                        Http2FrameCodecBuilder.forClient().gracefulShutdownTimeoutMillis(0).build(),
                        new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()),
                        new SettingsRecorder());
              }
            })
        .connect(InetAddress.getLoopbackAddress(), port)
        .sync()
        .channel();
  }

  private static void openStream(Channel connection) throws InterruptedException {
    var headers =
        new DefaultHttp2Headers()
            .method("POST")
            .scheme("http")
            .authority("localhost")
            .path("/" + GatewayGrpc.getTransactMethod().getFullMethodName())
            .add("content-type", "application/grpc")
            .add("te", "trailers");
    Channel stream = new Http2StreamChannelBootstrap(connection).open().sync().getNow();
    stream.writeAndFlush(new DefaultHttp2HeadersFrame(headers)).sync();
  }

  private final class SettingsRecorder extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof Http2SettingsFrame frame
          && frame.settings().maxConcurrentStreams() != null) {
        streamLimits.add(frame.settings().maxConcurrentStreams());
      }
      ReferenceCountUtil.release(message);
    }
  }
}
