package io.intervalkv.backup;

import io.intervalkv.client.Database;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.protocol.codec.FormatRange;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot of an incomplete backup, which all of its processes copy.
 *
 * @param cursors the first cursor of each file
 */
record BackupPlan(String snapshotToken, @Nullable String segmentPrefix, List<String> cursors)
    implements JsonFiles.BackupDocument {
  static final String OBJECT_NAME = ObjectStore.WORK_PREFIX + "plan.json";

  private static final String PIN_PREFIX = ObjectStore.WORK_PREFIX + "pin";

  /** Has the only record of the pin of a backup that release 0.1.0 has left incomplete. */
  private static final String CHECKPOINT_NAME = ObjectStore.WORK_PREFIX + "checkpoint.json";

  private record Checkpoint(String snapshotToken) {}

  long getPinId() {
    return SnapshotToken.parse(snapshotToken).pinId();
  }

  /**
   * The record precedes all other objects of its backup, and exists until that is abandoned or a
   * manifest exists. No delayed request can create it again.
   */
  static boolean hasPinRecord(ObjectStore store, long pinId) throws IOException {
    return store.findSize(formatPinRecordName(pinId)).isPresent();
  }

  static String formatPinRecordName(long pinId) {
    return PIN_PREFIX + pinId + ".json";
  }

  static Optional<BackupPlan> findPlan(ObjectStore store) throws IOException {
    return JsonFiles.findObject(store, OBJECT_NAME, BackupPlan.class);
  }

  /** Until the finalization, the release to which the cluster can return must read its backups. */
  static BackupPlan createPlan(
      Database database, ObjectStore store, Duration pinDuration, TransferSettings settings)
      throws IOException, InterruptedException {
    boolean isFinalized =
        database.getClusterMap().getFormat().activeVersion() >= FormatRange.VERSION_7;
    return createPlan(database, store, pinDuration, /* hasPrefix= */ isFinalized, settings);
  }

  /**
   * Pins a snapshot, and stores its plan before any segment exists. With {@code --resume}, returns
   * the plan of another process that was faster.
   */
  static BackupPlan createPlan(
      Database database,
      ObjectStore store,
      Duration pinDuration,
      boolean hasPrefix,
      TransferSettings settings)
      throws IOException, InterruptedException {
    PinnedSnapshot snapshot =
        SnapshotPins.pinSnapshot(
            database,
            pin ->
                store.createObjectOnce(
                    formatPinRecordName(pin.pinId()), JsonFiles.encodeDocument(pin)),
            pinDuration,
            settings);
    BackupPlan plan =
        new BackupPlan(
            snapshot.getToken().toString(),
            hasPrefix ? SegmentNames.formatPrefix(snapshot.getToken().pinId()) : null,
            snapshot.createCursorsForAllNamespaces().stream().map(Object::toString).toList());
    if (JsonFiles.createObject(store, OBJECT_NAME, plan)) {
      return plan;
    }
    // The store's client may have repeated its own successful request.
    Optional<BackupPlan> storedPlan = findPlan(store);
    if (!storedPlan.equals(Optional.of(plan))) {
      snapshot.close();
    }
    return storedPlan
        .filter(stored -> stored.equals(plan) || settings.isResumeAllowed())
        .orElseThrow(
            () ->
                new TransferException(
                    "another process has started a backup into " + store.getLocation()));
  }

  /** Returns false if a process with the same machine index has joined the backup before. */
  boolean recordMachine(ObjectStore store, MachineShare machine) throws IOException {
    String name =
        ObjectStore.WORK_PREFIX + getSegmentNames().prefix() + "machine-" + machine.machineIndex();
    byte[] nonce = UUID.randomUUID().toString().getBytes(StandardCharsets.UTF_8);
    // The store's client may have repeated its own successful request.
    return store.createObject(name, nonce)
        || Arrays.equals(store.readRange(name, 0, nonce.length), nonce);
  }

  /** Returns a token for the release of each pin that a run has requested. */
  static List<SnapshotToken> listPins(ObjectStore store, Set<String> objectNames)
      throws IOException {
    List<SnapshotToken> tokens = new ArrayList<>();
    for (String name : objectNames) {
      if (name.startsWith(PIN_PREFIX)) {
        JsonFiles.findObject(store, name, SnapshotPins.RequestedPin.class)
            .ifPresent(pin -> tokens.add(pin.createReleaseToken()));
      } else if (name.equals(CHECKPOINT_NAME)) {
        JsonFiles.findObject(store, name, Checkpoint.class)
            .ifPresent(checkpoint -> tokens.add(SnapshotToken.parse(checkpoint.snapshotToken())));
      }
    }
    return tokens;
  }
}
