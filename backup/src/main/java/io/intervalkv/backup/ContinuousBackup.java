package io.intervalkv.backup;

import io.intervalkv.client.ChangeFeeds;
import io.intervalkv.client.ChangePage;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.FeedCursor;
import io.intervalkv.client.FeedExpiredException;
import io.intervalkv.client.FeedNotFoundException;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.client.tooling.ToolAccess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Copies a snapshot, and meanwhile and afterwards the feed of all namespaces. The store alone has
 * the progress, so a new process continues where another has ended. Of two concurrent processes,
 * each continues after whichever segment was stored first.
 */
public final class ContinuousBackup {
  /** The feed's retention, unless it exists. A backup can continue after a pause of this length. */
  private static final Duration FEED_RETENTION = Duration.ofHours(1);

  private static final Duration SEGMENT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = SEGMENT_INTERVAL.dividedBy(4);

  private final Database database;
  private final ChangeFeeds feeds;
  private final ObjectStore store;
  private final TransferSettings settings;
  private volatile long watermark;
  private volatile boolean isRestorable;

  /**
   * The cluster time minus {@link System#nanoTime}. It can be far from this machine's wall clock.
   */
  private volatile long clockOffsetMicros;

  /**
   * {@code settings} apply to the snapshot, which is always resumed. Changes have no rate limit.
   */
  public ContinuousBackup(Database database, ObjectStore store, TransferSettings settings) {
    if (!settings.machine().isCoordinator()) {
      throw new IllegalArgumentException(
          "only --machine-index 0 takes --continuous; the other machines copy the snapshot");
    }
    this.database = database;
    this.feeds = database.getFeeds();
    this.store = store;
    this.settings = settings.withResumeAllowed();
  }

  /** Returns the time through which all changes are stored, once that is known. Thread-safe. */
  Optional<Instant> findStoredTime() {
    return watermark == 0 ? Optional.empty() : Optional.of(VersionTimes.convertToTime(watermark));
  }

  /** Returns the age of {@link #findStoredTime}. Thread-safe. */
  public Optional<Duration> findLag() {
    Instant now = VersionTimes.convertToTime(System.nanoTime() / 1000 + clockOffsetMicros);
    return findStoredTime().map(time -> Duration.between(time, now));
  }

  /** Returns whether the snapshot is complete. Thread-safe. */
  public boolean isRestorable() {
    return isRestorable;
  }

  /**
   * Runs until an interrupt, or a failure that waiting cannot repair.
   *
   * @param pinDuration see {@link Backup#createBackup}
   */
  public void runBackup(Duration pinDuration) throws IOException, InterruptedException {
    Backup backup = startSnapshot(pinDuration);
    try (WorkerPool pool = new WorkerPool(2)) {
      JsonFiles.BackupDocument document =
          backup != null ? backup.getPlan() : Manifest.readManifest(store);
      SnapshotToken token = SnapshotToken.parse(document.snapshotToken());
      if (token.clusterId() != database.getClusterMap().getClusterId()) {
        throw new TransferException(store.getLocation() + " holds a backup of another cluster");
      }
      if (document.segmentPrefix() == null) {
        throw new TransferException(
            "%s holds a backup of format 2, whose readers would ignore the changes; start the continuous backup in an empty location"
                .formatted(store.getLocation()));
      }
      if (backup == null) {
        Backup.discardWork(database, store, settings.log());
      }
      copyChanges(
          token,
          new ChangeLog(store, token, document.getSegmentNames()),
          backup == null
              ? CompletableFuture.completedFuture(token)
              : pool.submitCall(backup::completeBackupWithRetries),
          pool);
    } catch (FeedExpiredException | FeedNotFoundException exception) {
      throw new TransferException(
          "the backup cannot continue: %s. It keeps the times that it covers; start another one in an empty location"
              .formatted(exception.getMessage()),
          exception);
    } catch (IOException | TransferException exception) {
      if (backup != null && !isRestorable) {
        backup.discardIfAbandoned(exception);
      }
      throw exception;
    }
  }

  /**
   * Returns null if the store has a complete snapshot. Another process can complete one, and delete
   * its plan, at any step of this one. So a plan counts only if there is no manifest after it.
   */
  private @Nullable Backup startSnapshot(Duration pinDuration)
      throws IOException, InterruptedException {
    if (hasManifest()) {
      return null;
    }
    try {
      Backup backup =
          Backup.startBackup(database, store, pinDuration, () -> createPlan(pinDuration), settings);
      if (!hasManifest()) {
        return backup;
      }
      SnapshotPins.releasePin(database, backup.getToken(), settings.log());
    } catch (IOException | UncheckedIOException | TransferException exception) {
      if (!hasManifest()) {
        throw exception;
      }
    }
    return null;
  }

  private boolean hasManifest() throws IOException {
    return store.findSize(Manifest.OBJECT_NAME).isPresent();
  }

  /** Uses format 3 also before a finalization, because release 0.3.0 would ignore the changes. */
  private BackupPlan createPlan(Duration pinDuration) throws IOException, InterruptedException {
    createFeed();
    return BackupPlan.createPlan(database, store, pinDuration, /* hasPrefix= */ true, settings);
  }

