package io.intervalkv.bench.documents;

import io.intervalkv.bench.measurement.ClientResourceUse;
import io.intervalkv.bench.measurement.ClusterMonitor;
import io.intervalkv.bench.measurement.PerformanceSummary;
import io.intervalkv.bench.measurement.Recorder;
import io.intervalkv.bench.measurement.Timeline;
import io.intervalkv.bench.run.InProcessLoad;
import io.intervalkv.bench.store.PendingCalls;
import io.intervalkv.client.Database;
import io.intervalkv.localcluster.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Loads documents, reads and updates them in an open loop, and reads the updated ones again. */
public final class DocumentBenchmark {
  public static final String NAMESPACE = Dataset.NAMESPACE;

  private static final int PENDING_VERIFICATION_COUNT = 16;

  private final DocumentSettings settings;
  private final Consumer<String> progress;
  private final List<Database> sessions = new ArrayList<>();
  private final Dataset dataset;
  private final DocumentChecker checker;
  private final DocumentClient client;
  private final SplittableRandom random;
  private final Recorder updateRecorder;
  private final Recorder readRecorder;
  private final BitSet updatedGroupIndexes = new BitSet();

  private DocumentBenchmark(DocumentSettings settings, Consumer<String> progress) {
    this.settings = settings;
    this.progress = progress;
    dataset =
        new Dataset(
            settings.datasetIndex(),
            settings.keyCount(),
            new DocumentFormat(settings.valueBytes()));
    checker = new DocumentChecker(dataset.getFormat(), dataset.getGroupCount());
    client = new DocumentClient(dataset, checker);
    random = new SplittableRandom(settings.seed());
    updateRecorder = new Recorder(settings.warmupSeconds(), settings.seconds());
    readRecorder = new Recorder(settings.warmupSeconds(), settings.seconds());
  }

  /** Runs the benchmark. It throws if the run or its verification cannot complete. */
  public static DocumentResult runBenchmark(DocumentSettings settings, Consumer<String> progress)
      throws IOException, InterruptedException {
    DocumentBenchmark benchmark = new DocumentBenchmark(settings, progress);
    try (LocalCluster cluster = settings.cluster().startIfTemporary(progress);
        ClusterMonitor monitor = new ClusterMonitor(settings.cluster().getConnectString(cluster))) {
      try {
        while (benchmark.sessions.size() < settings.sessionCount()) {
          benchmark.sessions.add(Database.connect(settings.cluster().getConnectString(cluster)));
        }
        return benchmark.runPhases(monitor);
      } finally {
        benchmark.sessions.forEach(Database::close);
      }
    }
  }

  private DocumentResult runPhases(ClusterMonitor monitor)
      throws IOException, InterruptedException {
    long valueBytes = dataset.computeValueBytes();
    double loadSeconds = prepareDocuments(valueBytes);
    Timeline timeline =
        new Timeline(
            Math.ceilDiv(System.currentTimeMillis(), 1000) * 1000,
            settings.warmupSeconds(),
            settings.seconds());
    progress.accept(
        "Running %,d requests/s; the measured period starts at Unix time %d"
            .formatted(settings.rate(), timeline.getMeasurementStartMillis() / 1000));
    ClientResourceUse use =
        new InProcessLoad(timeline, settings.rate(), 0)
            .runRequests(sessions, monitor, random.split(), this::generateRequest);
    progress.accept("Verifying");
    verifyUpdatedGroups();
    return new DocumentResult(
        settings,
        dataset.getDocumentCount(),
        valueBytes,
        loadSeconds,
        timeline,
        new PerformanceSummary(List.of(updateRecorder.createMeasurements(use))),
        new PerformanceSummary(List.of(readRecorder.createMeasurements(ClientResourceUse.NONE))),
        monitor.getMeasurements(),
        updatedGroupIndexes.cardinality(),
        checker.getViolationCount(),
        checker.getViolationDescriptions());
  }

  /** Returns the duration of the load in seconds. */
  private double prepareDocuments(long valueBytes) {
    DocumentLoader loader = new DocumentLoader(sessions, dataset);
    boolean isReused = settings.isDataReused() && loader.isLoaded();
    progress.accept(
        "%s %,d documents with %,d MB"
            .formatted(
                isReused ? "Reusing" : "Loading",
                dataset.getDocumentCount(),
                valueBytes / 1_000_000));
    if (isReused) {
      return 0;
    }
    long startNanos = System.nanoTime();
    loader.loadDocuments();
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private InProcessLoad.Request generateRequest() {
    DocumentGroup group = dataset.computeGroup(random.nextInt(dataset.getGroupCount()));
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
    PendingCalls calls = new PendingCalls(PENDING_VERIFICATION_COUNT);
    updatedGroupIndexes.stream()
        .forEach(
            index ->
                calls.addCall(
                    client.verifyGroup(
                        sessions.get(index % sessions.size()), dataset.computeGroup(index))));
    calls.waitForAll();
  }
}
