package io.intervalkv.backup;

import io.intervalkv.client.SnapshotToken;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Decides between the completion and the abandonment of a backup: the first process that stores an
 * outcome for its plan wins. The object is deleted only after the plan or with a manifest, so a
 * late second outcome has no effect. See journal/backup-outcome.md.
 *
 * @param manifest null if the backup is abandoned. That object is empty, so that it fits on a full
 *     volume.
 */
record BackupOutcome(@Nullable Manifest manifest) {
  static final String NAME_PREFIX = ObjectStore.WORK_PREFIX + "outcome";
  static final BackupOutcome ABANDONED = new BackupOutcome(null);

  /**
   * Stores {@code proposal} unless {@code plan} has an outcome. If the stored outcome is a
   * completion, this also stores its manifest, because its process may have died.
   */
  static void decideOutcome(ObjectStore store, BackupPlan plan, BackupOutcome proposal)
      throws IOException {
    boolean isCreated =
        proposal.equals(ABANDONED)
            ? store.createObject(formatName(plan), new byte[0])
            : JsonFiles.createObject(store, formatName(plan), proposal);
    Optional<BackupOutcome> outcome = isCreated ? Optional.of(proposal) : findOutcome(store, plan);
    Optional<Manifest> manifest = outcome.map(BackupOutcome::manifest);
    if (!plan.isStored(store)) {
      store.deleteObject(formatName(plan));
    } else if (manifest.isPresent()) {
      var _ = JsonFiles.createObject(store, Manifest.OBJECT_NAME, manifest.get());
    }
  }

  /** Returns whether the backup of {@code plan} is not complete, and can never be. */
  static boolean isAbandoned(ObjectStore store, BackupPlan plan) throws IOException {
    // A completion stores its manifest before it deletes the plan.
    return (findOutcome(store, plan).equals(Optional.of(ABANDONED)) || !plan.isStored(store))
        && JsonFiles.findObject(store, Manifest.OBJECT_NAME, Manifest.class)
            .filter(manifest -> manifest.snapshotToken().equals(plan.snapshotToken()))
            .isEmpty();
  }

  private static Optional<BackupOutcome> findOutcome(ObjectStore store, BackupPlan plan)
      throws IOException {
    OptionalLong sizeBytes = store.findSize(formatName(plan));
    if (sizeBytes.isEmpty()) {
      return Optional.empty();
    }
    return sizeBytes.getAsLong() == 0
        ? Optional.of(ABANDONED)
        : JsonFiles.findObject(store, formatName(plan), BackupOutcome.class);
  }

  private static String formatName(BackupPlan plan) {
    return NAME_PREFIX + SnapshotToken.parse(plan.snapshotToken()).pinId() + ".json";
  }
}
