package io.intervalkv.bench.run;

import io.intervalkv.bench.fault.Fault;
import io.intervalkv.bench.machine.ClockOffset;
import io.intervalkv.bench.machine.MachineGroup;
import io.intervalkv.bench.machine.MachineSettings;
import io.intervalkv.bench.machine.StartTime;
import io.intervalkv.bench.measurement.ClientResourceUse;
import io.intervalkv.bench.measurement.ShardStalls;
import io.intervalkv.bench.measurement.Timeline;
import io.intervalkv.bench.measurement.WindowStatistics;
import io.intervalkv.bench.store.ReservationStore;
import io.intervalkv.bench.store.SessionSettings;
import io.intervalkv.bench.verification.LoggedRequest;
import io.intervalkv.bench.verification.ReservationVerifier;
import io.intervalkv.bench.verification.VerificationResult;
import io.intervalkv.bench.verification.Violations;
import io.intervalkv.bench.worker.WorkerProcess;
import io.intervalkv.bench.worker.WorkerSettings;
import io.intervalkv.bench.worker.WorkerSettings.LoadResult;
import io.intervalkv.bench.worker.WorkerSettings.Role;
import io.intervalkv.bench.workload.Burst;
import io.intervalkv.bench.workload.IndexRange;
import io.intervalkv.client.DatabaseException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The phases that every client machine runs, the coordinator included, in the order of the methods.
 * Each phase is collective. Its result is complete only on the coordinator.
 */
final class MachineRun implements AutoCloseable {
  /** At a commit latency of 2 ms, the process has one commit in flight on average. */
  private static final int MAX_KILLED_CLIENT_RATE = 500;

  private static final int LOAD_STEP_KEY_COUNT = 5_000_000;

  /** What this machine has learned from its logs. */
  record LogAnalysis(ReservationVerifier verifier, List<ShardStalls.Stall> stallBySecond) {}

  /** With spare carriers, the scheduler wakes one whenever a blocking call returns. */
  private static final int LOCAL_RATE_PER_CARRIER = 5000;

  /**
   * A call to many nodes costs more, and would wait for a carrier. See journal/customer-peak.md.
   */
  private static final int NETWORKED_RATE_PER_CARRIER = 1500;

  private final MachineGroup group;
  private final MachineSettings machine;
  private final BenchmarkSettings settings;
  private final RunPlan plan;
  private final ReservationStore store;
  private final Consumer<String> progress;
  private final List<WorkerProcess> workers = new ArrayList<>();
  private long loadVersion;
  private ClockOffset clockOffset = ClockOffset.ZERO;
  private long measurementStartNanos;

  /** Takes the ownership of {@code store}. */
  MachineRun(
      MachineGroup group,
      BenchmarkSettings settings,
      RunPlan plan,
      ReservationStore store,
      Consumer<String> progress) {
    this.group = group;
    this.machine = group.getSettings();
    this.settings = settings;
    this.plan = plan;
    this.store = store;
    this.progress = progress;
  }

  /** Runs all phases on a machine that is not the coordinator. */
  void runPhases(String connectString) throws IOException, InterruptedException {
    prepareResources();
    collectMeasurements(startWorkers(connectString));
    verifyStore(analyzeLogs(new Violations()).verifier());
  }

  void prepareResources() throws IOException, InterruptedException {
    OptionalLong reusedVersion =
        machine.isCoordinator() && settings.isDataReused()
            ? store.reuseResources(settings.keyCount())
            : OptionalLong.empty();
    loadVersion = group.findMaximum(reusedVersion.orElse(-1));
    progress.accept(
        "%s %,d resources"
            .formatted(loadVersion >= 0 ? "Reusing" : "Loading", settings.keyCount()));
    if (loadVersion >= 0) {
      return;
    }
    for (int start = 0; start < settings.keyCount(); start += LOAD_STEP_KEY_COUNT) {
      if (start > 0) {
        progress.accept("Loaded %,d resources".formatted(start));
      }
      IndexRange part =
          IndexRange.computePart(
              Math.min(LOAD_STEP_KEY_COUNT, settings.keyCount() - start),
              machine.machineCount(),
              machine.machineIndex());
      long version = store.loadResources(new IndexRange(start + part.start(), start + part.end()));
      loadVersion = Math.max(loadVersion, version);
    }
    loadVersion = group.findMaximum(loadVersion);
    loadVersion =
        group.findMaximum(
            machine.isCoordinator() ? Math.max(loadVersion, store.completeLoad()) : 0);
  }

  /** Returns the timeline on this machine's wall clock, which may differ from the coordinator's. */
  Timeline startWorkers(String connectString) throws IOException, InterruptedException {
    createWorkers(settings.sessions().hasProxy() ? startProxy(connectString) : connectString);
    for (WorkerProcess worker : workers) {
      if (worker.getRole() != Role.PROXY) {
        worker.waitUntilConnected();
      }
    }
    clockOffset = group.measureClockOffset();
    long maxClockErrorNanos = group.findMaximum(clockOffset.maxErrorNanos());
    if (machine.machineCount() > 1) {
      progress.accept(
          "%d machines are ready; their clocks are aligned within %,d us"
              .formatted(machine.machineCount(), maxClockErrorNanos / 1000));
    }
    StartTime start = StartTime.agreeOnStart(group, clockOffset);
    measurementStartNanos = start.nanos() + TimeUnit.SECONDS.toNanos(settings.warmupSeconds());
    Timeline timeline = new Timeline(start.millis(), settings.warmupSeconds(), settings.seconds());
    for (WorkerProcess worker : workers) {
      worker.startRun(new WorkerSettings.Start(timeline, start.coordinatorMillis()));
    }
    progress.accept(
        "Running %,d requests/s for %d s, after a warm-up of %d s"
            .formatted(settings.rate(), settings.seconds(), settings.warmupSeconds()));
    progress.accept(
        "The measured period starts at Unix time " + timeline.getMeasurementStartMillis() / 1000);
    return timeline;
  }

