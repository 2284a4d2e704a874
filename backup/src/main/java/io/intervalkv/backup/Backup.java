package io.intervalkv.backup;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.client.SnapshotTransaction;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Writes all rows of a cluster, at one version, into a store with one file per shard. Several
 * machines divide the files. Only machine 0, or one with {@code --resume}, writes the manifest:
 * another one cannot know whether its plan is that of an interrupted run, with an old snapshot.
 */
public final class Backup {
  /** After this time without a new segment, a machine copies the file of another one too. */
  private static final Duration TAKEOVER_DELAY = WorkerPool.TICK_INTERVAL.multipliedBy(15);

  interface PlanFactory {
    BackupPlan createPlan() throws IOException, InterruptedException;
  }

  private final Database database;
  private final ObjectStore store;
  private final BackupPlan plan;
  private final PinnedSnapshot snapshot;
  private final PageReader pageReader;
  private final PinRenewal renewal;
  private final TransferSettings settings;
  private final List<ShardBackup> shards = new ArrayList<>();

  private Backup(
      Database database,
      ObjectStore store,
      BackupPlan plan,
      Duration pinDuration,
      TransferSettings settings) {
    this.database = database;
    this.store = store;
    this.plan = plan;
    this.snapshot = database.openSnapshot(SnapshotToken.parse(plan.snapshotToken()));
    this.pageReader = new PageReader(database, snapshot, key -> !WriteJob.isJobKey(key), settings);
    this.renewal = new PinRenewal(snapshot, pinDuration, settings.log());
    this.settings = settings;
    for (int fileIndex = 0; fileIndex < plan.cursors().size(); fileIndex++) {
      shards.add(new ShardBackup(store, fileIndex, plan));
    }
  }

  /**
   * @param pinDuration how long the snapshot outlives this process, and so can be resumed
   */
  public static TransferResult createBackup(
      Database database, ObjectStore store, Duration pinDuration, TransferSettings settings)
      throws IOException, InterruptedException {
    return createBackup(database, store, pinDuration, TAKEOVER_DELAY, settings);
  }

  static TransferResult createBackup(
      Database database,
      ObjectStore store,
      Duration pinDuration,
      Duration takeoverDelay,
      TransferSettings settings)
      throws IOException, InterruptedException {
    return startBackup(database, store, pinDuration, settings).completeBackup(takeoverDelay);
  }

  static Backup startBackup(
      Database database, ObjectStore store, Duration pinDuration, TransferSettings settings)
      throws IOException, InterruptedException {
    return startBackup(
        database,
        store,
        pinDuration,
        () -> BackupPlan.createPlan(database, store, pinDuration, settings),
        settings);
  }

  /**
   * Pins a snapshot, or opens that of the store's incomplete backup.
   *
   * @param planFactory runs only once the store is known to be empty
   */
  static Backup startBackup(
      Database database,
      ObjectStore store,
      Duration pinDuration,
      PlanFactory planFactory,
      TransferSettings settings)
      throws IOException, InterruptedException {
    BackupPlan plan =
        settings.machine().isCoordinator()
            ? selectPlan(store, planFactory, settings)
            : joinPlan(database, store, settings);
    return new Backup(database, store, plan, pinDuration, settings);
  }

  BackupPlan getPlan() {
    return plan;
  }

  SnapshotToken getToken() {
    return snapshot.getToken();
  }

  TransferResult completeBackup() throws IOException, InterruptedException {
    return completeBackup(TAKEOVER_DELAY);
  }

  /** Like {@link #completeBackup()}, but outlasts any outage of the store or of a shard. */
  TransferResult completeBackupWithRetries() throws InterruptedException {
    while (true) {
      try {
        return completeBackup();
      } catch (IOException | TransferException exception) {
        if (exception instanceof TransferException failure
            && !(failure.getCause() instanceof IOException
                || failure.getCause() instanceof DatabaseUnavailableException)) {
          throw failure;
        }
        settings
            .log()
            .accept(
                "continuing the snapshot after: "
                    + Objects.requireNonNullElse(exception.getCause(), exception));
        Thread.sleep(Retries.DELAY);
        renewal.renewPinIfDue();
      }
    }
  }

  private TransferResult completeBackup(Duration takeoverDelay)
      throws IOException, InterruptedException {
    Manifest manifest;
    try {
      manifest = completeFiles(takeoverDelay);
    } catch (IOException | TransferException exception) {
      discardIfAbandoned(exception);
      throw exception;
    }
    SnapshotPins.releasePin(database, getToken(), settings.log());
    discardWork(database, store, settings.log());
    TransferResult result = manifest.createResult();
    if (result.rowCount() == 0) {
      settings.log().accept("warning: the selection is empty: all rows");
    }
    return result;
  }