  /** Precedes the pin, so that the feed has each change above the snapshot's version. */
  private void createFeed() throws InterruptedException {
    try {
      var _ =
          Retries.callWithRetries(settings, () -> feeds.createCursor(ChangeFeeds.ALL_NAMESPACES));
    } catch (FeedNotFoundException _) {
      var _ =
          Retries.awaitWithRetries(
              settings,
              () ->
                  feeds
                      .createFeedAsync(ChangeFeeds.ALL_NAMESPACES, FEED_RETENTION)
                      .thenApply(_ -> true));
    }
  }

  /** Reads each segment while {@code pool} stores the previous one. */
  private void copyChanges(
      SnapshotToken token, ChangeLog log, Future<?> snapshotCopy, WorkerPool pool)
      throws IOException, InterruptedException {
    long segmentIndex = log.countConsecutiveSegments();
    FeedCursor cursor =
        segmentIndex > 0
            ? log.readCursor(segmentIndex - 1)
            : Retries.callWithRetries(
                settings, () -> feeds.createCursor(ChangeFeeds.ALL_NAMESPACES, token.version()));
    sampleClusterTime();
    watermark = cursor.getWatermark();
    Future<FeedCursor> storedCursor = CompletableFuture.completedFuture(cursor);
    try (Progress progress = new Progress("changes", this::describeState, settings.log())) {
      while (true) {
        if (snapshotCopy.isDone()) {
          var _ = WorkerPool.awaitResult(snapshotCopy);
          isRestorable = true;
        }
        ChangeLog.SegmentWriter segment = log.createWriter(segmentIndex);
        FeedCursor nextCursor = readSegment(cursor, segment);
        sampleClusterTime();
        FeedCursor previousCursor = WorkerPool.awaitResult(storedCursor);
        if (!previousCursor.equals(cursor)) {
          // Another process has stored the previous segment. This one adopts its last segment,
          // because it would never catch up by adopting one per interval.
          long startIndex = segmentIndex;
          long endIndex = callStore(() -> log.findEnd(startIndex), snapshotCopy);
          segmentIndex = endIndex;
          cursor = callStore(() -> log.readCursor(endIndex - 1), snapshotCopy);
          watermark = cursor.getWatermark();
          storedCursor = CompletableFuture.completedFuture(cursor);
        } else if (!Set.copyOf(nextCursor.positions()).equals(Set.copyOf(cursor.positions()))) {
          segment.addTrailer(nextCursor);
          storedCursor =
              pool.submitCall(
                  () -> callStore(() -> storeSegment(log, segment, nextCursor), snapshotCopy));
          progress.addWork(segment.getChangeCount(), segment.getSizeBytes());
          segmentIndex++;
          cursor = nextCursor;
        }
      }
    }
  }

  private void sampleClusterTime() {
    clockOffsetMicros =
        ToolAccess.getAccess(database).estimateClusterMicros() - System.nanoTime() / 1000;
  }

  /** Adds the changes of one interval to {@code segment}, and returns the cursor after them. */
  private FeedCursor readSegment(FeedCursor startCursor, ChangeLog.SegmentWriter segment)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + SEGMENT_INTERVAL.toNanos();
    FeedCursor cursor = startCursor;
    boolean isCaughtUp = false;
    do {
      if (isCaughtUp) {
        Thread.sleep(POLL_INTERVAL);
      }
      ChangePage page = readPage(cursor);
      segment.addChanges(
          page.changes().stream().filter(change -> !WriteJob.isJobKey(change.key())).toList());
      cursor = page.nextCursor();
      isCaughtUp = page.isCaughtUp();
    } while (System.nanoTime() - deadlineNanos < 0
        && segment.getSizeBytes() < ChangeLog.TARGET_SEGMENT_BYTES);
    return cursor;
  }

  /** An outage gives an empty page. */
  private ChangePage readPage(FeedCursor cursor) {
    try {
      return PageReader.checkReplyFormat(database, feeds.readChanges(cursor));
    } catch (DatabaseUnavailableException exception) {
      settings.log().accept("repeating a request: " + exception.getMessage());
      return new ChangePage(List.of(), cursor, /* isCaughtUp= */ true);
    }
  }

  /** Returns the cursor of the stored segment, which may be that of another process. */
  private FeedCursor storeSegment(
      ChangeLog log, ChangeLog.SegmentWriter segment, FeedCursor nextCursor) throws IOException {
    FeedCursor cursor =
        segment.storeSegment() ? nextCursor : log.readCursor(segment.getSegmentIndex());
    watermark = cursor.getWatermark();
    return cursor;
  }

  private interface StoreCall<T> {
    T callStore() throws IOException;
  }

  /** Repeats {@code call} during an outage of the store, unless {@code snapshotCopy} has failed. */
  private <T> T callStore(StoreCall<T> call, Future<?> snapshotCopy)
      throws IOException, InterruptedException {
    while (true) {
      try {
        return call.callStore();
      } catch (IOException exception) {
        settings.log().accept("repeating a request: " + exception);
      }
      Thread.sleep(Retries.DELAY);
      if (snapshotCopy.isDone()) {
        var _ = WorkerPool.awaitResult(snapshotCopy);
      }
    }
  }

  private String describeState() {
    return String.format(
        Locale.ROOT,
        "%s through %s, lag %.1f s",
        isRestorable ? "restorable" : "the snapshot is incomplete; stored",
        findStoredTime().orElseThrow(),
        findLag().orElseThrow().toMillis() / 1e3);
  }
}
