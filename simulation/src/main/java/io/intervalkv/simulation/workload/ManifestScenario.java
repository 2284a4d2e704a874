package io.intervalkv.simulation.workload;

import static io.intervalkv.simulation.runtime.Draws.drawElement;

import io.intervalkv.client.ScanQuery;
import io.intervalkv.protocol.Key;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Three sessions that only real time orders. The first reads the state of a truck, the second then
 * overwrites it, and the third then scans the manifest. Only now does the first add a row to the
 * manifest, which must abort.
 */
final class ManifestScenario {
  private final Workload workload;
  private final RandomGenerator random;
  private final DataSet dataSet;
  private final Key stateKey;
  private final Key rowKey;

  ManifestScenario(Workload workload, RandomGenerator random) {
    this.workload = workload;
    this.random = random;
    this.dataSet = workload.getRecorder().getDataSet();
    this.stateKey = drawElement(random, dataSet.getKeys());
    this.rowKey = drawElement(random, dataSet.getKeys());
  }

  /** The scenario ends early if one of its clients dies. */
  void start(WorkloadSession loader) {
    RecordedAttempt load = loader.beginAttempt();
    loader
        .getCalls()
        .trackCall(
            "manifest",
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
                      "manifest",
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
            "manifest", Duration.ZERO, () -> session.commitAttempt(attempt), continuation);
  }
}
