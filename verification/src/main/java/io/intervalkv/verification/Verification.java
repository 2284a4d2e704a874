package io.intervalkv.verification;

import io.intervalkv.bench.cluster.ClusterFeature;
import io.intervalkv.bench.cluster.InstrumentedCluster;
import io.intervalkv.localcluster.LocalClusterSettings;
import io.intervalkv.localcluster.NodeProcess;
import io.intervalkv.verification.check.HistoryChecker;
import io.intervalkv.verification.check.Report;
import io.intervalkv.verification.history.Attempt.Status;
import io.intervalkv.verification.history.Event;
import io.intervalkv.verification.history.RecordFormat;
import io.intervalkv.verification.load.ChildProcesses;
import io.intervalkv.verification.load.Load;
import io.intervalkv.verification.load.Recorder;
import io.intervalkv.verification.load.Threads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Records a run, and checks the record.
 *
 * @param seed selects the faults and the requests; thread scheduling still varies between runs
 * @param recordFile created or replaced
 */
public record Verification(
    Duration duration,
    int requestsPerSecond,
    long seed,
    Path recordFile,
    Consumer<String> progress) {
  private static final Duration PROGRESS_PERIOD = Duration.ofSeconds(10);
  private static final Duration FINAL_PHASE_TIMEOUT = Duration.ofMinutes(5);

  /** Each replacement of a node uses one. */
  private static final int SPARE_NODE_COUNT = 4;

  /** Longer than the faults that expect an unchanged placement. */
  private static final Duration REBUILD_DELAY = Duration.ofSeconds(20);

  /** Checks the record of an earlier run. */
  public static Report checkRecord(Path recordFile) throws IOException {
    return HistoryChecker.checkEvents(RecordFormat.readEvents(recordFile));
  }

  /**
   * Loads a cluster into which someone else injects faults.
   *
   * @param hasBackups whether to run the checks that read all rows of the cluster: backup, restore,
   *     export, import, change feeds and the comparison of replicas
   */
  public Report verifyRunningCluster(String connectString, boolean hasBackups) throws IOException {
    return recordAndCheck(connectString, null, hasBackups);
  }

  /** Injects faults into a temporary cluster. After a failure, its logs are beside the record. */
  public Report verifyLocalCluster(int nodeCount, int shardCount) throws IOException {
    int totalNodeCount = nodeCount + SPARE_NODE_COUNT;
    try (InstrumentedCluster cluster =
        InstrumentedCluster.startTemporary(
            LocalClusterSettings.createWithFreePorts(totalNodeCount, shardCount)
                .withNodeCounts(totalNodeCount, nodeCount)
                .withDistinctHosts(seed % 2 == 0)
                .withExtraServerFlags(
                    List.of("--rebuild-delay", Long.toString(REBUILD_DELAY.toSeconds()))),
            Set.of(
                ClusterFeature.NETWORK_FAULTS,
                ClusterFeature.DISK_FAULTS,
                ClusterFeature.CLOCK_SKEW))) {
      Report report = recordAndCheck(cluster.getConnectString(), cluster, true);
      if (!report.isPassed()) {
        for (NodeProcess node : cluster.getNodes()) {
          Path copy = Path.of(recordFile + ".node" + node.getNumber() + ".log");
          if (Files.exists(node.getLogFile())) {
            Files.copy(node.getLogFile(), copy, StandardCopyOption.REPLACE_EXISTING);
          }
        }
      }
      return report;
    }
  }

  private Report recordAndCheck(
      String connectString, @Nullable InstrumentedCluster cluster, boolean hasBackups)
      throws IOException {
    String namespace = "verify-" + UUID.randomUUID();
    progress.accept("seed=" + seed + " namespace=" + namespace + " record=" + recordFile);
    try (Recorder recorder = new Recorder(RecordFormat.createWriter(recordFile));
        Load load = new Load(connectString, namespace, recorder)) {
      Consumer<String> timedProgress =
          line ->
              progress.accept(
                  "%5d s  %s".formatted(TimeUnit.NANOSECONDS.toSeconds(recorder.getNanos()), line));
      SplittableRandom random = new SplittableRandom(seed);
      if (hasBackups) {
        load.startFeeds(new SplittableRandom(seed).split());
      }
      load.start(requestsPerSecond, random.split());
      if (hasBackups) {
        load.startBackups(new SplittableRandom(seed).split());
      }
      long endNanos = recorder.getNanos() + duration.toNanos();
      boolean isClusterIntact = true;
      if (cluster == null) {
        reportProgressUntil(endNanos, () -> false, recorder, timedProgress);
        load.stop();
      } else {
        FaultInjector injector = new FaultInjector(cluster, load, recorder, random, timedProgress);
        CompletableFuture<Boolean> injection =
            CompletableFuture.supplyAsync(
                () -> injector.injectFaultsUntil(endNanos),
                task -> Thread.ofPlatform().daemon().start(task));
        reportProgressUntil(endNanos, injection::isDone, recorder, timedProgress);
        isClusterIntact = injection.join();
        load.stop();
        isClusterIntact = isClusterIntact && injector.restartAllNodes();
      }
      load.runFinalPhase(isClusterIntact ? FINAL_PHASE_TIMEOUT : PROGRESS_PERIOD, timedProgress);
      if (hasBackups && isClusterIntact) {
        load.finishFeeds(timedProgress);
        timedProgress.accept("final phase: comparing replicas");
        recorder.record(compareReplicas(connectString));
        load.loadLastCopies(timedProgress);
      }
      recorder.record(new Event.RunEnd(cluster != null));
    }
    progress.accept("checking the record");
    return checkRecord(recordFile);
  }

  private static Event.ReplicaComparison compareReplicas(String connectString) {
    ChildProcesses.CommandResult result =
        ChildProcesses.runCommand(
            List.of("status", "--verify-replicas", "--connect", connectString),
            FINAL_PHASE_TIMEOUT);
    return new Event.ReplicaComparison(result.exitCode(), result.output());
  }

  private static void reportProgressUntil(
      long endNanos, BooleanSupplier isFinished, Recorder recorder, Consumer<String> progress)
      throws IOException {
    while (recorder.getNanos() < endNanos && !isFinished.getAsBoolean()) {
      Threads.sleep(
          Duration.ofNanos(Math.min(PROGRESS_PERIOD.toNanos(), endNanos - recorder.getNanos())));
      recorder.flush();
      progress.accept(
          Arrays.stream(Status.values())
              .map(
                  status ->
                      status.name().toLowerCase(Locale.ROOT)
                          + "="
                          + recorder.getAttemptCount(status))
              .collect(Collectors.joining(" ")));
    }
  }
}
