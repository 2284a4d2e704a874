package io.intervalkv.storage.wal;

import io.intervalkv.storage.file.FileFormat;
import io.intervalkv.storage.file.StorageFile;

/** An open segment file. Its mutable fields belong to the event loop. */
final class Segment {
  /** The file's envelope holds the segment number, the salt and 4 reserved bytes. */
  static final int HEADER_BYTES = FileFormat.ENVELOPE_BYTES + 2 * Long.BYTES + Integer.BYTES;

  final long number;
  final long salt;
  final String path;
  final StorageFile file;

  /** The size of the file when it was opened or prepared. */
  final long initialFileBytes;

  /** The address of the first batch; set when the segment joins the log. */
  long startAddress;

  /** The total size of the batches that were submitted to this segment. */
  long batchBytes;

  /** The number of reads in progress, which prevent recycling. */
  int readerCount;

  Segment(long number, long salt, String path, StorageFile file) {
    this.number = number;
    this.salt = salt;
    this.path = path;
    this.file = file;
    this.initialFileBytes = file.getSizeBytes();
  }

  long getEndAddress() {
    return startAddress + batchBytes;
  }

  /** Returns the file offset of the next batch. */
  long getEndOffset() {
    return HEADER_BYTES + batchBytes;
  }

  long getFileOffset(long address) {
    return HEADER_BYTES + address - startAddress;
  }

  long getFileBytes() {
    return Math.max(initialFileBytes, getEndOffset());
  }
}
