package io.intervalkv.cli.server;

import io.intervalkv.cli.ConnectOptions;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.transport.netty.NettyProxy;
import io.intervalkv.transport.netty.ProxySettings;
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
  @Mixin ConnectOptions connectOptions;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description =
          "Address to listen on, or unix:PATH for a Unix domain socket. Default: ${DEFAULT-VALUE}.")
  String listenAddress = "127.0.0.1:7200";

  @Mixin ListenerOptions listenerOptions;

  @Option(
      names = "--loops",
      paramLabel = "N",
      description = "Event loop count. Default: one per 3 cores, and at most 8.")
  int loopCount = ProxySettings.getDefaultLoopCount();

  @Override
  public Integer call() throws IOException {
    NodeAddress address = NodeAddress.parseTcpOrUnix(listenAddress);
    NettyProxy proxy =
        NettyProxy.start(
            new ProxySettings(
                address,
                ConnectString.parse(connectOptions.getConnectString()),
                listenerOptions.isPlaintext,
                listenerOptions.isInsecure,
                loopCount));
    return ForegroundService.runService(
        proxy::close,
        proxy::awaitTermination,
        listenerOptions.parentPid,
        () -> System.out.println(address));
  }
}
