package io.intervalkv.storage.wal;

import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.wal.BatchFormat.Batch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replays the segments of a log, one batch in memory at a time. A batch is written only after its
 * predecessor is durable, so only the last one can be torn: damage before a valid batch is a gap,
 * after which each group's last position is unknown until a record shows it. So is the absence of a
 * batch that the end record names.
 *
 * <p>The end of the log is <em>verified</em> if terminators or a final end record prove that no
 * later batch was acknowledged. Otherwise a torn write and a batch that was damaged after its sync
 * are both possible. Blocking.
 */
final class LogRecovery {
  private final LogState state;
  private final EndRecordFile.EndRecord end;
  private final boolean canRebuildGroups;

  /** The segments that hold batches. */
  private final List<Segment> usedSegments = new ArrayList<>();

  private final List<BitCorrection> corrections = new ArrayList<>();
  private long lastSequence;

  /** Whether the last used segment and each later one exist, and end with a terminator. */
  private boolean isTailTerminated;

  /** A finding since the last valid batch. The next one shows whether it has cost a batch. */
  private @Nullable CorruptStorageException pendingError;

  private @Nullable CorruptStorageException gapError;

  LogRecovery(LogState state, EndRecordFile.EndRecord end, boolean canRebuildGroups) {
    this.canRebuildGroups = canRebuildGroups;
    this.end = end;
    this.state = state;
  }

  List<Segment> getUsedSegments() {
    return usedSegments;
  }

  long getLastSequence() {
    return lastSequence;
  }

  /** Returns the cause of the last gap in the replayed records, or null if they are complete. */
  @Nullable CorruptStorageException getGapError() {
    return gapError;
  }

  /** Applies all valid batches to the state. Modifies no file. */
  void replaySegments(SegmentFiles files) {
    List<Long> numbers = files.readSegmentNumbers();
    Map<Long, Segment> segments = new HashMap<>();
    for (long number : numbers) {
      Segment segment = files.openSegment(number);
      if (segment == null) {
        pendingError = new CorruptStorageException(files.describeSegment(number), "it is missing");
      } else {
        segments.put(number, segment);
        replaySegment(segment);
      }
    }
    if (lastSequence < end.syncedSequence()) {
      recordLostTail(files);
    } else if (pendingError != null && !isEndFinal()) {
      recordGap(pendingError);
    }
    long lastUsedNumber = usedSegments.isEmpty() ? 0 : usedSegments.getLast().number;
    // Without the manifest, the absence of the last segment would go unnoticed.
    isTailTerminated =
        numbers.isEmpty()
            || (files.hasIntactManifest()
                && numbers.stream()
                    .filter(number -> number >= lastUsedNumber)
                    .map(segments::get)
                    .allMatch(segment -> segment != null && segment.isTerminated()));
    // Segments are recycled only behind one that holds a durable batch.
    if (gapError == null
        && !numbers.isEmpty()
        && numbers.getFirst() != (usedSegments.isEmpty() ? 1 : usedSegments.getFirst().number)) {
      gapError =
          new CorruptStorageException(
              files.describeSegment(numbers.getFirst()), "its first batch is damaged");
    }
  }

  /** Writes the bits that the replay has corrected. */
  void writeCorrections(SegmentFiles files) {
    corrections.forEach(correction -> correction.repairFile(files));
  }

  /**
   * Makes the last batch durable, unless the end record shows that it is. If the end is unverified,
   * that batch loses its terminator, because recovery is about to free the later segments, and the
   * next recovery must reach the same result without them.
   */
  void syncLastBatch(SegmentFiles files) {
    if (usedSegments.isEmpty()) {
      return;
    }
    Segment segment = usedSegments.getLast();
    boolean shouldKeepTerminator = segment.isTerminated() && isEndVerified();
    if (lastSequence > end.syncedSequence() || (segment.isTerminated() && !isEndVerified())) {
      files.rewriteSegment(segment, shouldKeepTerminator);
    }
  }

  /** Returns whether no acknowledged batch can have followed the replayed ones. */
  boolean isEndVerified() {
    return isEndFinal() || (isTailTerminated && lastSequence >= end.syncedSequence());
  }

