package io.intervalkv.cli.server;

import io.intervalkv.cli.ConnectOptions;
import io.intervalkv.cli.monitoring.MonitoredRelay;
import io.intervalkv.cli.monitoring.MonitoringServer;
import io.intervalkv.gateway.GatewayServer;
import io.intervalkv.gateway.GatewaySettings;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.transport.tls.TlsDirectory;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "gateway",
    sortOptions = false,
    description = "Serve the gRPC interface in the foreground. Prints its address when it listens.")
public final class GatewayCommand implements Callable<Integer> {
  @Mixin ConnectOptions connectOptions;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Address to listen on. Default: ${DEFAULT-VALUE}.")
  String listenAddress = "127.0.0.1:7300";

  @Mixin ListenerOptions listenerOptions;
  @Mixin HttpOptions httpOptions;

  @Option(
      names = "--loops",
      paramLabel = "N",
      description = "Event loop count. Default: one per 8 cores, and at most 8.")
  int loopCount = GatewaySettings.getDefaultLoopCount();

  @Option(
      names = "--max-calls",
      paramLabel = "N",
      description = "Limit of calls in progress. Default: ${DEFAULT-VALUE}.")
  int maxCallCount = GatewaySettings.DEFAULT_MAX_CALL_COUNT;

  @Override
  public Integer call() throws IOException {
    NodeAddress address = NodeAddress.parse(listenAddress);
    ConnectString cluster = ConnectString.parse(connectOptions.getConnectString());
    TlsDirectory tls = TlsDirectory.openIfPresent(cluster.tlsDirectory());
    httpOptions.checkAddress(tls != null, listenerOptions.isInsecure);
    GatewayServer server =
        GatewayServer.start(
            new GatewaySettings(
                address,
                cluster,
                listenerOptions.isPlaintext,
                listenerOptions.isInsecure,
                loopCount,
                maxCallCount,
                GatewaySettings.getDefaultMaxBufferedBytes()));
    MonitoredRelay service = MonitoredRelay.monitorGateway(server, tls);
    try (MonitoringServer _ =
        httpOptions.startServer(
            address.port(),
            httpAddress -> MonitoringServer.startServer(httpAddress, service, tls),
            server::close)) {
      return ForegroundService.runService(
          server::close,
          server::awaitTermination,
          listenerOptions.parentPid,
          () -> System.out.println(address));
    }
  }
}
