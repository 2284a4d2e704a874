package io.intervalkv.bench.run;

import io.intervalkv.admin.ReplicaComparison;
import io.intervalkv.bench.cluster.InstrumentedCluster;
import io.intervalkv.bench.fault.DyingSessions;
import io.intervalkv.bench.fault.FaultEvent;
import io.intervalkv.bench.fault.NodeFaultInjector;
import io.intervalkv.bench.machine.MachineGroup;
import io.intervalkv.bench.measurement.ClientMachineLoad;
import io.intervalkv.bench.measurement.ClusterMonitor;
import io.intervalkv.bench.measurement.PerformanceSummary;
import io.intervalkv.bench.measurement.StoreMonitor;
import io.intervalkv.bench.measurement.Timeline;
import io.intervalkv.bench.measurement.WindowStatistics;
import io.intervalkv.bench.run.BenchmarkResult.FaultResult;
import io.intervalkv.bench.store.PeerDriver;
import io.intervalkv.bench.store.ReservationStore;
import io.intervalkv.bench.store.SessionSettings;
import io.intervalkv.bench.verification.VerificationResult;
import io.intervalkv.bench.verification.Violations;
import io.intervalkv.bench.worker.WorkerProcess;
import io.intervalkv.bench.worker.WorkerSettings.LoadResult;
import io.intervalkv.bench.worker.WorkerSettings.Role;
import io.intervalkv.client.Database;
import io.intervalkv.localcluster.LocalClusterException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the phases of a {@link MachineRun}, and on the coordinator also the fault, the server
 * measurements and the replica comparison.
 */
public final class ReservationBenchmark {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  private final BenchmarkSettings settings;
  private final RunPlan plan;
  private final MachineRun run;
  private final @Nullable InstrumentedCluster cluster;
  private final Consumer<String> progress;
  private final Violations violations = new Violations();
  private final List<FaultEvent> faultEvents = new ArrayList<>();

  private ReservationBenchmark(
      BenchmarkSettings settings,
      RunPlan plan,
      MachineRun run,
      @Nullable InstrumentedCluster cluster,
      Consumer<String> progress) {
    this.settings = settings;
    this.plan = plan;
    this.run = run;
    this.cluster = cluster;
    this.progress = progress;
  }

  /**
   * Runs this machine's part of the benchmark. It throws if the run or its verification cannot
   * complete.
   *
   * @param progress receives one line of text for each step
   * @return empty on a machine that is not the coordinator
   */
  public static Optional<BenchmarkResult> runBenchmark(
      BenchmarkSettings settings, Consumer<String> progress)
      throws IOException, InterruptedException {
    List<String> serverFlags =
        settings.fault().createServerFlags(settings.warmupSeconds(), settings.seconds());
    try (InstrumentedCluster cluster =
        settings.cluster().startIfTemporary(settings.fault(), serverFlags, progress)) {
      return MachineGroup.runGroup(
          settings.machine(),
          MachineGroup.Timeouts.DEFAULT,
          group -> runMachine(group, settings, cluster, progress));
    }
  }

  private static Optional<BenchmarkResult> runMachine(
      MachineGroup group,
      BenchmarkSettings settings,
      @Nullable InstrumentedCluster cluster,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    String connectString = settings.cluster().getConnectString(cluster);
    RunPlan plan = RunPlan.agreeOnPlan(group, settings);
    if (PeerDriver.findDriver(connectString).isEmpty()) {
      // An insufficient role must not fail the run only at its end.
      ReplicaComparison.openTlsDirectory(connectString);
    }
    ReservationStore store =
        ReservationStore.connect(connectString, plan.parameters(), SessionSettings.SINGLE);
    try (MachineRun run = new MachineRun(group, settings, plan, store, progress)) {
      if (!settings.machine().isCoordinator()) {
        run.runPhases(connectString);
        return Optional.empty();
      }
      return Optional.of(
          new ReservationBenchmark(settings, plan, run, cluster, progress)
              .coordinatePhases(store, connectString));
    } catch (LocalClusterException exception) {
      throw new IOException("the run is incomplete: " + exception.getMessage(), exception);
    }
  }

