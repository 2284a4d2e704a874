package io.intervalkv.simulation.workload;

import static io.intervalkv.simulation.runtime.Draws.drawElement;

import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.SnapshotFreshness;
import io.intervalkv.protocol.Key;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Transactions of several sessions, each of which begins as soon as another ends. A scenario ends
 * early if one of its clients dies.
 */
final class OrderScenario {
  private final Workload workload;
  private final RandomGenerator random;
  private final DataSet dataSet;
  private final Key stateKey;
  private final Key rowKey;

  OrderScenario(Workload workload, RandomGenerator random) {
    this.workload = workload;
    this.random = random;
    this.dataSet = workload.getRecorder().getDataSet();
    this.stateKey = drawElement(random, dataSet.getKeys());
    this.rowKey = drawElement(random, dataSet.getKeys());
  }

  /**
   * A session writes a key. {@code reader} then reads another key in a snapshot, and then the
   * written one. Either the snapshot is fresh, or an earlier transaction without reads got the
   * writer's token.
   */
  void startSnapshotAfterWrite(WorkloadSession reader) {
    WorkloadSession writer = workload.drawSession(random).orElse(reader);
    commitWrite(
        writer,
        writer.beginAttempt(),
        rowKey,
        () -> reader.getLoop().execute(() -> readSnapshot(reader, writer)));
  }

  private void readSnapshot(WorkloadSession reader, WorkloadSession writer) {
    boolean hasToken = random.nextBoolean();
    if (hasToken) {
      reader.passToken(writer);
    }
    reader.runSnapshot(
        hasToken ? SnapshotFreshness.FIRST_READ : SnapshotFreshness.SESSION_START,
        snapshot ->
            snapshot
                .readKeys(List.of(), List.of(stateKey))
                .thenCompose(_ -> snapshot.readKeys(List.of(), List.of(rowKey))));
  }

  /**
   * {@code loader} reads the state of a truck, a second session then overwrites it, and a third
   * then scans the manifest. Only now does {@code loader} add a row to the manifest, which must
   * abort.
   */
  void startManifest(WorkloadSession loader) {
    RecordedAttempt load = loader.beginAttempt();
    loader
        .getCalls()
        .trackCall(
            "orderScenario",
            load.readKeys(List.of(), List.of(stateKey)),
            () ->
                closeTruck(() -> scanManifest(() -> commitWrite(loader, load, rowKey, () -> {}))));
  }

  private void closeTruck(Runnable continuation) {
    workload
        .drawSession(random)
        .ifPresent(session -> commitWrite(session, session.beginAttempt(), stateKey, continuation));
  }

  private void scanManifest(Runnable continuation) {
    workload
        .drawSession(random)
        .ifPresent(
            session -> {
              RecordedAttempt scan = session.beginAttempt();
              session
                  .getCalls()
                  .scheduleCall(
                      "orderScenario",
                      Duration.ZERO,
                      () ->
                          scan.scanRange(ScanQuery.of(rowKey.withSort(new byte[0])), 1)
                              .thenCompose(_ -> session.commitAttempt(scan)),
                      continuation);
            });
  }

  private void commitWrite(
      WorkloadSession session, RecordedAttempt attempt, Key key, Runnable continuation) {
    attempt.writeKey(key, dataSet.createValueId(random), /* isCounter= */ false);
    session
        .getCalls()
        .scheduleCall(
            "orderScenario", Duration.ZERO, () -> session.commitAttempt(attempt), continuation);
  }
}
