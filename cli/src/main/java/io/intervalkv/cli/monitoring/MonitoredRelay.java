package io.intervalkv.cli.monitoring;

import io.intervalkv.gateway.GatewayServer;
import io.intervalkv.protocol.access.AccessList;
import io.intervalkv.transport.netty.NettyProxy;
import io.intervalkv.transport.netty.NettyServer;
import io.intervalkv.transport.netty.ServiceProbe;
import io.intervalkv.transport.tls.TlsDirectory;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reports the state of a gateway or a proxy, which both only relay requests to the nodes. */
public final class MonitoredRelay implements MonitoredService {
  private final ServiceProbe probe;
  private final @Nullable TlsDirectory tls;
  private final Consumer<MetricList> metricSource;

  private MonitoredRelay(
      ServiceProbe probe, @Nullable TlsDirectory tls, Consumer<MetricList> metricSource) {
    this.probe = probe;
    this.tls = tls;
    this.metricSource = metricSource;
  }

  public static MonitoredRelay monitorGateway(GatewayServer gateway, @Nullable TlsDirectory tls) {
    return new MonitoredRelay(
        gateway.getProbe(),
        tls,
        metrics -> {
          GatewayServer.Load load = gateway.getLoad();
          Map<Labels, Long> responseCounts = new HashMap<>();
          load.responseCounts()
              .forEach((result, count) -> responseCounts.put(Labels.of("result", result), count));
          metrics.addCounters(
              "gateway_responses",
              "Responses of transactions, by result or error code.",
              responseCounts);
          metrics.addGauge("gateway_calls", "Calls in progress.", load.callCount());
          metrics.addGauge(
              "gateway_buffered_bytes",
              "Bytes that these calls hold.",
              (double) load.bufferedBytes());
        });
  }

  public static MonitoredRelay monitorProxy(NettyProxy proxy, @Nullable TlsDirectory tls) {
    return new MonitoredRelay(
        proxy.getProbe(),
        tls,
        metrics -> {
          NettyServer listener = proxy.getListener();
          metrics.addGauge(
              "proxy_sessions", "Open sockets of sessions.", listener.getSharedConnectionCount());
          metrics.addCounters(
              "proxy_refused_connections",
              "Connections that exceeded a limit.",
              Map.of(Labels.EMPTY, listener.getRefusedConnectionCount()));
          metrics.addCounters(
              "proxy_socket_writes",
              "Writes to sessions and to nodes.",
              Map.of(Labels.EMPTY, proxy.getSocketWriteCount()));
        });
  }

  @Override
  public @Nullable String findHealthError() {
    return probe.measureBusyTimes().isEmpty() ? "an event loop does not answer" : null;
  }

  @Override
  public @Nullable String findReadinessError() {
    Optional<String> error = probe.findReadinessError().join();
    return error.isPresent() ? error.get() : findHealthError();
  }

  @Override
  public AccessList getAccessList() {
    return probe.getAccessList();
  }

  @Override
  public MetricSnapshots collectMetrics(boolean canNameKeys) {
    MetricList metrics = new MetricList();
    List<Duration> busyTimes = probe.measureBusyTimes();
    boolean isReady = !busyTimes.isEmpty() && probe.findReadinessError().join().isEmpty();
    metrics.addGauge("relay_ready", "1 if /ready succeeds.", isReady ? 1 : 0);
    Map<Labels, Double> busySeconds = new HashMap<>();
    for (int index = 0; index < busyTimes.size(); index++) {
      busySeconds.put(
          Labels.of("loop", String.valueOf(index)), busyTimes.get(index).toNanos() / 1e9);
    }
    metrics.addCounters(
        "loop_busy_seconds", "Time for which the event loop has not waited for work.", busySeconds);
    metrics.addCertificateExpiry(tls);
    metricSource.accept(metrics);
    return metrics.createSnapshots();
  }
}