  /**
   * Releases the pins of all runs in a complete backup's store, and deletes their work objects.
   * Before the completion, a pin without a plan could be that of a process that is starting.
   */
  static void discardWork(Database database, ObjectStore store, Consumer<String> log)
      throws IOException {
    for (SnapshotToken token : BackupPlan.listPins(store, store.listObjects().keySet())) {
      SnapshotPins.releasePin(database, token, log);
    }
    deleteUnusedObjects(store);
  }

  /**
   * Deletes an incomplete backup, and releases its pin through a session of {@code connector}.
   * Throws if another process completes the backup first.
   */
  public static void abandonBackup(
      Supplier<Database> connector, ObjectStore store, Consumer<String> log) {
    try {
      BackupAbandonment.abandonBackup(connector, store, log);
    } catch (IOException exception) {
      throw TransferException.createIncompleteAbandonment("backup", exception);
    }
  }

  /**
   * Deletes what this process has stored, and throws, if its backup is abandoned. No other thread
   * may still store a segment.
   */
  void discardIfAbandoned(Exception failure) {
    try {
      if (BackupAbandonment.tryDeleteLateSegments(store, plan)) {
        // The abandonment may have preceded the request for the pin.
        SnapshotPins.releasePin(database, getToken(), settings.log());
        throw createAbandonedFailure();
      }
    } catch (IOException | MalformedDataException exception) {
      failure.addSuppressed(exception);
    }
  }

  private TransferException createAbandonedFailure() {
    return new TransferException(
        "another process has abandoned the backup into %s; if files remain, repeat --abandon"
            .formatted(store.getLocation()));
  }

  private void checkNotAbandoned() throws IOException {
    if (BackupOutcome.isAbandoned(store, plan)) {
      throw createAbandonedFailure();
    }
  }

  private static BackupPlan selectPlan(
      ObjectStore store, PlanFactory planFactory, TransferSettings settings)
      throws IOException, InterruptedException {
    Set<String> names = store.listObjects().keySet();
    Optional<BackupPlan> plan = BackupPlan.findPlan(store);
    if (plan.isPresent()) {
      if (!settings.isResumeAllowed()) {
        throw TransferException.createUnfinishedRefusal(
            store.describeObject(ObjectStore.WORK_PREFIX)
                + " belongs to an incomplete backup, which another process may still be writing");
      }
      long version = SnapshotToken.parse(plan.get().snapshotToken()).version();
      settings.log().accept("resuming at version " + version);
      return plan.get();
    }
    if (names.contains(Manifest.OBJECT_NAME)) {
      throw createCompleteRefusal(store);
    }
    if (!names.stream().allMatch(Backup::isWorkObject)) {
      throw new TransferException(
          store.getLocation()
              + (names.stream()
                      .anyMatch(name -> isWorkObject(name) || SegmentNames.isSegmentName(name))
                  ? " has an incomplete backup that cannot be continued; discard it with --abandon"
                  : " is not empty"));
    }
    return planFactory.createPlan();
  }

  /** Without {@code --resume}, refuses the plan of an earlier run, whose snapshot is outdated. */
  private static BackupPlan joinPlan(
      Database database, ObjectStore store, TransferSettings settings)
      throws IOException, InterruptedException {
    SnapshotTransaction start = database.beginSnapshotTransaction();
    var _ = Retries.callWithRetries(settings, () -> WriteJob.listJobs(start));
    BackupPlan plan = waitForPlan(store, settings);
    long ageMicros =
        start.getVersion().orElseThrow() - SnapshotToken.parse(plan.snapshotToken()).version();
    boolean isFirstJoin = plan.recordMachine(store, settings.machine());
    if (!settings.isResumeAllowed()
        && (!isFirstJoin || ageMicros > TimeUnit.MICROSECONDS.convert(settings.retryTimeout()))) {
      throw TransferException.createUnfinishedRefusal(
          "%s belongs to an incomplete backup that %s"
              .formatted(
                  store.describeObject(ObjectStore.WORK_PREFIX),
                  isFirstJoin
                      ? "began more than --retry-seconds ago"
                      : "this --machine-index has joined before"));
    }
    return plan;
  }

  private static BackupPlan waitForPlan(ObjectStore store, TransferSettings settings)
      throws IOException, InterruptedException {
    return Retries.waitForCoordinator(
        settings,
        "a backup into " + store.getLocation(),
        () -> {
          Optional<BackupPlan> plan = BackupPlan.findPlan(store);
          if (plan.isEmpty() && store.findSize(Manifest.OBJECT_NAME).isPresent()) {
            throw createCompleteRefusal(store);
          }
          return plan;
        });
  }

