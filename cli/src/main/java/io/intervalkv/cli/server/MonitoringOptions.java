package io.intervalkv.cli.server;

import io.intervalkv.cli.monitoring.MonitoringServer;
import io.intervalkv.protocol.ArgumentChecks;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.server.formation.NodeStartupException;
import io.intervalkv.server.runtime.NodeServer;
import io.intervalkv.transport.diagnostics.SlowLog;
import io.intervalkv.transport.tls.ListenerPolicy;
import io.intervalkv.transport.tls.TlsDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The monitoring settings of one node. */
final class MonitoringOptions {
  private static final int DEFAULT_PORT_OFFSET = 1000;
  private static final String OFF = "off";

  @Option(
      names = "--http-listen",
      paramLabel = "HOST:PORT|off",
      description =
          "Address of /health, /ready and /metrics. Default: 127.0.0.1 at the port of --listen plus 1000.")
  @Nullable String httpAddress;

  @Option(
      names = "--slow-transaction-ms",
      paramLabel = "MS",
      description =
          "Log reads, prepares and undecided votes that take this long. Default: ${DEFAULT-VALUE}.")
  int slowMillis = (int) SlowLog.DEFAULT_THRESHOLD.toMillis();

  Duration getSlowThreshold() {
    ArgumentChecks.checkMinimum("--slow-transaction-ms", slowMillis, 1);
    return Duration.ofMillis(slowMillis);
  }

  void checkAddress(boolean hasTls, boolean isInsecure) {
    if (httpAddress != null && !httpAddress.equals(OFF)) {
      ListenerPolicy.checkAddress(
          "--http-listen", NodeAddress.parse(httpAddress), hasTls, isInsecure);
    }
  }

  /** Returns null if the listener is off, or if its default address is not available. */
  @Nullable MonitoringServer startServer(
      NodeAddress listenAddress, NodeServer node, Path dataDirectory, @Nullable TlsDirectory tls) {
    if (OFF.equals(httpAddress)) {
      return null;
    }
    String address =
        Objects.requireNonNullElse(
            httpAddress, "127.0.0.1:" + (listenAddress.port() + DEFAULT_PORT_OFFSET));
    try {
      return MonitoringServer.startServer(NodeAddress.parse(address), node, dataDirectory, tls);
    } catch (IOException | IllegalArgumentException exception) {
      String message =
          "cannot listen on %s for monitoring: %s; set --http-listen"
              .formatted(address, exception.getMessage());
      if (httpAddress != null) {
        node.close();
        throw new NodeStartupException(message, exception);
      }
      // A port that the operator did not choose is no reason to lose a replica.
      LoggerFactory.getLogger(MonitoringOptions.class).warn("The node {}", message);
      return null;
    }
  }
}
