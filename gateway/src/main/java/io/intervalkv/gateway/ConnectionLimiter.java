package io.intervalkv.gateway;

import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.intervalkv.transport.netty.OpenFileLimit;
import io.intervalkv.transport.netty.RateLimitedLog;
import io.intervalkv.transport.netty.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.net.SocketAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * Limits the open connections of the listener, unfinished handshakes included. A few further ones
 * stay open briefly, so that their calls get the reason.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A close cannot fail in a way that matters.
final class ConnectionLimiter extends ChannelInboundHandlerAdapter
    implements ServerInterceptor, AutoCloseable {
  static final int MAX_EXCESS_COUNT = 32;
  private static final long EXCESS_LIFETIME_SECONDS = 3;

  /** The JVM with its jars, the selectors and the excess connections. */
  private static final int PROCESS_FILE_COUNT = 384;

  private static final int MIN_COUNT = 16;

  /** An allowance for the heap of an idle connection with TLS. */
  private static final int CONNECTION_BYTES = 32 << 10;

  private final RateLimitedLog refusalLog =
      new RateLimitedLog(LoggerFactory.getLogger(ConnectionLimiter.class));
  private final Set<SocketAddress> excessCallers = ConcurrentHashMap.newKeySet();
  private final Semaphore permits;
  private final String refusal;
  private final Consumer<Channel> connectionListener;

  /** gRPC accepts a channel factory only together with threads. */
  private final EventLoopGroup threads;

  /**
   * @param connectionListener gets each connection within the limit
   */
  ConnectionLimiter(int maxCount, int threadCount, Consumer<Channel> connectionListener) {
    this.connectionListener = connectionListener;
    threads =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("gateway-io", /* daemon= */ true),
            Sockets.createIoHandlerFactory());
    permits = new Semaphore(maxCount);
    refusal =
        "the gateway is at its limit of %d connections; close unused channels, or raise its limit on open files and its heap"
            .formatted(maxCount);
  }

  /** Leaves half of the descriptors to the connections to the nodes. */
  static int computeDefaultLimit() {
    long heapCount = Runtime.getRuntime().maxMemory() / 8 / CONNECTION_BYTES;
    return (int)
        Math.max(
            MIN_COUNT, Math.min(heapCount, (OpenFileLimit.getMaxCount() - PROCESS_FILE_COUNT) / 2));
  }

  void limitListener(NettyServerBuilder builder) {
    builder
        .bossEventLoopGroup(threads)
        .workerEventLoopGroup(threads)
        .channelFactory(this::createListener)
        .intercept(this);
  }

  /** Must be called on one of gRPC's threads. */
  EventExecutor getCurrentThread() {
    for (EventExecutor thread : threads) {
      if (thread.inEventLoop()) {
        return thread;
      }
    }
    throw new IllegalStateException(Thread.currentThread() + " is no thread of gRPC");
  }

  private ServerChannel createListener() {
    ServerChannel listener = Sockets.createServerChannel();
    listener.pipeline().addFirst(this);
    return listener;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel channel = (Channel) message;
    if (permits.tryAcquire()) {
      channel.closeFuture().addListener(_ -> permits.release());
      connectionListener.accept(channel);
      context.fireChannelRead(channel);
      return;
    }
    SocketAddress caller = channel.remoteAddress();
    refusalLog.logWarning("Refused the connection from {}: {}", caller, refusal);
    if (excessCallers.size() >= MAX_EXCESS_COUNT || !excessCallers.add(caller)) {
      // The channel has no event loop yet.
      channel.unsafe().closeForcibly();
      return;
    }
    channel.closeFuture().addListener(_ -> excessCallers.remove(caller));
    context.fireChannelRead(channel);
    context
        .executor()
        .schedule(() -> closeSocket(channel), EXCESS_LIFETIME_SECONDS, TimeUnit.SECONDS);
  }

  /** Bypasses the graceful shutdown of HTTP/2, which waits for the caller. */
  private static void closeSocket(Channel channel) {
    channel.eventLoop().execute(() -> channel.unsafe().close(channel.voidPromise()));
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    SocketAddress caller = call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
    if (caller == null || !excessCallers.contains(caller)) {
      return next.startCall(call, headers);
    }
    call.close(Status.UNAVAILABLE.withDescription(refusal), new Metadata());
    return new ServerCall.Listener<>() {};
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }
}
