package io.intervalkv.tools.bench;

import io.intervalkv.bench.documents.DocumentBenchmark;
import io.intervalkv.bench.documents.DocumentResult;
import io.intervalkv.bench.documents.DocumentSettings;
import io.intervalkv.bench.plot.PlotSecond;
import io.intervalkv.bench.plot.RunPlot;
import io.intervalkv.cli.ExitCode;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "documents",
    sortOptions = false,
    description =
        "Read and update 3 to 12 large values per transaction at a fixed rate, and verify every read."
            + " Writes only to the namespace '"
            + DocumentBenchmark.NAMESPACE
            + "'. Exits with 6 after a violation.")
final class DocumentsCommand implements Callable<Integer> {
  @Mixin WorkloadOptions options;
  @Mixin MachineOptions machineOptions;

  @Option(names = "--keys", paramLabel = "N", description = "Documents. Default: ${DEFAULT-VALUE}.")
  int keyCount = 15_000;

  @Option(
      names = "--value-bytes",
      paramLabel = "N",
      description = "Size of every document. Default: 1 KiB to 1 MiB, with a mean of 33 KB.")
  int valueBytes;

  @Option(
      names = "--dataset",
      paramLabel = "N",
      description = "Concurrent runs on one cluster need different datasets. Default: 0.")
  int datasetIndex;

  @Option(
      names = "--reuse-data",
      description =
          "Skip the load if an earlier run has loaded at least --keys such documents, and resume an interrupted load.")
  boolean isDataReused;

  @Option(
      names = "--verify-all",
      negatable = true,
      description = "Read and check every document after the run. Default: for up to 1 GB.")
  @Nullable Boolean isFullVerificationRequested;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Reads plus updates per second. Default: ${DEFAULT-VALUE}.")
  int rate = 100;

  @Option(
      names = "--update-percent",
      paramLabel = "N",
      description = "Share of the requests that are updates. Default: ${DEFAULT-VALUE}.")
  int updatePercent = 20;

  @Option(
      names = "--sessions",
      paramLabel = "N",
      description =
          "Client sessions on this machine, with one thread each. Default: ${DEFAULT-VALUE}.")
  int sessionCount = 4;

  @Option(names = "--seed", paramLabel = "N", description = "Workload seed. Default: random.")
  long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

  @Mixin ReportOptions reportOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    DocumentSettings settings =
        new DocumentSettings(
            options.selectCluster(),
            machineOptions.createSettings(),
            datasetIndex,
            keyCount,
            valueBytes,
            isDataReused,
            isFullVerificationRequested,
            rate,
            updatePercent,
            sessionCount,
            seed,
            options.warmupSeconds,
            options.seconds);
    if (!settings.machine().isCoordinator()) {
      var _ = DocumentBenchmark.runBenchmark(settings, System.err::println);
      return ExitCode.SUCCESS;
    }
    reportOptions.checkFiles();
    DocumentResult result =
        DocumentBenchmark.runBenchmark(settings, System.err::println).orElseThrow();
    System.out.print(options.isJson ? result.formatJson() + "\n" : result.formatText());
    reportOptions.writeReport(
        new RunPlot(
            "Updates of documents",
            result.timeline().getMeasurementStartMillis(),
            PlotSecond.summarizeSeconds(result.updates()),
            List.of(),
            result.formatText()));
    return result.violationCount() == 0 ? ExitCode.SUCCESS : ExitCode.VIOLATION;
  }
}
