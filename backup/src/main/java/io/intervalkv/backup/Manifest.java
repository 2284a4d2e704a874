package io.intervalkv.backup;

import io.intervalkv.client.SnapshotToken;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Lists the files of a backup. It is written last, so a backup without it is incomplete.
 *
 * @param snapshotTime the snapshot's version as a time, for operators
 * @param files the summary of each file, by its index
 */
record Manifest(
    String snapshotToken,
    String snapshotTime,
    @Nullable String segmentPrefix,
    List<FileSummary> files)
    implements JsonFiles.BackupDocument {
  static final String OBJECT_NAME = "manifest.json";

  static Manifest readManifest(ObjectStore store) throws IOException {
    Optional<Manifest> manifest = JsonFiles.findObject(store, OBJECT_NAME, Manifest.class);
    if (manifest.isEmpty()) {
      throw new TransferException(
          store.getLocation()
              + (store.listObjects().isEmpty()
                  ? " is absent or empty"
                  : " has no manifest.json: the backup is incomplete, or this is not a backup"));
    }
    return manifest.get();
  }

  /** Covers the files, because the positions of a restore are offsets in them. */
  String computeBackupId() {
    return "the snapshot %s with CRC-32C %08x"
        .formatted(snapshotToken, JsonFiles.computeChecksum(JsonFiles.GSON.toJsonTree(this)));
  }

  TransferResult createResult() {
    return FileSummary.createResult(files, SnapshotToken.parse(snapshotToken));
  }
}
