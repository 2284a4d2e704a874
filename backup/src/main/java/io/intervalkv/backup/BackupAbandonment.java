package io.intervalkv.backup;

import io.intervalkv.client.Database;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Deletes an incomplete backup, beside processes that write, complete or also delete it. */
final class BackupAbandonment {
  /** Less than a new process needs to start and complete another backup in the same location. */
  private static final long MAX_READ_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final Pattern WORK_NAME_PATTERN =
      Pattern.compile(ObjectStore.WORK_PREFIX + "(?:pin|outcome)(?<pinId>-?\\d{1,19})\\.json");

  private final ObjectStore store;

  /** Empty if only objects of a backup without a usable plan remain. */
  private final Optional<BackupPlan> plan;

  private long checkNanos = System.nanoTime() - MAX_READ_AGE_NANOS;
  private long maxCheckAgeNanos = MAX_READ_AGE_NANOS;

  private BackupAbandonment(ObjectStore store) throws IOException {
    this.store = store;
    this.plan = findUndamagedPlan(store);
  }

  /** See {@link Backup#abandonBackup}. */
  static void abandonBackup(Supplier<Database> connector, ObjectStore store, Consumer<String> log)
      throws IOException {
    BackupAbandonment abandonment = new BackupAbandonment(store);
    Optional<SnapshotToken> planToken =
        abandonment.plan.map(plan -> SnapshotToken.parse(plan.snapshotToken()));
    if (planToken.isPresent()) {
      try {
        BackupOutcome.decideOutcome(store, planToken.get().pinId(), BackupOutcome.ABANDONED);
      } finally {
        // A store that refuses even an empty object must not also fill the nodes' disks.
        SnapshotPins.releasePin(connector, planToken.get(), log);
      }
    }
    Set<String> names = new TreeSet<>(store.listObjects().keySet());
    List<SnapshotToken> tokens = new ArrayList<>(BackupPlan.listPins(store, names));
    tokens.removeIf(token -> abandonment.isPlanPin(token.pinId()));
    boolean isComplete = abandonment.hasManifest();
    if (!isComplete) {
      abandonment.checkOwnership();
    }
    tokens.forEach(token -> SnapshotPins.releasePin(connector, token, log));
    if (isComplete || !abandonment.tryAbandonListedBackups(names)) {
      Backup.deleteUnusedObjects(store);
      throw abandonment.createCompleteRefusal();
    }
    abandonment.deleteObjects(names);
  }

  private boolean isPlanPin(long pinId) {
    return plan.isPresent() && plan.get().getPinId() == pinId;
  }

  /**
   * Abandons each other backup that has an object in {@code names}, such as one whose plan a
   * delayed request has deleted, and adds its pin record and outcome to {@code names}. Returns
   * false if a backup has completed first.
   */
  private boolean tryAbandonListedBackups(Set<String> names) throws IOException {
    for (long pinId :
        names.stream()
            .flatMapToLong(name -> findPinId(name).stream())
            .distinct()
            .sorted()
            .toArray()) {
      if (!isPlanPin(pinId)) {
        BackupOutcome.decideOutcome(store, pinId, BackupOutcome.ABANDONED);
        names.add(BackupPlan.formatPinRecordName(pinId));
        names.add(BackupOutcome.formatName(pinId));
      }
    }
    return !hasManifest();
  }

  private static OptionalLong findPinId(String name) {
    Matcher matcher = WORK_NAME_PATTERN.matcher(name);
    return matcher.matches()
        ? OptionalLong.of(Long.parseLong(matcher.group("pinId")))
        : SegmentNames.findPinId(name);
  }

  /**
   * Returns whether the backup of {@code plan} is abandoned. If so, deletes the segments that its
   * processes have stored since, but not those of a later backup in the same location.
   */
  static boolean tryDeleteLateSegments(ObjectStore store, BackupPlan plan) throws IOException {
    // The empty mount point of an absent volume looks abandoned too, but has no segment to list.
    Map<String, Long> sizesByName = store.listObjects();
    if (!BackupOutcome.isAbandoned(store, plan)) {
      return false;
    }
    for (Map.Entry<String, Long> object : sizesByName.entrySet()) {
      String name = object.getKey();
      try {
        if (isOwnSegment(store, plan, name, object.getValue())) {
          store.deleteObject(name);
        }
      } catch (IOException | MalformedDataException exception) {
        // The abandonment may have deleted it since the listing.
        if (store.findSize(name).equals(OptionalLong.of(object.getValue()))) {
          throw exception;
        }
      }
    }
    return true;
  }

  /**
   * In format 2, only the content of a segment shows its backup. This repeats a read that a pause
   * may have outdated, with more time for a slow store.
   */
  private static boolean isOwnSegment(
      ObjectStore store, BackupPlan plan, String name, long sizeBytes) throws IOException {
    boolean hasOwnName = plan.getSegmentNames().containsName(name);
    if (!hasOwnName || plan.segmentPrefix() != null) {
      return hasOwnName;
    }
    for (long maxAgeNanos = MAX_READ_AGE_NANOS; ; maxAgeNanos *= 2) {
      long readNanos = System.nanoTime();
      String token = BlockFormat.readTrailer(store, name, sizeBytes).trailer().snapshotToken();
      if (System.nanoTime() - readNanos < maxAgeNanos) {
        return token.equals(plan.snapshotToken());
      }
    }
  }

  /** The listing also shows the backup of a damaged plan. */
  private static Optional<BackupPlan> findUndamagedPlan(ObjectStore store) throws IOException {
    try {
      return BackupPlan.findPlan(store);
    } catch (TransferException _) {
      return Optional.empty();
    }
  }

  private void deleteObjects(Set<String> names) throws IOException {
    List<String> orderedNames =
        names.stream()
            .filter(name -> SegmentNames.isSegmentName(name) || Backup.isWorkObject(name))
            .sorted(
                Comparator.comparing((String name) -> name.startsWith(BackupOutcome.NAME_PREFIX))
                    .thenComparing(BackupPlan.OBJECT_NAME::equals))
            .toList();
    if (orderedNames.isEmpty() && plan.isEmpty()) {
      throw new TransferException(
          "there is no incomplete backup: %s does not exist"
              .formatted(store.describeObject(ObjectStore.WORK_PREFIX)));
    }
    for (String name : orderedNames) {
      checkOwnership();
      store.deleteObject(name);
    }
  }

  /**
   * Throws if a later backup uses the location, and so the name of the plan and, in format 2, those
   * of the segments. That takes a second abandonment during a pause of this process, which the age
   * of the last check reveals.
   */
  private void checkOwnership() throws IOException {
    for (int checkCount = 0; System.nanoTime() - checkNanos >= maxCheckAgeNanos; checkCount++) {
      // A slow store needs longer for one check.
      maxCheckAgeNanos = checkCount < 2 ? maxCheckAgeNanos : 2 * maxCheckAgeNanos;
      checkNanos = System.nanoTime();
      Optional<BackupPlan> storedPlan = findUndamagedPlan(store);
      if (storedPlan.isPresent() && !storedPlan.equals(plan)) {
        throw new TransferException(
            "another process has started a backup into %s, which was kept"
                .formatted(store.getLocation()));
      }
      if (hasManifest()) {
        throw createCompleteRefusal();
      }
    }
  }

  private boolean hasManifest() throws IOException {
    return store.findSize(Manifest.OBJECT_NAME).isPresent();
  }

  private TransferException createCompleteRefusal() {
    return new TransferException(
        "there is no incomplete backup: %s holds a complete one, which was kept"
            .formatted(store.getLocation()));
  }
}
