package io.intervalkv.bench.documents;

import io.intervalkv.bench.machine.ClockOffset;
import io.intervalkv.bench.machine.MachineGroup;
import io.intervalkv.bench.machine.MachineSettings;
import io.intervalkv.bench.machine.StartTime;
import io.intervalkv.bench.measurement.ClientMeasurements;
import io.intervalkv.bench.measurement.ClientResourceUse;
import io.intervalkv.bench.measurement.ClusterMonitor;
import io.intervalkv.bench.measurement.PerformanceSummary;
import io.intervalkv.bench.measurement.Recorder;
import io.intervalkv.bench.measurement.Timeline;
import io.intervalkv.bench.run.InProcessLoad;
import io.intervalkv.bench.store.PendingCalls;
import io.intervalkv.bench.workload.IndexRange;
import io.intervalkv.client.Database;
import io.intervalkv.localcluster.LocalCluster;
import io.intervalkv.protocol.cluster.ClusterMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Loads documents, reads and updates them in an open loop, and verifies them. Each machine sends
 * requests only to groups of its own, so its checker knows all their commits.
 */
public final class DocumentBenchmark {
  public static final String NAMESPACE = Dataset.NAMESPACE;

  private static final int PENDING_COUNT_PER_SESSION = 8;

  /** What one machine has measured and found. */
  private record MachineResult(
      ClientMeasurements updates,
      ClientMeasurements reads,
      int updatedGroupCount,
      long verifiedDocumentCount,
      long violationCount,
      List<String> violations) {}

  private final MachineGroup machines;
  private final MachineSettings machine;
  private final DocumentSettings settings;
  private final Consumer<String> progress;
  private final List<Database> sessions;
  private final int maxPendingCount;
  private final BulkTransactions transactions;
  private final Dataset dataset;
  private final DocumentLoader loader;
  private final SegmentQueue segments;
  private final DocumentChecker checker;
  private final DocumentClient client;
  private final Recorder updateRecorder;
  private final Recorder readRecorder;
  private final BitSet updatedGroupIndexes = new BitSet();

  private DocumentBenchmark(
      MachineGroup machines,
      DocumentSettings settings,
      List<Database> sessions,
      Consumer<String> progress) {
    this.machines = machines;
    this.machine = machines.getSettings();
    this.settings = settings;
    this.sessions = sessions;
    this.progress = progress;
    maxPendingCount = PENDING_COUNT_PER_SESSION * sessions.size();
    transactions = new BulkTransactions(sessions);
    dataset = settings.createDataset();
    ClusterMap map = sessions.getFirst().getClusterMap();
    loader = new DocumentLoader(transactions, dataset, map);
    // A segment has about one batch for each shard.
    long segmentBytes = (long) map.getDataShards().size() * DocumentLoader.BATCH_BYTES;
    segments = new SegmentQueue(machines, transactions, dataset, segmentBytes, progress);
    checker = new DocumentChecker(dataset.getFormat(), dataset.getGroupCount());
    client = new DocumentClient(dataset, checker);
    updateRecorder = new Recorder(settings.warmupSeconds(), settings.seconds());
    readRecorder = new Recorder(settings.warmupSeconds(), settings.seconds());
  }

  /**
   * Runs this machine's part. It throws if the run or its verification cannot complete.
   *
   * @return empty on a machine that is not the coordinator
   */
  public static Optional<DocumentResult> runBenchmark(
      DocumentSettings settings, Consumer<String> progress)
      throws IOException, InterruptedException {
    try (LocalCluster cluster = settings.cluster().startIfTemporary(progress)) {
      String connectString = settings.cluster().getConnectString(cluster);
      return MachineGroup.runGroup(
          settings.machine(),
          MachineGroup.Timeouts.DEFAULT,
          machines -> runMachine(machines, settings, connectString, progress));
    }
  }

  private static Optional<DocumentResult> runMachine(
      MachineGroup machines,
      DocumentSettings settings,
      String connectString,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    machines.checkEqualFlags(settings.getSharedFlags());
    List<Database> sessions = new ArrayList<>();
    try (ClusterMonitor monitor =
        settings.machine().isCoordinator() ? new ClusterMonitor(connectString) : null) {
      while (sessions.size() < settings.sessionCount()) {
        sessions.add(Database.connect(connectString));
      }
      return new DocumentBenchmark(machines, settings, sessions, progress).runPhases(monitor);
    } finally {
      sessions.forEach(Database::close);
    }
  }

