package io.intervalkv.backup;

import io.intervalkv.client.SnapshotToken;
import java.util.List;

/**
 * Describes the complete pages of an output file.
 *
 * @param checksum that of the last block of a backup file; otherwise 0
 */
record FileSummary(long rowCount, long byteCount, long checksum) {
  static final FileSummary EMPTY = new FileSummary(0, 0, 0);

  static TransferResult createResult(List<FileSummary> files, SnapshotToken token) {
    return new TransferResult(
        files.stream().mapToLong(FileSummary::rowCount).sum(),
        files.stream().mapToLong(FileSummary::byteCount).sum(),
        token.version());
  }
}
