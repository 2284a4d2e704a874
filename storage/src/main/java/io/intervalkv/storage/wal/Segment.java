package io.intervalkv.storage.wal;

import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.FileFormat;
import io.intervalkv.storage.file.StorageFile;
import org.jspecify.annotations.Nullable;

/** An open segment file. Its mutable fields belong to the event loop. */
final class Segment {
  /** The file's envelope holds the segment number, the salt and 4 reserved bytes. */
  static final int HEADER_BYTES = FileFormat.ENVELOPE_BYTES + 2 * Long.BYTES + Integer.BYTES;

  final long number;
  final long salt;
  final String path;
  final StorageFile file;

  /** If not null, {@link #salt} is that of the first batch, which may be from an earlier use. */
  final @Nullable CorruptStorageException headerError;

  /** The size of the file when it was opened or prepared. */
  final long initialFileBytes;

  /** The address of the first batch; set when the segment joins the log. */
  long startAddress;

  /** The total size of the batches that were submitted to this segment. */
  long batchBytes;

  /** The number of reads in progress, which prevent recycling. */
  int readerCount;

  /** If true, the segment gets no further batch, and is released as soon as the state allows. */
  boolean isDamaged;

  Segment(
      long number,
      long salt,
      String path,
      StorageFile file,
      @Nullable CorruptStorageException headerError) {
    this.number = number;
    this.salt = salt;
    this.path = path;
    this.file = file;
    this.headerError = headerError;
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
