package io.intervalkv.tools.bench;

import io.intervalkv.bench.cluster.CpuList;
import io.intervalkv.bench.fault.Fault;
import io.intervalkv.bench.machine.MachineSettings;
import io.intervalkv.bench.measurement.PerformanceSummary;
import io.intervalkv.bench.run.BenchmarkResult;
import io.intervalkv.bench.run.BenchmarkSettings;
import io.intervalkv.bench.run.ClusterSelection;
import io.intervalkv.bench.run.HistoryCheck;
import io.intervalkv.bench.run.ReservationBenchmark;
import io.intervalkv.bench.run.ReservationText;
import io.intervalkv.bench.run.SessionFlags;
import io.intervalkv.bench.verification.VerificationResult;
import io.intervalkv.bench.workload.Burst;
import io.intervalkv.bench.workload.OverloadedKeys;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.bench.workload.UpdateMode;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.localcluster.LocalClusterSettings;
import io.intervalkv.protocol.cluster.ServerDefaults;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** A reservation benchmark with a fault, small enough for 2 cores. */
@Command(
    name = "demo",
    description =
        "Start a temporary cluster, run reservations, kill a node meanwhile, and verify the data.")
public final class DemoCommand implements Callable<Integer> {
  private static final int RATE_PER_CORE = 50;
  private static final int MAX_RATE = 1000;
  private static final int WARMUP_SECONDS = 4;
  private static final int SECONDS = 9;

  @Override
  public Integer call() throws IOException, InterruptedException {
    int rate = Math.min(MAX_RATE, RATE_PER_CORE * Runtime.getRuntime().availableProcessors());
    BenchmarkSettings settings =
        new BenchmarkSettings(
            new ClusterSelection(
                null,
                LocalClusterSettings.DEFAULT_NODE_COUNT,
                ServerDefaults.SHARD_COUNT,
                0,
                CpuList.INHERITED,
                null,
                /* hasTls= */ false),
            MachineSettings.SINGLE,
            BenchmarkSettings.computeDefaultKeyCount(rate),
            BenchmarkSettings.DEFAULT_CAPACITY,
            BenchmarkSettings.DEFAULT_SKEW,
            new SplittableRandom().nextInt(Integer.MAX_VALUE),
            rate,
            WARMUP_SECONDS,
            SECONDS,
            BenchmarkSettings.computeDefaultClientProcessCount(
                rate, MachineSettings.SINGLE, CpuList.INHERITED, /* isBlocking= */ false),
            CpuList.INHERITED,
            SessionFlags.DEFAULT,
            Fault.KILL_LEADER,
            HistoryCheck.ALL_KEYS,
            /* areReplicasCompared= */ true,
            ReservationParameters.RANDOM_KEY_COUNT,
            false,
            UpdateMode.READ_FOR_UPDATE,
            Burst.NONE,
            OverloadedKeys.DEFAULT_MAX_WRITE_RATE,
            List.of());
    System.out.println(
        """
        IntervalKV demo: each transaction books or releases 2 to 11 resources on different shards.
        One of the three nodes is killed during the run.
        """);
    BenchmarkResult result =
        ReservationBenchmark.runBenchmark(settings, System.out::println).orElseThrow();
    VerificationResult verification = result.verification();
    if (verification.violationCount() > 0) {
      System.out.print("\nThe verification FAILED.\n" + ReservationText.formatResult(result));
      return ExitCode.VIOLATION;
    }
    PerformanceSummary performance = result.performance();
    System.out.printf(
        Locale.ROOT,
        """

        Committed %,d of %,d transactions, with a median commit time of %.1f ms (p99 %.1f ms).
        The killed node led %d of %d shards. The slowest request took %,.0f ms.
        Verified %,d resources and %,d shipments: no violation, so no double booking and no lost shipment.
        The temporary cluster is removed. To start one that stays:
          bin/intervalkv cluster start --directory /tmp/intervalkv
        """,
        performance.getRequestCounts().committed(),
        performance.getRequestCounts().total(),
        performance.getCommitLatency().p50(),
        performance.getCommitLatency().p99(),
        result.faults().ledShardCount(),
        result.shardCount(),
        performance.getEndToEndLatency().max(),
        verification.resourceCount(),
        verification.shipmentIdCount());
    return ExitCode.SUCCESS;
  }
}
