package io.intervalkv.simulation.workload;

import io.intervalkv.client.ChangeFeeds;
import io.intervalkv.client.Database;
import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.client.FeedCursor;
import io.intervalkv.client.FeedExpiredException;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.history.TransactionRecord;
import io.intervalkv.protocol.FeedLimits;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.runtime.Draws;
import io.intervalkv.simulation.runtime.Machine;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.SimulationFailure;
import io.intervalkv.transport.Handshake;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a copy of the data from one snapshot and a change feed. Random sessions take turns as the
 * consumer, and pass on only the text of its cursors. The copy must match the history at each
 * watermark and before each change, and a snapshot at each watermark that is still readable.
 */
public final class FeedScenario {
  private static final Duration PIN_DURATION = Duration.ofSeconds(3);
  private static final Duration MIN_TIME_FRAME_DELAY = Duration.ofMillis(40);
  private static final Duration UNLIMITED_RETENTION = Duration.ofDays(1);

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final HistoryRecorder recorder;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final String namespace;
  private final Duration retention;
  private final long startNanos;
  private boolean isCreated;
  private boolean isFinishing;
  private int probeCount;

  /** The session of the running step. Its death ends the step without any effect. */
  private @Nullable WorkloadSession activeSession;

  /** Null until a snapshot has been read, and after the expiry of a cursor. */
  private @Nullable ChangeCopy copy;

  private final List<String> cursors = new ArrayList<>();
  private long comparedVersion;

  public FeedScenario(Workload workload, SimulatedCluster cluster) {
    this.cluster = cluster;
    this.workload = workload;
    this.recorder = workload.getRecorder();
    this.scheduler = cluster.getScheduler();
    this.random = scheduler.createRandom();
    this.namespace = random.nextBoolean() ? ChangeFeeds.ALL_NAMESPACES : Key.DEFAULT_NAMESPACE;
    this.retention =
        random.nextInt(3) == 0 ? UNLIMITED_RETENTION : Draws.drawDuration(random, 500, 5000);
    this.startNanos = scheduler.getNowNanos();
    if (random.nextBoolean()) {
      List<Machine> machines =
          Draws.drawSubset(random, cluster.getNodes(), cluster.getNodes().size() / 2).stream()
              .map(SimulatedNode::getMachine)
              .toList();
      delayTimeFrames(
          cluster
              .getNetwork()
              .holdFrames(
                  frame ->
                      frame.purpose() == Handshake.Purpose.TIME
                          && machines.contains(frame.source())),
          List.of());
    }
  }

  /** A node whose queries are late selects versions that a change can reveal before they pass. */
  private void delayTimeFrames(FrameRule rule, List<Frame> dueFrames) {
    if (workload.isStopped()) {
      rule.releaseFrames();
      return;
    }
    rule.deliverFrames(dueFrames::contains);
    List<Frame> heldFrames = rule.getHeldFrames();
    scheduler.schedule(MIN_TIME_FRAME_DELAY.toNanos(), () -> delayTimeFrames(rule, heldFrames));
  }

  /** One fault makes one disk short, and ends before another voter counts as absent. */
  static boolean mayHaveLackedSpace(Scheduler scheduler) {
    return scheduler.getTrace().getCount("fault.LOW_DISK_SPACE") > 1;
  }

  public void start() {
    if (workload.isStopped()) {
      return;
    }
    if (probeCount < FeedLimits.MAX_FEED_COUNT - 1 && random.nextInt(6) == 0) {
      new FeedProbe(workload, scheduler, random, "probe" + probeCount++).start();
    }
    if (activeSession == null || !activeSession.isRunning()) {
      workload.drawSession(random).ifPresent(this::startStep);
    }
    scheduler.schedule(Draws.drawDuration(random, 2, 100).toNanos(), this::start);
  }

  /** Waits until the copy has equaled a snapshot that follows all commits. */
  public void finishCopy() {
    isFinishing = true;
    WorkloadSession session = workload.startAuditor();
    PinnedSnapshot snapshot =
        cluster.waitForResult(
            session.getDatabase().pinSnapshotAsync(SimulatedCluster.PROGRESS_TIMEOUT));
    cluster.waitUntil(
        "the feed's watermark to pass " + snapshot.getToken(),
        () -> {
          if (session.isIdle() && comparedVersion < snapshot.getToken().version()) {
            startStep(session);
          }
          return session.isIdle();
        });
    cluster.waitForResult(snapshot.releaseAsync());
  }

  private void startStep(WorkloadSession session) {
    activeSession = session;
    session
        .getCalls()
        .scheduleCall(
            "feedCall",
            Duration.ofMillis(isFinishing ? 5 : 0),
            () -> runStep(session).exceptionallyCompose(this::handleExpiry),
            () -> activeSession = null);
  }

  private CompletableFuture<Void> runStep(WorkloadSession session) {
    Database database = session.getDatabase();
    if (!isCreated) {
      return database
          .getFeeds()
          .createFeedAsync(namespace, retention)
          .thenRun(() -> isCreated = true);
    }
    return copy == null ? createCopy(database) : readChanges(session, copy);
  }

