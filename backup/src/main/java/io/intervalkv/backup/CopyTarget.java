package io.intervalkv.backup;

import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.protocol.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** What distinguishes a backup from an export: the selected rows, their format and the files. */
interface CopyTarget {
  /** Returns "backup" or "export". */
  String getOperation();

  Path getWorkDirectory();

  /** Identifies the selected rows. */
  String getSelection();

  /**
   * Throws if the copy would overwrite a file that it has not written, and otherwise restricts the
   * access to its directory.
   */
  void prepareDestination(boolean hasCheckpoint) throws IOException;

  /** Returns the cursors of each output file. */
  List<List<EnumerationCursor>> createCursors(PinnedSnapshot snapshot);

  /** All output files are in one directory. */
  Path getOutputFile(int fileIndex);

  boolean isIncluded(Key key);

  /** {@code previousChecksum} is valid only for a file with one cursor. */
  EncodedPage encodeRows(List<Row> rows, long previousChecksum);

  /** Makes the synced output files appear as complete, atomically and durably. */
  void publishFiles(SnapshotToken token, List<FileSummary> files, Path temporaryFile)
      throws IOException;

  /** Returns whether {@link #publishFiles} has renamed the result of the same arguments. */
  boolean isPublished(SnapshotToken token, List<FileSummary> files) throws IOException;

  /** Deletes the output files, unless they are published. */
  void deleteUnpublishedFiles(int fileCount) throws IOException;
}
