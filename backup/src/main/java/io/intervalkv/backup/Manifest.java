package io.intervalkv.backup;

import io.intervalkv.client.SnapshotToken;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/**
 * Lists the files of a backup. It is written last, so a backup without it is incomplete.
 *
 * @param snapshotTime the snapshot's version as a time, for operators
 * @param files the summary of each file, by its index
 */
record Manifest(String snapshotToken, String snapshotTime, List<FileSummary> files) {
  static Path resolveManifest(Path directory) {
    return directory.resolve("manifest.json");
  }

  static Path resolveRowFile(Path directory, int fileIndex) {
    return directory.resolve(String.format(Locale.ROOT, "rows-%05d.bin", fileIndex));
  }

  static Manifest readManifest(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new TransferException(directory + " is not a directory");
    }
    if (!Files.exists(resolveManifest(directory))) {
      throw new TransferException(
          directory + " has no manifest.json: the backup is incomplete, or this is not a backup");
    }
    return JsonFiles.readFile(resolveManifest(directory), Manifest.class);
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