  private Optional<DocumentResult> runPhases(@Nullable ClusterMonitor monitor)
      throws IOException, InterruptedException {
    double loadSeconds = prepareDocuments();
    SplittableRandom random =
        new SplittableRandom(
            machines.broadcastValue(settings.seed(), Long.class) + machine.machineIndex());
    Timeline timeline = agreeOnTimeline();
    ClientResourceUse use =
        new InProcessLoad(timeline, machine.computeShare(settings.rate()), 0)
            .runRequests(sessions, monitor, random.split(), () -> generateRequest(random));
    progress.accept("Verifying");
    long startNanos = System.nanoTime();
    verifyUpdatedGroups();
    long verifiedDocumentCount = settings.isEveryDocumentVerified(dataset) ? verifyAllGroups() : 0;
    List<MachineResult> results =
        machines.gatherValues(
            new MachineResult(
                updateRecorder.createMeasurements(use),
                readRecorder.createMeasurements(ClientResourceUse.NONE),
                updatedGroupIndexes.cardinality(),
                verifiedDocumentCount,
                checker.getViolationCount(),
                checker.getViolationDescriptions()),
            MachineResult.class);
    if (monitor == null) {
      return Optional.empty();
    }
    return Optional.of(
        new DocumentResult(
            settings,
            dataset.getDocumentCount(),
            dataset.getValueBytes(),
            loadSeconds,
            timeline,
            new PerformanceSummary(results.stream().map(MachineResult::updates).toList()),
            new PerformanceSummary(results.stream().map(MachineResult::reads).toList()),
            monitor.getMeasurements(),
            results.stream().mapToInt(MachineResult::updatedGroupCount).sum(),
            results.stream().mapToLong(MachineResult::verifiedDocumentCount).sum(),
            (System.nanoTime() - startNanos) / 1e9,
            results.stream().mapToLong(MachineResult::violationCount).sum(),
            results.stream().flatMap(result -> result.violations().stream()).toList()));
  }

  /** Returns the duration of the load in seconds. */
  private double prepareDocuments() throws IOException, InterruptedException {
    boolean isReused =
        machines.broadcastValue(
            machine.isCoordinator() && settings.isDataReused() && loader.isLoaded(), Boolean.class);
    progress.accept(
        "%s %,d documents with %,d MB"
            .formatted(
                isReused ? "Reusing" : "Loading",
                dataset.getDocumentCount(),
                dataset.getValueBytes() / 1_000_000));
    if (isReused) {
      return 0;
    }
    long startNanos = System.nanoTime();
    if (machine.isCoordinator()) {
      loader.writeLoadMarker(0);
    }
    segments.runPass(
        new SegmentQueue.Pass(
            "Loaded", dataset.createLoadProgressKey(), maxPendingCount, loader::createCalls),
        settings.isDataReused());
    if (machine.isCoordinator()) {
      loader.writeLoadMarker(dataset.getDocumentCount());
    }
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private Timeline agreeOnTimeline() throws IOException, InterruptedException {
    ClockOffset clockOffset = machines.measureClockOffset();
    machines.waitForMachines();
    Timeline timeline =
        new Timeline(
            StartTime.agreeOnStart(machines, clockOffset).millis(),
            settings.warmupSeconds(),
            settings.seconds());
    progress.accept(
        "Running %,d requests/s; the measured period starts at Unix time %d"
            .formatted(settings.rate(), timeline.getMeasurementStartMillis() / 1000));
    return timeline;
  }

  private InProcessLoad.Request generateRequest(SplittableRandom random) {
    int ownGroupCount =
        Math.ceilDiv(dataset.getGroupCount() - machine.machineIndex(), machine.machineCount());
    DocumentGroup group =
        dataset.computeGroup(
            random.nextInt(ownGroupCount) * machine.machineCount() + machine.machineIndex());
    Database session = sessions.get(random.nextInt(sessions.size()));
    if (random.nextInt(100) >= settings.updatePercent()) {
      return new InProcessLoad.Request(
          readRecorder, observer -> client.readGroup(session, group, observer));
    }
    return new InProcessLoad.Request(
        updateRecorder,
        observer -> {
          updatedGroupIndexes.set(group.groupIndex());
          return client.updateGroup(session, group, observer);
        });
  }

  private void verifyUpdatedGroups() {
    PendingCalls calls = new PendingCalls(maxPendingCount);
    updatedGroupIndexes.stream()
        .mapToObj(dataset::computeGroup)
        .forEach(group -> calls.addCall(client.verifyGroup(transactions, group)));
    calls.waitForAll();
  }

  /** Returns the number of documents that this machine has read. */
  private long verifyAllGroups() throws IOException, InterruptedException {
    AtomicLong documentCount = new AtomicLong();
    segments.runPass(
        new SegmentQueue.Pass(
            "Verified",
            dataset.createVerificationProgressKey(),
            maxPendingCount,
            groupIndexes -> createVerifications(groupIndexes, documentCount)),
        /* isResumed= */ false);
    return documentCount.get();
  }

  private List<Supplier<CompletableFuture<?>>> createVerifications(
      IndexRange groupIndexes, AtomicLong documentCount) {
    return IntStream.range(groupIndexes.start(), groupIndexes.end())
        .mapToObj(dataset::computeGroup)
        .<Supplier<CompletableFuture<?>>>map(
            group ->
                () ->
                    client
                        .verifyGroup(transactions, group)
                        .thenRun(() -> documentCount.addAndGet(group.documentCount())))
        .toList();
  }
}
