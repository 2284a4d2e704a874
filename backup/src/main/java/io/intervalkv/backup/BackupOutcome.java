package io.intervalkv.backup;

import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Decides between the completion and the abandonment of a backup: the first process that stores an
 * outcome for its pin id wins. The object is deleted only after the record of that pin or with a
 * manifest, so a late second outcome has no effect. The plan has no part in this, because all
 * backups of a location share its name. See journal/backup-outcome.md.
 *
 * @param manifest null if the backup is abandoned. That object is empty, so that it fits on a full
 *     volume.
 */
record BackupOutcome(@Nullable Manifest manifest) {
  static final String NAME_PREFIX = ObjectStore.WORK_PREFIX + "outcome";
  static final BackupOutcome ABANDONED = new BackupOutcome(null);

  /**
   * Stores {@code proposal} unless the backup of {@code pinId} has an outcome. If the stored
   * outcome is a completion, this also stores its manifest, because its process may have died.
   */
  static void decideOutcome(ObjectStore store, long pinId, BackupOutcome proposal)
      throws IOException {
    boolean isCreated =
        proposal.equals(ABANDONED)
            ? store.createObject(formatName(pinId), new byte[0])
            : JsonFiles.createObject(store, formatName(pinId), proposal);
    Optional<BackupOutcome> outcome = isCreated ? Optional.of(proposal) : findOutcome(store, pinId);
    Optional<Manifest> manifest = outcome.map(BackupOutcome::manifest);
    if (!BackupPlan.hasPinRecord(store, pinId)) {
      store.deleteObject(formatName(pinId));
    } else if (manifest.isPresent()) {
      var _ = JsonFiles.createObject(store, Manifest.OBJECT_NAME, manifest.get());
    }
  }

  /** Returns whether the backup of {@code plan} is not complete, and can never be. */
  static boolean isAbandoned(ObjectStore store, BackupPlan plan) throws IOException {
    // A completion stores its manifest before it deletes the record of its pin.
    return (findOutcome(store, plan.getPinId()).equals(Optional.of(ABANDONED))
            || !BackupPlan.hasPinRecord(store, plan.getPinId()))
        && JsonFiles.findObject(store, Manifest.OBJECT_NAME, Manifest.class)
            .filter(manifest -> manifest.snapshotToken().equals(plan.snapshotToken()))
            .isEmpty();
  }

  private static Optional<BackupOutcome> findOutcome(ObjectStore store, long pinId)
      throws IOException {
    OptionalLong sizeBytes = store.findSize(formatName(pinId));
    if (sizeBytes.isEmpty()) {
      return Optional.empty();
    }
    return sizeBytes.getAsLong() == 0
        ? Optional.of(ABANDONED)
        : JsonFiles.findObject(store, formatName(pinId), BackupOutcome.class);
  }

  static String formatName(long pinId) {
    return NAME_PREFIX + pinId + ".json";
  }
}