  private BenchmarkResult coordinatePhases(ReservationStore store, String connectString)
      throws IOException, InterruptedException {
    try (StoreMonitor monitor = store.openMonitor()) {
      long loadStartNanos = System.nanoTime();
      run.prepareResources();
      double loadSeconds = (System.nanoTime() - loadStartNanos) / 1e9;

      Timeline timeline = run.startWorkers(connectString);
      BackgroundTask<Integer> injection =
          new BackgroundTask<>("the fault injection", () -> injectFault(timeline, monitor));
      BackgroundTask<Boolean> polling = BackgroundTask.startStatusPolling(monitor, timeline);
      List<LoadResult> machines = run.collectMeasurements(timeline);
      LoadResult clients = LoadResult.mergeResults(machines);
      // Remains if the verification cannot complete.
      progress.accept(
          " Total "
              + WindowStatistics.mergeWindows(clients.all().seconds())
                  .formatProgress(timeline.seconds()));
      polling.waitForResult();
      int ledShardCount = injection.waitForResult();
      DyingSessions.DeathCounts sessionDeaths = new DyingSessions.DeathCounts(Map.of());
      for (WorkerProcess worker : run.findWorkers(Role.DYING_SESSIONS)) {
        sessionDeaths = worker.receiveResult(DyingSessions.DeathCounts.class);
        reportFault(
            timeline, sessionDeaths.getTotal() + " sessions have died in the middle of a commit");
      }

      progress.accept("Verifying");
      BackgroundTask<ReplicaComparison.Result> comparison =
          new BackgroundTask<>(
              "the replica comparison",
              () -> {
                if (monitor instanceof ClusterMonitor clusterMonitor) {
                  waitForRecovery(clusterMonitor);
                  if (settings.areReplicasCompared()) {
                    return compareReplicas(connectString);
                  }
                }
                return new ReplicaComparison.Result(0, List.of(), List.of());
              });
      MachineRun.LogAnalysis logs = run.analyzeLogs(violations);
      reportStep(timeline, "Read the request logs");
      ReplicaComparison.Result replicas = comparison.waitForResult();
      reportStep(
          timeline,
          settings.areReplicasCompared() ? "Compared the replicas" : "Waited for the recovery");
      VerificationResult verification = run.verifyStore(logs.verifier());
      reportStep(timeline, "Verified the data");
      return new BenchmarkResult(
          settings,
          monitor.getNodeCount(),
          store.getLayout().getShardCount(),
          plan.countClientProcesses(),
          loadSeconds,
          timeline,
          new PerformanceSummary(List.of(clients.all())),
          plan.overloadedKeys().count(),
          clients.unaffected() == null
              ? null
              : new PerformanceSummary(List.of(clients.unaffected())),
          clients.outage(),
          logs.stallBySecond(),
          machines.stream().map(LoadResult::all).map(ClientMachineLoad::summarizeMachine).toList(),
          monitor.getMeasurements(),
          new FaultResult(faultEvents, ledShardCount, sessionDeaths),
          replicas,
          verification);
    }
  }

  private int injectFault(Timeline timeline, StoreMonitor monitor)
      throws IOException, InterruptedException {
    if (cluster != null
        && settings.fault().isNodeFault()
        && monitor instanceof ClusterMonitor clusterMonitor) {
      return new NodeFaultInjector(
              cluster,
              clusterMonitor::countLeaders,
              timeline,
              event -> reportFault(timeline, event))
          .injectFault(settings.fault(), settings.seed());
    }
    for (WorkerProcess worker : run.findWorkers(Role.KILLED)) {
      Timeline.sleepUntil(timeline.getMeasurementMillis(0.5));
      worker.kill();
      reportFault(timeline, "killed " + worker);
    }
    return 0;
  }

  private void waitForRecovery(ClusterMonitor monitor) throws InterruptedException {
    if (cluster != null) {
      // This also reports a node that crashed, which the other replicas would hide.
      cluster.waitUntilServing();
    }
    // Outcome queries and reads resolve transactions too, and would hide a failed recovery.
    Set<Integer> undecidedShardIds = monitor.waitForDecisions(RECOVERY_TIMEOUT);
    if (!undecidedShardIds.isEmpty()) {
      violations.addViolation(
          "no recovery: shards %s have undecided votes or no leader %d s after the run"
              .formatted(undecidedShardIds, RECOVERY_TIMEOUT.toSeconds()));
    }
  }

  private ReplicaComparison.Result compareReplicas(String connectString)
      throws InterruptedException {
    ReplicaComparison.Result result;
    try (Database database = Database.connect(connectString)) {
      result = ReplicaComparison.compareReplicas(database, connectString, RECOVERY_TIMEOUT);
    }
    result.mismatches().forEach(violations::addViolation);
    // Another cluster may have stopped nodes, or other applications that keep its indexes moving.
    if (cluster != null && !result.incompleteShardIds().isEmpty()) {
      violations.addViolation(
          "no convergence: the replicas of shards %s reached no common index within %d s"
              .formatted(result.incompleteShardIds(), RECOVERY_TIMEOUT.toSeconds()));
    }
    return result;
  }

  private void reportStep(Timeline timeline, String description) {
    double seconds = (System.currentTimeMillis() - timeline.getEndMillis()) / 1000.0;
    progress.accept(String.format(Locale.ROOT, "%s, %.1f s after the run", description, seconds));
  }

  private void reportFault(Timeline timeline, String description) {
    double seconds = (System.currentTimeMillis() - timeline.getMeasurementStartMillis()) / 1000.0;
    FaultEvent event = new FaultEvent(seconds, description);
    faultEvents.add(event);
    progress.accept("Fault " + event);
  }
}