  private CompletableFuture<Void> createCopy(Database database) {
    return database
        .pinSnapshotAsync(PIN_DURATION)
        .thenCompose(
            snapshot ->
                readRows(snapshot)
                    .thenAcceptBoth(
                        database
                            .getFeeds()
                            .createCursorAsync(namespace, snapshot.getToken().version()),
                        (rows, cursor) -> {
                          copy = new ChangeCopy(rows, cursor.getWatermark());
                          cursors.clear();
                          cursor
                              .divide(random.nextInt(1, cursor.positions().size() + 1))
                              .forEach(part -> cursors.add(part.toString()));
                        })
                    .whenComplete((_, _) -> snapshot.close()));
  }

  private CompletableFuture<Void> readChanges(WorkloadSession session, ChangeCopy target) {
    int part = random.nextInt(cursors.size());
    FeedCursor cursor = FeedCursor.parse(cursors.get(part));
    int targetBytes = (int) Draws.drawLogUniform(random, 100, ChangeFeeds.DEFAULT_PAGE_BYTES);
    return session
        .getDatabase()
        .getFeeds()
        .readChangesAsync(cursor, targetBytes)
        .thenCompose(
            page -> {
              scheduler.getTrace().addCount("check.feed_changes", page.changes().size());
              target.addChanges(page.changes(), cursor.getWatermark());
              cursors.set(part, page.nextCursor().toString());
              long watermark =
                  cursors.stream()
                      .mapToLong(text -> FeedCursor.parse(text).getWatermark())
                      .min()
                      .orElseThrow();
              List<Long> versions = target.advanceWatermark(watermark);
              versions.forEach(version -> recordRead(session, target, version));
              return versions.isEmpty()
                  ? CompletableFuture.allOf()
                  : compareSnapshot(session.getDatabase(), cursor.clusterId(), target, watermark);
            });
  }

  /** Adds the copy at {@code version} to the history, like an enumeration of a pinned snapshot. */
  private void recordRead(WorkloadSession session, ChangeCopy source, long version) {
    RecordedAttempt attempt =
        recorder.recordAttempt(
            session.getDatabase().openSnapshot(createToken(cluster.findClusterId(), version)),
            session.getSessionId(),
            recorder.advanceTime());
    recorder.getHistory().markPinnedTransaction(attempt.getNumber(), version);
    List<VersionedValue> rows =
        source.listRows(version).stream()
            .filter(row -> row.key().getNamespace().equals(Key.DEFAULT_NAMESPACE))
            .toList();
    attempt
        .recordEnumeration(Key.DEFAULT_NAMESPACE, () -> CompletableFuture.completedFuture(rows))
        .join();
    attempt.finish(TransactionRecord.Outcome.NOT_COMMITTED, 0);
  }

  /** A version is readable without a pin, until the garbage collection passes it. */
  private static SnapshotToken createToken(long clusterId, long version) {
    return new SnapshotToken(clusterId, /* pinId= */ 1, version);
  }

  private CompletableFuture<Void> compareSnapshot(
      Database database, long clusterId, ChangeCopy source, long watermark) {
    List<VersionedValue> copiedRows = source.listRows(watermark);
    return readRows(database.openSnapshot(createToken(clusterId, watermark)))
        .thenAccept(
            rows -> {
              if (!rows.equals(copiedRows)) {
                throw new SimulationFailure(
                    "at watermark %d the feed's copy has %s, but the snapshot has %s"
                        .formatted(watermark, copiedRows, rows));
              }
              scheduler.getTrace().addCount("check.feed_snapshots", 1);
              comparedVersion = watermark;
            });
  }

  /** Returns the rows that the feed covers, in key order. */
  private CompletableFuture<List<VersionedValue>> readRows(PinnedSnapshot snapshot) {
    List<VersionedValue> rows = new ArrayList<>();
    List<EnumerationCursor> shardCursors =
        namespace.equals(ChangeFeeds.ALL_NAMESPACES)
            ? snapshot.createCursorsForAllNamespaces()
            : snapshot.createCursors(namespace);
    return CompletableFuture.allOf(
            shardCursors.stream()
                .map(cursor -> PinScenario.readPages(snapshot, cursor, () -> 100, rows))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> rows.stream().sorted(Comparator.comparing(VersionedValue::key)).toList());
  }

  private CompletableFuture<Void> handleExpiry(Throwable error) {
    if (!(CallTracker.unwrapError(error) instanceof FeedExpiredException expiry)) {
      return CompletableFuture.failedFuture(error);
    }
    if (scheduler.getNowNanos() - startNanos < retention.toNanos()
        && !mayHaveLackedSpace(scheduler)) {
      throw new SimulationFailure("a feed with retention=" + retention + " expired early", expiry);
    }
    scheduler.getTrace().addCount("check.feed_expiries", 1);
    copy = null;
    return CompletableFuture.allOf();
  }
}