  private boolean isEndFinal() {
    return end.isFinal() && lastSequence == end.syncedSequence();
  }

  private void replaySegment(Segment segment) {
    SegmentReader reader = new SegmentReader(segment.file, segment.initialFileBytes);
    boolean isSaltConfirmed = segment.isSaltKnown;
    long fileOffset = segment.getStartOffset();
    while (fileOffset < segment.initialFileBytes) {
      Batch batch = BatchFormat.readBatch(reader, segment.salt, fileOffset);
      if (batch == null && fileOffset == segment.getEndOffset()) {
        batch = correctBatch(segment, fileOffset);
      }
      if (batch == null) {
        fileOffset += segment.alignmentBytes;
        continue;
      }
      if (batch.isTerminator()) {
        if (segment.terminatorOffset < segment.getEndOffset()) {
          segment.terminatorOffset = fileOffset;
        }
        fileOffset += segment.getTerminatorBytes();
        continue;
      }
      if (!segment.isSaltKnown && batch.sequence() <= lastSequence) {
        // The file was recycled, and has no batch of this segment.
        return;
      }
      isSaltConfirmed = true;
      checkContinuity(segment, fileOffset, batch.sequence());
      replayBatch(segment, fileOffset, batch, Set.of());
      fileOffset += segment.alignSize(batch.sizeBytes());
    }
    segment.isDamaged |= segment.headerError != null;
    if (!isSaltConfirmed) {
      pendingError = segment.headerError;
    }
  }

  private @Nullable Batch correctBatch(Segment segment, long fileOffset) {
    BitCorrection correction = BitCorrection.findCorrection(segment, fileOffset);
    // Each byte of a terminator is known, so it needs no second checksum.
    if (correction != null && (correction.isProven() || correction.getBatch().isTerminator())) {
      corrections.add(correction);
      return correction.getBatch();
    }
    // Releases without a second checksum wrote no end record, which would tell damage from a torn
    // write. A torn write rarely has the syndrome of one bit. Without other replicas, no batch of
    // those releases is discarded.
    SegmentReader reader = new SegmentReader(segment.file, segment.initialFileBytes);
    if (lastSequence >= end.syncedSequence()
        && (correction != null
            || (segment.isOutdated && BatchFormat.readSalt(reader, fileOffset) == segment.salt))) {
      pendingError =
          new CorruptStorageException(
              segment.path,
              "the batch at offset %d is invalid, and an earlier release may have acknowledged it"
                  .formatted(fileOffset));
    }
    return null;
  }

  /** Handles whatever is missing before the valid batch at {@code fileOffset}. */
  private void checkContinuity(Segment segment, long fileOffset, long sequence) {
    CorruptStorageException error = pendingError;
    pendingError = null;
    Segment damagedSegment = segment;
    BatchSummary summary = BatchSummary.UNKNOWN;
    if (fileOffset > segment.getEndOffset()) {
      summary = readPreviousSummary(segment, fileOffset);
      error =
          new CorruptStorageException(
              segment.path,
              "the batch at offset %d is damaged, and a valid one follows at offset %d"
                  .formatted(segment.getEndOffset(), fileOffset));
    } else if (usedSegments.isEmpty()) {
      gapError = error;
      return;
    } else if (sequence == lastSequence + 1) {
      return;
    } else {
      damagedSegment = usedSegments.getLast();
      if (error == null) {
        error =
            new CorruptStorageException(
                segment.path, "batch " + sequence + " follows batch " + lastSequence);
      }
    }
    salvageBatch(damagedSegment, sequence - 1, summary, error);
  }

  /** Returns the summary in the valid batch at {@code fileOffset}. */
  private static BatchSummary readPreviousSummary(Segment segment, long fileOffset) {
    SegmentReader reader = new SegmentReader(segment.file, segment.initialFileBytes);
    Batch batch = BatchFormat.readBatch(reader, segment.salt, fileOffset);
    if (batch == null) {
      return BatchSummary.UNKNOWN;
    }
    LogState batchState = new LogState();
    try {
      LogRecords.replayRecords(batch.records(), 0, batchState, (_, _) -> false);
    } catch (MalformedDataException _) {
      return BatchSummary.UNKNOWN;
    }
    return batchState.previousSummary;
  }

