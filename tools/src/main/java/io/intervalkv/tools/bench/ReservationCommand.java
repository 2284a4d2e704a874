package io.intervalkv.tools.bench;

import io.intervalkv.bench.cluster.CpuList;
import io.intervalkv.bench.fault.Fault;
import io.intervalkv.bench.machine.MachineSettings;
import io.intervalkv.bench.plot.PlotSecond;
import io.intervalkv.bench.plot.RunPlot;
import io.intervalkv.bench.run.BenchmarkResult;
import io.intervalkv.bench.run.BenchmarkSettings;
import io.intervalkv.bench.run.ClusterSelection;
import io.intervalkv.bench.run.HighestRateBenchmark;
import io.intervalkv.bench.run.HistoryCheck;
import io.intervalkv.bench.run.ReservationBenchmark;
import io.intervalkv.bench.run.ReservationJson;
import io.intervalkv.bench.run.ReservationText;
import io.intervalkv.bench.run.SessionFlags;
import io.intervalkv.bench.run.TimelineReport;
import io.intervalkv.bench.store.ReservationKeys;
import io.intervalkv.bench.workload.Burst;
import io.intervalkv.bench.workload.OverloadedKeys;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.bench.workload.UpdateMode;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.protocol.cluster.NodeAddress;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "reservation",
    sortOptions = false,
    description = {
      "Book and release 2 to 11 resources per transaction at a fixed rate, then verify the data."
          + " Writes only to the namespaces '"
          + ReservationKeys.NAMESPACE
          + "' and '"
          + ReservationKeys.SHIPMENT_NAMESPACE
          + "'. Exits with 6 after a violation."
    })
final class ReservationCommand implements Callable<Integer> {
  @Mixin WorkloadOptions options;
  @Mixin UpdateModeOptions updateModeOptions;

  @Mixin MachineOptions machineOptions;

  @Option(
      names = "--keys",
      paramLabel = "N",
      description = "Resources. Default: 400 for each request per second.")
  @Nullable Integer keyCount;

  @Option(
      names = "--keys-per-transaction",
      paramLabel = "N",
      description = "Keys of each transaction, its shipment included. Default: 3 to 12.")
  int keysPerTransaction = ReservationParameters.RANDOM_KEY_COUNT;

  @Option(
      names = "--reuse-data",
      description = "Skip the load if an earlier run has loaded at least --keys resources.")
  boolean isDataReused;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Bookings plus releases per second. Default: ${DEFAULT-VALUE}.")
  int rate = 1000;

  @Option(
      names = "--find-rate",
      description =
          "Repeat the run, starting at --rate, to find the highest rate within the limits.")
  boolean isRateSearched;

  @Option(
      names = "--skew",
      paramLabel = "X",
      description = "Zipf exponent inside the hot set. Default: ${DEFAULT-VALUE}.")
  double skew = BenchmarkSettings.DEFAULT_SKEW;

  @Option(
      names = "--max-key-write-rate",
      paramLabel = "N",
      description =
          "Report apart the requests that avoid keys with more writes per second. Default: ${DEFAULT-VALUE}.")
  int maxKeyWriteRate = OverloadedKeys.DEFAULT_MAX_WRITE_RATE;

  @Option(
      names = "--outage-shards",
      paramLabel = "ID",
      split = ",",
      description =
          "Report apart the requests that avoid these shards, which you make unavailable.")
  List<Integer> outageShardIds = List.of();

  @Option(
      names = "--capacity",
      paramLabel = "N",
      description = "Initial capacity of each resource. Default: ${DEFAULT-VALUE}.")
  int capacity = BenchmarkSettings.DEFAULT_CAPACITY;

