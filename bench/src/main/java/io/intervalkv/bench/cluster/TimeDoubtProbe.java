package io.intervalkv.bench.cluster;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.message.NodeStatus;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.protocol.message.Reply;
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

/**
 * Reports the periods in which a leader is not synchronized with the cluster time. It asks every
 * node for its status on its own thread, so that a silent node delays no other answer.
 */
public final class TimeDoubtProbe implements AutoCloseable {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long RECONNECT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Receives each period. Periods may overlap. */
  public interface DoubtHandler {
    void handleDoubt(long beginNanos, long endNanos);
  }

  private final NettyEventLoop loop;
  private final Supplier<ClusterMap> mapSource;
  private final LongSupplier nanoClock;
  private final DoubtHandler doubtHandler;
  private final Map<Integer, EndpointProbe> probesByEndpoint = new HashMap<>();

  public TimeDoubtProbe(
      String connectString,
      Supplier<ClusterMap> mapSource,
      LongSupplier nanoClock,
      DoubtHandler doubtHandler,
      Consumer<Throwable> errorHandler) {
    this.mapSource = mapSource;
    this.nanoClock = nanoClock;
    this.doubtHandler = doubtHandler;
    this.loop =
        new NettyEventLoop(
            "time-doubt-probe",
            /* isDaemon= */ true,
            TlsDirectory.openIfPresent(ConnectString.parse(connectString).tlsDirectory()),
            errorHandler);
    loop.execute(this::probeEndpoints);
  }

  private void probeEndpoints() {
    ClusterMap map = mapSource.get();
    for (NodeInfo node : map.getNodes()) {
      probesByEndpoint
          .computeIfAbsent(
              Endpoints.createEndpoint(node.nodeId(), 0),
              endpoint -> new EndpointProbe(map, endpoint))
          .sendRequest();
    }
    loop.schedule(PERIOD_NANOS, this::probeEndpoints);
  }

  /** Returns after the last call of the doubt handler. */
  @Override
  public void close() {
    loop.close();
    loop.awaitTermination();
  }

  private static boolean isLeadingInDoubt(NodeStatus status) {
    return status.loops().stream().anyMatch(loop -> loop.timeUncertaintyMicros() == 0)
        && status.replicas().stream()
            .anyMatch(replica -> replica.role() == ReplicaStatus.Role.LEADER);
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
        connection.send(new RequestFrame(1, 0, 0, new Request.GetStatus()));
      } else if (nowNanos - sendNanos > RECONNECT_TIMEOUT_NANOS) {
        connection.close();
        probesByEndpoint.remove(endpoint, this);
      }
    }

    @Override
    public void handleFrame(BinaryReader reader) {
      long receiveNanos = nanoClock.getAsLong();
      ReplyFrame frame = ReplyFrame.decode(reader);
      if (sendNanos != null
          && frame.reply() instanceof Reply.StatusReply reply
          && isLeadingInDoubt(reply.status())) {
        // The doubt may have begun just after the previous answer, and last until the next one.
        doubtHandler.handleDoubt(sendNanos - 2 * PERIOD_NANOS, receiveNanos + 2 * PERIOD_NANOS);
      }
      sendNanos = null;
    }

    @Override
    public void handleClose(String reason, boolean isRefused) {
      probesByEndpoint.remove(endpoint, this);
    }
  }
}
