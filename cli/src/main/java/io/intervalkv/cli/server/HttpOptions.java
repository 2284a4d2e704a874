package io.intervalkv.cli.server;

import io.intervalkv.cli.monitoring.MonitoringServer;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.server.formation.NodeStartupException;
import io.intervalkv.transport.tls.ListenerPolicy;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The monitoring listener of a node, a gateway or a proxy. */
final class HttpOptions {
  private static final int DEFAULT_PORT_OFFSET = 1000;
  private static final String OFF = "off";

  interface ServerFactory {
    MonitoringServer startServer(NodeAddress address) throws IOException;
  }

  @Option(
      names = "--http-listen",
      paramLabel = "HOST:PORT|off",
      description =
          "Address of /health, /ready and /metrics. Default: 127.0.0.1 at the port of --listen plus 1000.")
  @Nullable String httpAddress;

  void checkAddress(boolean hasTls, boolean isInsecure) {
    if (httpAddress != null && !httpAddress.equals(OFF)) {
      ListenerPolicy.checkAddress(
          "--http-listen", NodeAddress.parse(httpAddress), hasTls, isInsecure);
    }
  }

  /**
   * Returns null if the listener is off, or if its default address is not available.
   *
   * @param serviceCloser runs before this throws, which it does for an explicit address
   */
  @Nullable MonitoringServer startServer(
      int servicePort, ServerFactory factory, Runnable serviceCloser) {
    if (OFF.equals(httpAddress)) {
      return null;
    }
    String address =
        Objects.requireNonNullElse(httpAddress, "127.0.0.1:" + (servicePort + DEFAULT_PORT_OFFSET));
    try {
      return factory.startServer(NodeAddress.parse(address));
    } catch (IOException | IllegalArgumentException exception) {
      String message =
          "cannot listen on %s for monitoring: %s; set --http-listen"
              .formatted(address, exception.getMessage());
      if (httpAddress != null) {
        serviceCloser.run();
        throw new NodeStartupException(message, exception);
      }
      // A port that the operator did not choose is no reason to lose a service.
      LoggerFactory.getLogger(HttpOptions.class).warn("The process {}", message);
      return null;
    }
  }
}
