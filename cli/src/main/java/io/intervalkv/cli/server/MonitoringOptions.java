package io.intervalkv.cli.server;

import io.intervalkv.protocol.ArgumentChecks;
import io.intervalkv.transport.diagnostics.SlowLog;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The monitoring settings of one node. */
final class MonitoringOptions {
  @Mixin HttpOptions httpOptions = new HttpOptions();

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
}
