package io.intervalkv.storage.wal;

import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.FileFormat;
import io.intervalkv.storage.file.StorageFile;
import org.jspecify.annotations.Nullable;

/** An open segment file. Its mutable fields belong to the event loop. */
final class Segment {
  /** The file's envelope holds the segment number, the salt and the alignment. */
  static final int HEADER_BYTES = FileFormat.ENVELOPE_BYTES + 2 * Long.BYTES + Integer.BYTES;

  final long number;
  final long salt;

  /** Batches start at multiples of this: the sector size, or 8 in format version 1. */
  final int alignmentBytes;

  final String path;

  /** Only recovery replaces it. */
  StorageFile file;

  final @Nullable CorruptStorageException headerError;

  /** If false, {@link #salt} is that of the first batch, which may be from an earlier use. */
  final boolean isSaltKnown;

  /** The size of the file when it was opened or prepared. */
  final long initialFileBytes;

  /** The address of the first batch; set when the segment joins the log. */
  long startAddress;

  /** The total size of the batches that were submitted to this segment, with their padding. */
  long batchBytes;

  /** The number of reads in progress, which prevent recycling. */
  int readerCount;

  /** If true, the segment gets no further batch, and is released as soon as the state allows. */
  boolean isDamaged;

  /**
   * If true, the segment is released as soon as the state allows, because one flipped bit in it
   * would stop the node: its batches have no second checksum, and no replica can replace them.
   */
  boolean isOutdated;

  /** Set by recovery: the offset of the first terminator after the last valid batch, or -1. */
  long terminatorOffset = -1;

  Segment(
      long number,
      long salt,
      int alignmentBytes,
      String path,
      StorageFile file,
      @Nullable CorruptStorageException headerError,
      boolean isSaltKnown) {
    this.number = number;
    this.salt = salt;
    this.alignmentBytes = alignmentBytes;
    this.isSaltKnown = isSaltKnown;
    this.path = path;
    this.file = file;
    this.headerError = headerError;
    this.initialFileBytes = file.getSizeBytes();
  }

  boolean isReleaseDue() {
    return isDamaged || isOutdated;
  }

  /** Returns the space that a batch or a header of {@code sizeBytes} takes. */
  int alignSize(int sizeBytes) {
    return Math.ceilDiv(sizeBytes, alignmentBytes) * alignmentBytes;
  }

  int getTerminatorBytes() {
    return alignSize(BatchFormat.HEADER_BYTES);
  }

  /** During recovery: returns whether the file proves that no further batch was synced to it. */
  boolean isTerminated() {
    return isSaltKnown && terminatorOffset == getEndOffset();
  }

  /** Returns the file offset of the first batch. */
  int getStartOffset() {
    return alignSize(HEADER_BYTES);
  }

  long getEndAddress() {
    return startAddress + batchBytes;
  }

  /** Returns the file offset of the next batch. */
  long getEndOffset() {
    return getStartOffset() + batchBytes;
  }

  long getFileOffset(long address) {
    return getStartOffset() + address - startAddress;
  }

  long getFileBytes() {
    return Math.max(initialFileBytes, getEndOffset());
  }
}