  private void recordLostTail(SegmentFiles files) {
    CorruptStorageException error = pendingError;
    if (error == null) {
      error =
          new CorruptStorageException(
              usedSegments.isEmpty() ? files.describeManifest() : usedSegments.getLast().path,
              "the log ends after batch %d, but batch %d was synced"
                  .formatted(lastSequence, end.syncedSequence()));
    }
    if (usedSegments.isEmpty() || pendingError != null) {
      recordGap(error);
    } else {
      Segment segment = usedSegments.getLast();
      // With another salt, the batch was in another segment, or belongs to another copy of the log.
      salvageBatch(
          segment,
          end.syncedSequence(),
          end.salt() == segment.salt ? end.summary() : BatchSummary.UNKNOWN,
          error);
    }
  }

  /**
   * Records the gap at the end of {@code damagedSegment}, which lasts through the batch {@code
   * sequence}. If only entries of that one batch are damaged, its other records are replayed.
   * Otherwise the loss is confined to the groups that {@code summary}, which ends with that batch,
   * has in the gap.
   */
  private void salvageBatch(
      Segment damagedSegment, long sequence, BatchSummary summary, CorruptStorageException error) {
    damagedSegment.isDamaged = true;
    DamagedBatch damaged = DamagedBatch.readBatch(damagedSegment, damagedSegment.getEndOffset());
    if (damaged != null
        && damaged.batch().sequence() == sequence
        && (usedSegments.isEmpty() || lastSequence == sequence - 1)) {
      gapError = error;
      replayBatch(
          damagedSegment, damagedSegment.getEndOffset(), damaged.batch(), damaged.damagedOffsets());
    } else if (damagedSegment.batchBytes > 0 && summary.coversBatches(sequence - lastSequence)) {
      gapError = error;
      summary
          .listGroups(sequence - lastSequence)
          .mapToObj(state.groups::get)
          .filter(Objects::nonNull)
          .forEach(group -> group.isEndKnown = false);
      // A lower sequence number would make the restart check distrust all groups.
      lastSequence = sequence;
    } else {
      recordGap(error);
    }
  }

  private void replayBatch(
      Segment segment, long fileOffset, Batch batch, Set<Long> damagedOffsets) {
    if (segment.batchBytes == 0) {
      segment.startAddress = usedSegments.isEmpty() ? 0 : usedSegments.getLast().getEndAddress();
      usedSegments.add(segment);
    }
    segment.batchBytes = fileOffset - segment.getStartOffset();
    long batchAddress = segment.getEndAddress();
    try {
      LogRecords.replayRecords(
          batch.records(),
          batchAddress + BatchFormat.HEADER_BYTES,
          state,
          new BatchFilter(segment, batchAddress, damagedOffsets));
    } catch (MalformedDataException exception) {
      segment.isDamaged = true;
      recordGap(new CorruptStorageException(segment.path, exception));
    }
    // Where other replicas exist, an early release would make those that lag need snapshots.
    segment.isOutdated |= !canRebuildGroups && state.secondChecksum.isEmpty();
    lastSequence = batch.sequence();
    segment.batchBytes += segment.alignSize(batch.sizeBytes());
  }

  /** Skips the damaged entries of a batch, and those whose patches refer to earlier damage. */
  private record BatchFilter(Segment segment, long batchAddress, Set<Long> damagedOffsets)
      implements LogRecords.EntryFilter {
    @Override
    public boolean isIntact(long address, int recordSize) {
      return !damagedOffsets.contains(address - batchAddress);
    }

    @Override
    public boolean isRestorable(long address, int recordSize, int groupId, long index) {
      if (segment.isDamaged) {
        long fileOffset = segment.getFileOffset(address);
        SegmentReader reader = new SegmentReader(segment.file, fileOffset + recordSize);
        try {
          var _ =
              LogRecords.readEntry(segment.file, reader, fileOffset, recordSize, groupId, index);
        } catch (MalformedDataException _) {
          return false;
        }
      }
      return true;
    }
  }

  private void recordGap(CorruptStorageException error) {
    gapError = error;
    state.groups.values().forEach(group -> group.isEndKnown = false);
  }
}
