package io.intervalkv.gateway;

import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Settings;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Lowers HTTP/2's limit of streams on a connection while its calls are refused. The requests of the
 * admitted calls would otherwise wait in the sockets behind any number of new streams. The rest of
 * the excess waits in the caller, and is refused as fast as gRPC's threads have time for it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A write fails only together with its connection.
final class StreamLimiter implements ServerInterceptor {
  /** One thread refuses this many streams in about 7 ms. */
  private static final int SPARE_COUNT_PER_THREAD = 256;

  private static final long UPDATE_INTERVAL_MILLIS = 50;

  /** The limit ends after this many updates without a refusal. */
  private static final int MAX_QUIET_UPDATE_COUNT = 4;

  private final Map<SocketAddress, Connection> connectionsByCaller = new ConcurrentHashMap<>();
  private final AtomicInteger limitedConnectionCount = new AtomicInteger();
  private final int maxStreamCount;
  private final int totalSpareCount;

  /**
   * @param maxStreamCount the limit of a connection without refusals
   */
  StreamLimiter(int maxStreamCount, int threadCount) {
    this.maxStreamCount = maxStreamCount;
    this.totalSpareCount = SPARE_COUNT_PER_THREAD * threadCount;
  }

  /** Must precede the first call of {@code channel}. */
  void addConnection(Channel channel) {
    SocketAddress caller = channel.remoteAddress();
    Connection connection = new Connection(channel);
    connectionsByCaller.put(caller, connection);
    channel.closeFuture().addListener(_ -> connectionsByCaller.remove(caller, connection));
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    ServerCall.Listener<Q> listener = next.startCall(call, headers);
    Connection connection =
        connectionsByCaller.get(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
    if (connection == null) {
      return listener;
    }
    if (CallBudget.getCurrentAccount().isRefused()) {
      connection.recordRefusal();
      return listener;
    }
    connection.admittedCount++;
    return new SimpleForwardingServerCallListener<>(listener) {
      @Override
      public void onComplete() {
        connection.admittedCount--;
        super.onComplete();
      }

      @Override
      public void onCancel() {
        connection.admittedCount--;
        super.onCancel();
      }
    };
  }

  /** Confined to the thread of its channel. */
  private final class Connection {
    int admittedCount;
    private final Channel channel;
    private int streamLimit = maxStreamCount;
    private boolean isLimited;
    private int quietUpdateCount;

    Connection(Channel channel) {
      this.channel = channel;
    }

    void recordRefusal() {
      quietUpdateCount = 0;
      if (!isLimited) {
        isLimited = true;
        limitedConnectionCount.incrementAndGet();
        updateLimit();
      }
    }

    private void updateLimit() {
      if (++quietUpdateCount > MAX_QUIET_UPDATE_COUNT) {
        isLimited = false;
        limitedConnectionCount.decrementAndGet();
        sendLimit(maxStreamCount);
        return;
      }
      // Refusals get no more streams than the admitted calls have, and so a bounded share of the
      // CPU.
      int spareCount =
          Math.max(1, Math.min(admittedCount, totalSpareCount / limitedConnectionCount.get()));
      sendLimit(Math.min(maxStreamCount, admittedCount + spareCount));
      channel
          .eventLoop()
          .schedule(this::updateLimit, UPDATE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** gRPC has no method for that. A closed channel has no handler. */
    private void sendLimit(int streamCount) {
      ChannelHandlerContext context = channel.pipeline().context(Http2ConnectionHandler.class);
      if (context != null && streamCount != streamLimit) {
        streamLimit = streamCount;
        Http2Settings settings = new Http2Settings().maxConcurrentStreams(streamCount);
        ((Http2ConnectionHandler) context.handler())
            .encoder()
            .writeSettings(context, settings, context.newPromise());
        channel.flush();
      }
    }
  }
}