  /** Reports the progress until the run ends, and returns the result of each machine. */
  List<LoadResult> collectMeasurements(Timeline timeline) throws IOException, InterruptedException {
    for (int index = 0; index < timeline.countProgressIntervals(); index++) {
      WindowStatistics window =
          WindowStatistics.mergeWindows(receiveFromWorkers(WindowStatistics.class));
      List<WindowStatistics> windows = group.gatherValues(window, WindowStatistics.class);
      if (machine.isCoordinator()) {
        progress.accept(
            "%4d s %s"
                .formatted(
                    timeline.getProgressSecond(index),
                    WindowStatistics.mergeWindows(windows)
                        .formatProgress(Timeline.PROGRESS_INTERVAL_SECONDS)));
      }
    }
    LoadResult result = LoadResult.mergeResults(receiveFromWorkers(LoadResult.class));
    for (WorkerProcess proxy : findWorkers(Role.PROXY)) {
      ClientResourceUse proxyUse = proxy.receiveResult(ClientResourceUse.class);
      result = new LoadResult(result.all().addUse(proxyUse), result.unaffected(), result.outage());
    }
    return group.gatherValues(result, LoadResult.class);
  }

  /**
   * Reads this machine's logs. Sends nothing to the store, so the replicas can be compared
   * meanwhile.
   */
  LogAnalysis analyzeLogs(Violations violations) throws IOException, InterruptedException {
    ReservationVerifier verifier =
        new ReservationVerifier(
            group, store.getReader(), plan.parameters(), plan.history(), clockOffset, violations);
    ShardStalls stalls =
        new ShardStalls(store.getLayout(), measurementStartNanos, settings.seconds());
    for (WorkerProcess worker : workers) {
      Consumer<LoggedRequest> consumer = verifier::addEntry;
      worker.readLog(
          worker.getRole() == Role.MEASURED ? consumer.andThen(stalls::addRequest) : consumer);
    }
    List<byte[]> activities =
        group.gatherBytes(machine.isCoordinator() ? new byte[0] : stalls.encodeActivity());
    stalls.addEncodedActivities(activities.stream().skip(1).toList());
    return new LogAnalysis(verifier, stalls.findLongestStallBySecond());
  }

  /** No machine reads the store before the coordinator has called this method. */
  VerificationResult verifyStore(ReservationVerifier verifier)
      throws IOException, InterruptedException {
    group.broadcastValue(true, Boolean.class);
    try {
      VerificationResult part = verifier.verifyStore(loadVersion);
      return group.gatherValues(part, VerificationResult.class).stream()
          .reduce(VerificationResult::addPart)
          .orElse(part);
    } catch (DatabaseException exception) {
      throw new IOException("the verification is incomplete: " + exception.getMessage(), exception);
    }
  }

  List<WorkerProcess> findWorkers(Role role) {
    return workers.stream().filter(worker -> worker.getRole() == role).toList();
  }

  @Override
  public void close() throws IOException {
    for (WorkerProcess worker : workers) {
      worker.close();
    }
    store.close();
  }

  /** Returns the connect string of the proxy, once it listens. */
  private String startProxy(String connectString) throws IOException, InterruptedException {
    createWorker(Role.PROXY, connectString, 0, SessionSettings.SINGLE, 0, Burst.NONE);
    return workers.getLast().waitUntilConnected();
  }

  private void createWorkers(String connectString) throws IOException {
    int processCount = settings.clientProcessCount();
    int rate = machine.computeShare(settings.rate());
    int burstRate = machine.computeShare(settings.burst().rate());
    for (int index = 0; index < processCount; index++) {
      createWorker(
          Role.MEASURED,
          connectString,
          plan.getFirstClientIndex(machine.machineIndex()) + index,
          settings.sessions().computeShare(machine, index, processCount),
          (rate + index) / processCount,
          new Burst((burstRate + index) / processCount, settings.burst().seconds()));
    }
    if (settings.fault() == Fault.CLIENT_DEATH && machine.isCoordinator()) {
      int killedRate = Math.min(Math.ceilDiv(settings.rate(), 10), MAX_KILLED_CLIENT_RATE);
      createWorker(
          Role.KILLED,
          connectString,
          plan.countClientProcesses(),
          SessionSettings.SINGLE,
          killedRate,
          Burst.NONE);
      createWorker(
          Role.DYING_SESSIONS,
          connectString,
          plan.countClientProcesses() + 1,
          SessionSettings.SINGLE,
          0,
          Burst.NONE);
    }
  }

  private void createWorker(
      Role role,
      String connectString,
      int clientIndex,
      SessionSettings sessions,
      int rate,
      Burst burst)
      throws IOException {
    int ratePerCarrier =
        machine.machineCount() > 1 ? NETWORKED_RATE_PER_CARRIER : LOCAL_RATE_PER_CARRIER;
    workers.add(
        new WorkerProcess(
            new WorkerSettings(
                role,
                connectString,
                plan.parameters(),
                clientIndex,
                sessions,
                rate,
                burst,
                Math.max(1, Math.ceilDiv(Math.max(rate, burst.rate()), ratePerCarrier)),
                plan.overloadedKeys(),
                settings.outageShardIds(),
                plan.history()),
            settings.clientCpus()));
  }

  private <T> List<T> receiveFromWorkers(Class<T> type) throws IOException, InterruptedException {
    List<T> messages = new ArrayList<>();
    for (WorkerProcess worker : findWorkers(Role.MEASURED)) {
      messages.add(worker.receiveResult(type));
    }
    return messages;
  }
}
