package io.intervalkv.tools.bench;

import io.intervalkv.bench.hotkey.HotKeyBenchmark;
import io.intervalkv.bench.hotkey.HotKeyResult;
import io.intervalkv.bench.plot.PlotSecond;
import io.intervalkv.bench.plot.RunPlot;
import io.intervalkv.bench.store.ReservationKeys;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.protocol.ArgumentChecks;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "hot-key",
    sortOptions = false,
    description =
        "Increment one record or counter, then verify its value. Writes only to the namespace '"
            + ReservationKeys.NAMESPACE
            + "'. Exits with 6 after a violation.")
final class HotKeyCommand implements Callable<Integer> {
  private static final int DEFAULT_CLIENT_COUNT = 8;

  @Mixin WorkloadOptions options;
  @Mixin UpdateModeOptions updateModeOptions;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Increments per second, in an open loop.")
  @Nullable Integer rate;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description =
          "Concurrent increments, in a closed loop. Default without --rate: "
              + DEFAULT_CLIENT_COUNT
              + ".")
  @Nullable Integer clientCount;

  @Mixin ReportOptions reportOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (rate != null && clientCount != null) {
      throw new IllegalArgumentException("--rate cannot be used with --clients");
    }
    if (clientCount != null) {
      ArgumentChecks.checkMinimum("--clients", clientCount, 1);
    }
    HotKeyBenchmark.Settings settings =
        new HotKeyBenchmark.Settings(
            options.selectCluster(),
            updateModeOptions.getUpdateMode(),
            Objects.requireNonNullElse(rate, 0),
            rate != null ? 0 : Objects.requireNonNullElse(clientCount, DEFAULT_CLIENT_COUNT),
            options.warmupSeconds,
            options.seconds);
    reportOptions.checkFiles();
    HotKeyResult result = HotKeyBenchmark.runBenchmark(settings, System.err::println);
    System.out.print(options.isJson ? result.formatJson() + "\n" : result.formatText());
    reportOptions.writeReport(
        new RunPlot(
            "Increments of one key",
            result.timeline().getMeasurementStartMillis(),
            PlotSecond.summarizeSeconds(result.performance()),
            List.of(),
            result.formatText()));
    return result.violations().isEmpty() ? ExitCode.SUCCESS : ExitCode.VIOLATION;
  }
}
