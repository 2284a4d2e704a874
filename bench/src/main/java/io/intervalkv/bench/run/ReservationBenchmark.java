package io.intervalkv.bench.run;

import io.intervalkv.bench.cluster.LocalCluster;
import io.intervalkv.bench.cluster.LocalClusterException;
import io.intervalkv.bench.fault.DyingSessions;
import io.intervalkv.bench.fault.Fault;
import io.intervalkv.bench.fault.FaultEvent;
import io.intervalkv.bench.fault.NodeFaultInjector;
import io.intervalkv.bench.measurement.ClientMeasurements;
import io.intervalkv.bench.measurement.ClusterMonitor;
import io.intervalkv.bench.measurement.PerformanceSummary;
import io.intervalkv.bench.measurement.ShardStalls;
import io.intervalkv.bench.measurement.StoreMonitor;
import io.intervalkv.bench.measurement.Timeline;
import io.intervalkv.bench.run.BenchmarkResult.FaultResult;
import io.intervalkv.bench.store.ReservationStore;
import io.intervalkv.bench.verification.LoggedRequest;
import io.intervalkv.bench.verification.ReplicaComparison;
import io.intervalkv.bench.verification.ReservationVerifier;
import io.intervalkv.bench.verification.StoreReader;
import io.intervalkv.bench.verification.VerificationResult;
import io.intervalkv.bench.verification.Violations;
import io.intervalkv.bench.worker.WorkerProcess;
import io.intervalkv.bench.worker.WorkerSettings;
import io.intervalkv.bench.worker.WorkerSettings.Role;
import io.intervalkv.bench.workload.Burst;
import io.intervalkv.bench.workload.OverloadedKeys;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Coordinates one run: load, client processes, fault and verification. */
public final class ReservationBenchmark {
  /** Lets the timeline reach every client process before its first arrival. */
  private static final long START_DELAY_MILLIS = 200;

  /** At a commit latency of 2 ms, the process has one commit in flight on average. */
  private static final int MAX_KILLED_CLIENT_RATE = 500;

  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  private final BenchmarkSettings settings;
  private final ReservationParameters parameters;
  private final OverloadedKeys overloadedKeys;
  private final @Nullable LocalCluster cluster;
  private final String connectString;
  private final Consumer<String> progress;
  private final List<WorkerProcess> workers = new ArrayList<>();
  private final Violations violations = new Violations();
  private final List<FaultEvent> faultEvents = new ArrayList<>();

  private ReservationBenchmark(
      BenchmarkSettings settings,
      @Nullable LocalCluster cluster,
      String connectString,
      Consumer<String> progress) {
    this.settings = settings;
    this.cluster = cluster;
    this.connectString = connectString;
    this.progress = progress;
    parameters =
        new ReservationParameters(
            new SecureRandom().nextLong(),
            settings.seed(),
            settings.keyCount(),
            settings.capacity(),
            settings.skew(),
            settings.keysPerTransaction(),
            settings.isDataReused(),
            settings.updateMode());
    overloadedKeys = OverloadedKeys.computeOverloadedKeys(parameters, settings.rate());
  }

  /**
   * Runs the benchmark. It throws if the run or its verification cannot complete.
   *
   * @param progress receives one line of text for each step
   */
  public static BenchmarkResult runBenchmark(BenchmarkSettings settings, Consumer<String> progress)
      throws IOException, InterruptedException {
    try (LocalCluster cluster =
        settings.cluster().startIfTemporary(settings.fault().getRequiredFeatures(), progress)) {
      return new ReservationBenchmark(
              settings, cluster, settings.cluster().getConnectString(cluster), progress)
          .runPhases();
    }
  }

  private BenchmarkResult runPhases() throws IOException, InterruptedException {
    try (ReservationStore store = ReservationStore.connect(connectString, parameters);
        StoreMonitor monitor = store.openMonitor()) {
      long loadStartNanos = System.nanoTime();
      long loadVersion = prepareResources(store);
      double loadSeconds = (System.nanoTime() - loadStartNanos) / 1e9;

      Timeline timeline = startWorkers();
      ShardStalls stalls =
          new ShardStalls(
              store.getLayout(), timeline.computeMeasurementStartNanos(), timeline.seconds());
      int ledShardCount = runMeasuredPeriod(timeline, monitor);
      List<ClientMeasurements> clients = new ArrayList<>();
      List<ClientMeasurements> unaffectedClients = new ArrayList<>();
      for (WorkerProcess worker : findWorkers(Role.MEASURED)) {
        WorkerSettings.LoadResult result = worker.receiveResult(WorkerSettings.LoadResult.class);
        clients.add(result.all());
        if (result.unaffected() != null) {
          unaffectedClients.add(result.unaffected());
        }
      }
      DyingSessions.DeathCounts sessionDeaths = new DyingSessions.DeathCounts(Map.of());
      for (WorkerProcess worker : findWorkers(Role.DYING_SESSIONS)) {
        sessionDeaths = worker.receiveResult(DyingSessions.DeathCounts.class);
        reportFault(
            timeline, sessionDeaths.getTotal() + " sessions have died in the middle of a commit");
      }

      progress.accept("Verifying");
      ReplicaComparison.Result replicas = new ReplicaComparison.Result(0, List.of(), List.of());
      if (monitor instanceof ClusterMonitor clusterMonitor) {
        waitForRecovery(clusterMonitor);
        replicas = compareReplicas();
      }
      VerificationResult verification = verifyData(store.getReader(), loadVersion, stalls);
      return new BenchmarkResult(
          settings,
          monitor.getNodeCount(),
          store.getLayout().getShardCount(),
          loadSeconds,
          timeline,
          new PerformanceSummary(clients),
          overloadedKeys.count(),
          unaffectedClients.isEmpty() ? null : new PerformanceSummary(unaffectedClients),
          stalls.findLongestStallBySecond(),
          monitor.getMeasurements(),
          new FaultResult(faultEvents, ledShardCount, sessionDeaths),
          replicas,
          verification);
    } catch (LocalClusterException exception) {
      throw new IOException("the run is incomplete: " + exception.getMessage(), exception);
    } finally {
      for (WorkerProcess worker : workers) {
        worker.close();
      }
    }
  }

