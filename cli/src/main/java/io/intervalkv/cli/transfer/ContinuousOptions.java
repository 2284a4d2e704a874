package io.intervalkv.cli.transfer;

import io.intervalkv.backup.ContinuousBackup;
import io.intervalkv.cli.monitoring.MonitoredBackup;
import io.intervalkv.cli.monitoring.MonitoringServer;
import io.intervalkv.cli.server.ForegroundService;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.transport.tls.ListenerPolicy;
import io.intervalkv.transport.tls.TlsDirectory;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of a backup that runs as a service. */
final class ContinuousOptions {
  @Option(
      names = "--continuous",
      description =
          "Also copy each later change, until the process is stopped. The same command continues it.")
  boolean isContinuous;

  @Option(
      names = "--http-listen",
      paramLabel = "HOST:PORT",
      description = "With --continuous: the address of /health, /ready and /metrics.")
  @Nullable String httpAddress;

  @Option(names = "--insecure", description = "Allow --http-listen beyond loopback without TLS.")
  boolean isInsecure;

  void checkFlags() {
    if (httpAddress != null && !isContinuous) {
      throw new IllegalArgumentException("--http-listen needs --continuous");
    }
  }

  /** Returns only by an exception. */
  void runBackup(ContinuousBackup backup, Duration pinDuration, String connectString)
      throws IOException, InterruptedException {
    // The store has all the progress, so a signal may end the process at any time.
    ForegroundService.beginStartup();
    try (MonitoringServer _ = startMonitoring(backup, connectString)) {
      backup.runBackup(pinDuration);
    } finally {
      ForegroundService.endStartup();
    }
  }

  private @Nullable MonitoringServer startMonitoring(ContinuousBackup backup, String connectString)
      throws IOException {
    if (httpAddress == null) {
      return null;
    }
    NodeAddress address = NodeAddress.parse(httpAddress);
    TlsDirectory tls =
        TlsDirectory.openIfPresent(ConnectString.parse(connectString).tlsDirectory());
    ListenerPolicy.checkAddress("--http-listen", address, tls != null, isInsecure);
    try {
      return MonitoringServer.startServer(address, new MonitoredBackup(backup), tls);
    } catch (IOException exception) {
      throw new IOException(
          "cannot listen on --http-listen %s: %s".formatted(address, exception.getMessage()),
          exception);
    }
  }
}
