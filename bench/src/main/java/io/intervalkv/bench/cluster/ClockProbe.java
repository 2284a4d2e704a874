package io.intervalkv.bench.cluster;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.netty.NettyEventLoop;
import io.intervalkv.transport.tls.TlsDirectory;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks every loop of every node for its cluster time, 20 times per second, on its own thread. */
public final class ClockProbe implements AutoCloseable {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long RECONNECT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * The loop {@code endpoint} read {@code clusterMicros} between {@code sendNanos} and {@code
   * receiveNanos}.
   */
  public record Sample(
      int endpoint,
      long sendNanos,
      long receiveNanos,
      long clusterMicros,
      long maxClockSkewMicros) {}

  private final NettyEventLoop loop;
  private final Supplier<ClusterMap> mapSource;
  private final LongSupplier nanoClock;
  private final Consumer<Sample> sampleHandler;
  private final Map<Integer, EndpointProbe> probesByEndpoint = new HashMap<>();

  public ClockProbe(
      String connectString,
      Supplier<ClusterMap> mapSource,
      LongSupplier nanoClock,
      Consumer<Sample> sampleHandler,
      Consumer<Throwable> errorHandler) {
    this.mapSource = mapSource;
    this.nanoClock = nanoClock;
    this.sampleHandler = sampleHandler;
    this.loop =
        new NettyEventLoop(
            "clock-probe",
            /* isDaemon= */ true,
            TlsDirectory.openIfPresent(ConnectString.parse(connectString).tlsDirectory()),
            errorHandler);
    loop.execute(this::probeEndpoints);
  }

  private void probeEndpoints() {
    ClusterMap map = mapSource.get();
    for (NodeInfo node : map.getNodes()) {
      for (int loopIndex = 0; loopIndex < node.loopCount(); loopIndex++) {
        probesByEndpoint
            .computeIfAbsent(
                Endpoints.createEndpoint(node.nodeId(), loopIndex),
                endpoint -> new EndpointProbe(map, endpoint))
            .sendRequest();
      }
    }
    loop.schedule(PERIOD_NANOS, this::probeEndpoints);
  }

  /** Returns after the last call of the sample handler. */
  @Override
  public void close() {
    loop.close();
    loop.awaitTermination();
  }

  private final class EndpointProbe implements ConnectionListener {
    private final int endpoint;
    private final Connection connection;

    /** Null unless a request is pending. */
    private @Nullable Long sendNanos;

    EndpointProbe(ClusterMap map, int endpoint) {
      this.endpoint = endpoint;
      this.connection =
          loop.connect(
              map.getHost(endpoint).address(),
              new Handshake(
                  Handshake.Purpose.REQUESTS, map.getClusterId(), Endpoints.NONE, endpoint),
              this);
    }

    void sendRequest() {
      long nowNanos = nanoClock.getAsLong();
      if (sendNanos == null) {
        sendNanos = nowNanos;
        connection.send(new RequestFrame(1, 0, 0, new Request.GetClusterMap()));
      } else if (nowNanos - sendNanos > RECONNECT_TIMEOUT_NANOS) {
        connection.close();
        probesByEndpoint.remove(endpoint, this);
      }
    }

    @Override
    public void handleFrame(BinaryReader reader) {
      long receiveNanos = nanoClock.getAsLong();
      ReplyFrame frame = ReplyFrame.decode(reader);
      if (sendNanos != null && frame.serverMicros() > 0) {
        sampleHandler.accept(
            new Sample(
                endpoint,
                sendNanos,
                receiveNanos,
                frame.serverMicros(),
                frame.maxClockSkewMicros()));
      }
      sendNanos = null;
    }

    @Override
    public void handleClose(String reason, boolean isRefused) {
      probesByEndpoint.remove(endpoint, this);
    }
  }
}
