package io.intervalkv.simulation.workload;

import io.intervalkv.client.Change;
import io.intervalkv.client.ChangeFeeds;
import io.intervalkv.client.Database;
import io.intervalkv.client.FeedCursor;
import io.intervalkv.client.FeedExpiredException;
import io.intervalkv.client.SnapshotTransaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.runtime.Draws;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.SimulationFailure;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Creates a feed of a new namespace, and at once writes one row of it. A cursor at the oldest
 * change must start below that write, and its delivery counts as an acknowledgement. Each step runs
 * in a random session, and an error or the death of that session ends the probe.
 */
final class FeedProbe {
  private static final Duration RETENTION = Duration.ofDays(1);
  private static final int MAX_POLL_COUNT = 20;

  private final Workload workload;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final String namespace;
  private final Key writtenKey;
  private final Key otherKey;
  private long attemptNumber;

  FeedProbe(Workload workload, Scheduler scheduler, RandomGenerator random, String namespace) {
    this.workload = workload;
    this.scheduler = scheduler;
    this.random = random;
    this.namespace = namespace;
    this.writtenKey = Key.of("written" + random.nextInt(100)).withNamespace(namespace);
    this.otherKey = Key.of("other" + random.nextInt(100)).withNamespace(namespace);
  }

  void start() {
    runStep(
        session ->
            session
                .getDatabase()
                .getFeeds()
                .createFeedAsync(namespace, RETENTION)
                .thenRun(() -> runStep(random.nextBoolean() ? this::writeRow : this::followFeed)));
  }

  private void runStep(Function<WorkloadSession, CompletableFuture<?>> step) {
    if (workload.isStopped()) {
      return;
    }
    workload
        .drawSession(random)
        .ifPresent(
            session ->
                session
                    .getCalls()
                    .scheduleCall("feedProbe", Duration.ZERO, () -> step.apply(session), () -> {}));
  }

  private CompletableFuture<?> writeRow(WorkloadSession session) {
    RecordedAttempt attempt = beginWrite(session);
    attemptNumber = attempt.getNumber();
    attempt.getTransaction().put(writtenKey, new byte[1]);
    return session
        .commitAttempt(attempt)
        .thenAccept(
            isCommitted -> {
              if (isCommitted) {
                long version = attempt.createRecord().commitVersion();
                runStep(consumer -> checkStart(consumer.getDatabase(), version));
              }
            });
  }

  private RecordedAttempt beginWrite(WorkloadSession session) {
    DataSet dataSet = workload.getRecorder().getDataSet();
    RecordedAttempt attempt = session.beginAttempt();
    attempt.writeKey(
        Draws.drawElement(random, dataSet.getKeys()),
        dataSet.createValueId(random),
        /* isCounter= */ false);
    return attempt;
  }

  private CompletableFuture<?> checkStart(Database database, long commitVersion) {
    return database
        .getFeeds()
        .createCursorAsync(namespace)
        .thenAccept(
            cursor -> {
              scheduler.getTrace().addCount("check.feed_starts", 1);
              if (cursor.startVersion() >= commitVersion
                  && !FeedScenario.mayHaveLackedSpace(scheduler)) {
                throw new SimulationFailure(
                    "the feed of %s starts at %d, but a later transaction has version %d"
                        .formatted(namespace, cursor.startVersion(), commitVersion));
              }
            });
  }

  private CompletableFuture<?> followFeed(WorkloadSession session) {
    ChangeFeeds feeds = session.getDatabase().getFeeds();
    return feeds
        .createCursorAsync(namespace)
        .thenCompose(
            cursor -> {
              runStep(this::writeRow);
              return pollChanges(feeds, cursor, MAX_POLL_COUNT);
            })
        .exceptionallyCompose(
            error ->
                FeedScenario.mayHaveLackedSpace(scheduler)
                        && CallTracker.unwrapError(error) instanceof FeedExpiredException
                    ? CompletableFuture.allOf()
                    : CompletableFuture.failedFuture(error));
  }

  private CompletableFuture<Void> pollChanges(ChangeFeeds feeds, FeedCursor cursor, int pollCount) {
    return feeds
        .readChangesAsync(cursor, ChangeFeeds.DEFAULT_PAGE_BYTES)
        .thenCompose(
            page -> {
              page.changes().forEach(this::checkLaterTransactions);
              return page.changes().isEmpty() && pollCount > 1
                  ? pollChanges(feeds, page.nextCursor(), pollCount - 1)
                  : CompletableFuture.allOf();
            });
  }

  /** The history's check of real-time order covers the write. */
  private void checkLaterTransactions(Change change) {
    HistoryRecorder recorder = workload.getRecorder();
    recorder
        .getHistory()
        .addAcknowledgement(attemptNumber, recorder.advanceTime(), change.version());
    runStep(reader -> checkSnapshot(reader.getDatabase(), change));
    runStep(writer -> writer.commitAttempt(beginWrite(writer)));
  }

  private CompletableFuture<?> checkSnapshot(Database database, Change change) {
    SnapshotTransaction snapshot = database.beginSnapshotTransaction();
    return snapshot
        .getAsync(otherKey)
        .thenCompose(_ -> snapshot.getAsync(writtenKey))
        .thenAccept(
            value -> {
              scheduler.getTrace().addCount("check.snapshots_after_changes", 1);
              if (value.isEmpty()) {
                throw new SimulationFailure("a snapshot lacks the delivered " + change);
              }
            });
  }
}
