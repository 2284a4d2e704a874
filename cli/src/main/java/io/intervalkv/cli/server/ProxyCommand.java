package io.intervalkv.cli.server;

import io.intervalkv.cli.ConnectOptions;
import io.intervalkv.cli.monitoring.MonitoredRelay;
import io.intervalkv.cli.monitoring.MonitoringServer;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.scheduling.RealTimeScheduler;
import io.intervalkv.transport.netty.NettyProxy;
import io.intervalkv.transport.netty.ProxySettings;
import io.intervalkv.transport.tls.TlsDirectory;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "proxy",
    sortOptions = false,
    description =
        "Merge the traffic of this machine's sessions, in the foreground. Prints their connect string when it listens.")
public final class ProxyCommand implements Callable<Integer> {
  private static final int DEFAULT_PORT = 7200;

  @Mixin ConnectOptions connectOptions;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description =
          "Address to listen on, or unix:PATH for a Unix domain socket. Default: ${DEFAULT-VALUE}.")
  String listenAddress = "127.0.0.1:" + DEFAULT_PORT;

  @Mixin ListenerOptions listenerOptions;
  @Mixin HttpOptions httpOptions;

  @Option(
      names = "--loops",
      paramLabel = "N",
      description = "Event loop count. Default: one per 3 cores, and at most 8.")
  int loopCount = ProxySettings.getDefaultLoopCount();

  @Override
  public Integer call() throws IOException {
    NodeAddress address = NodeAddress.parseTcpOrUnix(listenAddress);
    ConnectString cluster = ConnectString.parse(connectOptions.getConnectString());
    TlsDirectory tls = TlsDirectory.openIfPresent(cluster.tlsDirectory());
    httpOptions.checkAddress(tls != null, listenerOptions.isInsecure);
    NettyProxy proxy =
        NettyProxy.start(
            new ProxySettings(
                address,
                cluster,
                listenerOptions.isPlaintext,
                listenerOptions.isInsecure,
                loopCount),
            RealTimeScheduler.startScheduler()::wrapThreadBody);
    MonitoredRelay service = MonitoredRelay.monitorProxy(proxy, tls);
    try (MonitoringServer _ =
        httpOptions.startServer(
            address.isUnixSocket() ? DEFAULT_PORT : address.port(),
            httpAddress -> MonitoringServer.startServer(httpAddress, service, tls),
            proxy::close)) {
      return ForegroundService.runService(
          proxy::close,
          proxy::awaitTermination,
          listenerOptions.parentPid,
          () -> System.out.println(address));
    }
  }
}