  private Manifest completeFiles(Duration takeoverDelay) throws IOException, InterruptedException {
    try {
      if (store.findSize(Manifest.OBJECT_NAME).isEmpty()) {
        checkNotAbandoned();
        copyFiles(takeoverDelay);
        if (settings.machine().isCoordinator() || settings.isResumeAllowed()) {
          writeManifest();
        } else {
          waitForManifest();
        }
      }
    } catch (IOException | DatabaseException exception) {
      // Another machine that has completed the backup has also released its pin.
      if (!hasManifest(exception)) {
        throw TransferException.createCopyFailure("backup", exception);
      }
    }
    Manifest manifest = Manifest.readManifest(store);
    if (!manifest.snapshotToken().equals(plan.snapshotToken())) {
      throw createCompleteRefusal(store);
    }
    return manifest;
  }

  private void writeManifest() throws IOException {
    Instant time = VersionTimes.convertToTime(getToken().version());
    List<FileSummary> files = shards.stream().map(ShardBackup::getSummary).toList();
    Manifest manifest =
        new Manifest(plan.snapshotToken(), time.toString(), plan.segmentPrefix(), files);
    // An operator, or --abandon of an earlier release, may have deleted stored segments.
    var _ = SegmentReader.openFiles(store, manifest);
    BackupOutcome.decideOutcome(store, plan.getPinId(), new BackupOutcome(manifest));
  }

  private void waitForManifest() throws IOException, InterruptedException {
    var _ =
        Retries.waitForResult(
            settings,
            () -> {
              checkNotAbandoned();
              return store.findSize(Manifest.OBJECT_NAME).stream().boxed().findAny();
            },
            () ->
                TransferException.createUnfinishedRefusal(
                    "the machine with --machine-index 0 has not completed the backup into %s within --retry-seconds %d"
                        .formatted(store.getLocation(), settings.retryTimeout().toSeconds())));
  }

  private boolean hasManifest(Exception failure) {
    try {
      return store.findSize(Manifest.OBJECT_NAME).isPresent();
    } catch (IOException exception) {
      failure.addSuppressed(exception);
      return false;
    }
  }

  /** Copies this machine's files, and then waits for the others while they make progress. */
  private void copyFiles(Duration takeoverDelay) throws IOException, InterruptedException {
    try (Progress progress = new Progress("backup", this::describeCompletion, settings.log())) {
      var _ = adoptSegments();
      if (!shards.stream().allMatch(ShardBackup::isComplete)) {
        renewal.renewPin();
      }
      copyShards(shard -> settings.machine().includesFile(shard.getFileIndex()), progress);
      long progressNanos = System.nanoTime();
      while (!shards.stream().allMatch(ShardBackup::isComplete)) {
        long listingStartNanos = System.nanoTime();
        if (adoptSegments()) {
          progressNanos = System.nanoTime();
        } else if (System.nanoTime() - progressNanos >= takeoverDelay.toNanos()) {
          settings.log().accept("continuing the files of machines that make no progress");
          copyShards(_ -> true, progress);
        } else {
          // The listing of a large backup takes many requests.
          Thread.sleep(Retries.DELAY.plusNanos(System.nanoTime() - listingStartNanos));
        }
        runPeriodicTask();
      }
    }
  }

  private void runPeriodicTask() throws IOException {
    renewal.renewPinIfDue();
    checkNotAbandoned();
  }

  private boolean adoptSegments() throws IOException {
    Map<String, Long> sizesByName = store.listObjects();
    boolean hasProgress = false;
    for (ShardBackup shard : shards) {
      hasProgress |= !shard.isComplete() && shard.adoptSegments(sizesByName);
      renewal.renewPinIfDue();
    }
    return hasProgress;
  }

  private void copyShards(Predicate<ShardBackup> filter, Progress progress)
      throws IOException, InterruptedException {
    WorkerPool.runSequences(
        shards.stream()
            .filter(shard -> !shard.isComplete() && filter.test(shard))
            .<WorkerPool.StepSequence>map(shard -> () -> shard.copySegment(pageReader, progress))
            .toList(),
        settings.parallelism(),
        this::runPeriodicTask);
  }

  private String describeCompletion() {
    return shards.stream().filter(shard -> !shard.isComplete()).count() + " shard ranges remain";
  }

  /**
   * Deletes the work objects beside a manifest, and the segments of other backups. The plan is
   * last, so that {@code --resume} can finish this step too.
   */
  static void deleteUnusedObjects(ObjectStore store) throws IOException {
    // No other backup that has an object in this listing can complete after that manifest.
    Set<String> names = store.listObjects().keySet();
    SegmentNames usedNames = Manifest.readManifest(store).getSegmentNames();
    for (String name : names) {
      if (SegmentNames.isSegmentName(name)
          ? !usedNames.containsName(name)
          : isWorkObject(name) && !name.equals(BackupPlan.OBJECT_NAME)) {
        store.deleteObject(name);
      }
    }
    store.deleteObject(BackupPlan.OBJECT_NAME);
  }

  static boolean isWorkObject(String name) {
    return name.startsWith(ObjectStore.WORK_PREFIX);
  }

  private static TransferException createCompleteRefusal(ObjectStore store) {
    return new TransferException(store.getLocation() + " already holds a complete backup");
  }
}