  @Option(names = "--seed", paramLabel = "N", description = "Workload seed. Default: random.")
  long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--client-processes",
      paramLabel = "N",
      description = "Load-generating JVMs on this machine. Default: from its rate and cores.")
  @Nullable Integer clientProcessCount;

  @Option(
      names = "--client-cpus",
      paramLabel = "LIST",
      description = "Pin the load-generating JVMs to these CPUs, such as 16-31.")
  String clientCpus = CpuList.INHERITED.text();

  @Option(
      names = "--sessions",
      paramLabel = "N",
      description =
          "Sessions of all client processes and machines, which share no connection. Default: one per process.")
  @Nullable Integer sessionCount;

  @Option(
      names = "--blocking",
      description = "Use the blocking API, with a virtual thread per request.")
  boolean isBlocking;

  @Option(
      names = "--proxy",
      description =
          "Connect the sessions of each machine through a proxy process, whose cost counts as the clients'.")
  boolean hasProxy;

  @Option(
      names = "--gateway",
      paramLabel = "HOST:PORT",
      description = "Make each session a plaintext connection to this running gateway.")
  @Nullable String gateway;

  @Option(names = "--idempotency-keys", description = "Give each request an idempotency key.")
  boolean hasIdempotencyKeys;

  @Option(
      names = "--fault",
      paramLabel = "NAME",
      description =
          "client-death; with a temporary cluster also kill-all, stalls, no-stalls, random, rolling-restart, membership, and KIND-leader or KIND-follower"
              + " for kill, pause, partition, one-way-partition, slow-link, slow-disk and wipe-disk. Default: none.")
  String fault = Fault.NONE.toString();

  @Option(
      names = "--burst-rate",
      paramLabel = "N",
      description = "Rate of one burst, after a third of the measured period. Default: no burst.")
  @Nullable Integer burstRate;

  @Option(
      names = "--burst-seconds",
      paramLabel = "N",
      description = "Length of the burst. Default: 5.")
  @Nullable Integer burstSeconds;

  @Option(
      names = "--check-history",
      negatable = true,
      description =
          "Check serializability and session order. Default: for a sample of the keys in a large run.")
  @Nullable Boolean isHistoryChecked;

  @Option(
      names = "--no-compare-replicas",
      description = "Skip the comparison of the replicas, which reads all data of the cluster.")
  boolean isComparisonSkipped;

  @Option(
      names = "--timeline",
      paramLabel = "FILE",
      description = "Write a CSV file with one row per second.")
  @Nullable Path timelineFile;

  @Mixin ReportOptions reportOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    BenchmarkSettings settings = createSettings(options.selectCluster(), rate, 0);
    if (!settings.machine().isCoordinator() && !isRateSearched) {
      var _ = ReservationBenchmark.runBenchmark(settings, System.err::println);
      return ExitCode.SUCCESS;
    }
    reportOptions.checkFiles();
    BenchmarkResult result;
    // Opened first, so that an invalid path does not discard a complete run.
    try (Writer timeline =
        timelineFile == null ? Writer.nullWriter() : Files.newBufferedWriter(timelineFile)) {
      result =
          isRateSearched
              ? HighestRateBenchmark.findHighestRate(
                  settings, this::createSettings, System.err::println)
              : ReservationBenchmark.runBenchmark(settings, System.err::println).orElseThrow();
      timeline.write(TimelineReport.formatResult(result));
    }
    System.out.print(
        options.isJson
            ? ReservationJson.formatResult(result) + "\n"
            : ReservationText.formatResult(result));
    reportOptions.writeReport(
        new RunPlot(
            String.format(
                Locale.ROOT,
                "%,d reservations per second on %d nodes and %d shards",
                result.settings().rate(),
                result.nodeCount(),
                result.shardCount()),
            result.timeline().getMeasurementStartMillis(),
            PlotSecond.summarizeSeconds(result.performance()),
            result.faults().events(),
            ReservationText.formatResult(result)));
    return result.verification().violationCount() == 0 ? ExitCode.SUCCESS : ExitCode.VIOLATION;
  }

  private HistoryCheck selectHistoryCheck() {
    if (isHistoryChecked == null) {
      return HistoryCheck.AUTOMATIC;
    }
    return isHistoryChecked ? HistoryCheck.ALL_KEYS : HistoryCheck.NONE;
  }

  private BenchmarkSettings createSettings(ClusterSelection cluster, int runRate, int runIndex) {
    if (burstRate == null && burstSeconds != null) {
      throw new IllegalArgumentException("--burst-seconds needs --burst-rate");
    }
    Burst burst =
        burstRate == null
            ? Burst.NONE
            : new Burst(burstRate, Objects.requireNonNullElse(burstSeconds, 5));
    MachineSettings machine = machineOptions.createSettings();
    CpuList cpus = new CpuList(clientCpus);
    SessionFlags sessions =
        new SessionFlags(
            sessionCount,
            isBlocking,
            hasProxy,
            hasIdempotencyKeys,
            gateway == null ? null : NodeAddress.parse(gateway));
    return new BenchmarkSettings(
        cluster,
        machine,
        Objects.requireNonNullElse(keyCount, BenchmarkSettings.computeDefaultKeyCount(rate)),
        capacity,
        skew,
        seed + runIndex,
        runRate,
        options.warmupSeconds,
        options.seconds,
        Objects.requireNonNullElse(
            clientProcessCount,
            Math.min(
                BenchmarkSettings.computeDefaultClientProcessCount(
                    runRate, machine, cpus, sessions.isBlocking()),
                sessions.computeMaxProcessCount(machine))),
        cpus,
        sessions,
        Fault.parseFault(fault),
        selectHistoryCheck(),
        !isComparisonSkipped,
        keysPerTransaction,
        isDataReused
            || (runIndex > 0 && updateModeOptions.getUpdateMode() != UpdateMode.COUNTER_ADD),
        updateModeOptions.getUpdateMode(),
        burst,
        maxKeyWriteRate,
        outageShardIds);
  }
}