  /** Returns a version at or above those of all resources. */
  private long prepareResources(ReservationStore store) {
    OptionalLong version =
        settings.isDataReused() ? store.reuseResources(settings.keyCount()) : OptionalLong.empty();
    progress.accept(
        "%s %,d resources"
            .formatted(version.isPresent() ? "Reusing" : "Loading", settings.keyCount()));
    return version.orElseGet(() -> store.loadResources(settings.keyCount(), settings.capacity()));
  }

  private Timeline startWorkers() throws IOException, InterruptedException {
    int processCount = settings.clientProcessCount();
    for (int index = 0; index < processCount; index++) {
      startWorker(
          Role.MEASURED,
          (settings.rate() + index) / processCount,
          new Burst((settings.burst().rate() + index) / processCount, settings.burst().seconds()));
    }
    if (settings.fault() == Fault.CLIENT_DEATH) {
      startWorker(
          Role.KILLED,
          Math.min(Math.ceilDiv(settings.rate(), 10), MAX_KILLED_CLIENT_RATE),
          Burst.NONE);
      startWorker(Role.DYING_SESSIONS, 0, Burst.NONE);
    }
    for (WorkerProcess worker : workers) {
      worker.waitUntilConnected();
    }
    // Starts at a full second, so that each row of the timeline is one second of Unix time.
    Timeline timeline =
        new Timeline(
            Math.ceilDiv(System.currentTimeMillis() + START_DELAY_MILLIS, 1000) * 1000,
            settings.warmupSeconds(),
            settings.seconds());
    for (WorkerProcess worker : workers) {
      worker.startRun(timeline);
    }
    progress.accept(
        "Running %,d requests/s for %d s, after a warm-up of %d s"
            .formatted(settings.rate(), settings.seconds(), settings.warmupSeconds()));
    progress.accept(
        "The measured period starts at Unix time " + timeline.getMeasurementStartMillis() / 1000);
    return timeline;
  }

  private void startWorker(Role role, int rate, Burst burst) throws IOException {
    workers.add(
        new WorkerProcess(
            new WorkerSettings(
                role,
                connectString,
                parameters,
                workers.size(),
                rate,
                burst,
                overloadedKeys,
                settings.isHistoryChecked()),
            settings.clientCpus()));
  }

  /** Returns the number of data shards that the faulted nodes led. */
  private int runMeasuredPeriod(Timeline timeline, StoreMonitor monitor)
      throws IOException, InterruptedException {
    FutureTask<Integer> injection = new FutureTask<>(() -> injectFault(timeline, monitor));
    Thread.ofPlatform().daemon().name("fault-injector").start(injection);
    monitor.measureServers(timeline);
    try {
      return injection.get();
    } catch (ExecutionException exception) {
      throw new IOException("cannot inject the fault: " + exception.getCause(), exception);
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
    for (WorkerProcess worker : findWorkers(Role.KILLED)) {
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

  private ReplicaComparison.Result compareReplicas() throws InterruptedException {
    ReplicaComparison.Result result;
    try (Database database = Database.connect(connectString)) {
      result = ReplicaComparison.compareReplicas(database, RECOVERY_TIMEOUT);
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

  private VerificationResult verifyData(StoreReader store, long loadVersion, ShardStalls stalls)
      throws IOException {
    try {
      ReservationVerifier verifier =
          new ReservationVerifier(parameters, settings.isHistoryChecked(), violations);
      for (WorkerProcess worker : workers) {
        Consumer<LoggedRequest> consumer = verifier::addEntry;
        worker.readLog(
            worker.getRole() == Role.MEASURED ? consumer.andThen(stalls::addRequest) : consumer);
      }
      return verifier.verifyStore(store, loadVersion);
    } catch (DatabaseException exception) {
      throw new IOException("the verification is incomplete: " + exception.getMessage(), exception);
    }
  }

  private List<WorkerProcess> findWorkers(Role role) {
    return workers.stream().filter(worker -> worker.getRole() == role).toList();
  }

  private void reportFault(Timeline timeline, String description) {
    double seconds = (System.currentTimeMillis() - timeline.getMeasurementStartMillis()) / 1000.0;
    FaultEvent event = new FaultEvent(seconds, description);
    faultEvents.add(event);
    progress.accept("Fault " + event);
  }
}
