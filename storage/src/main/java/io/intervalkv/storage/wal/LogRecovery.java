package io.intervalkv.storage.wal;

import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.wal.BatchFormat.Batch;
import java.util.ArrayList;
import java.util.List;

/**
 * Replays the segments of a log, one batch in memory at a time. A batch is written only after its
 * predecessor is durable, so only the last one can be torn: damage before a valid batch is
 * corruption. Blocking.
 */
final class LogRecovery {
  private final LogState state;

  /** The segments that hold batches. Only empty ones follow them. */
  private final List<Segment> usedSegments = new ArrayList<>();

  private long lastSequence;
  private int lastBatchBytes;

  LogRecovery(LogState state) {
    this.state = state;
  }

  List<Segment> getUsedSegments() {
    return usedSegments;
  }

  long getLastSequence() {
    return lastSequence;
  }

  /** Applies all valid batches to the state. Modifies no file. */
  void replaySegments(List<Segment> segments) {
    long address = 0;
    for (Segment segment : segments) {
      segment.startAddress = address;
      replaySegment(segment);
      address = segment.getEndAddress();
      if (segment.batchBytes > 0) {
        Segment expectedSegment = segments.get(usedSegments.size());
        if (expectedSegment.number != segment.number) {
          throw createNoBatchFailure(expectedSegment);
        }
        usedSegments.add(segment);
      }
    }
    // Segments are recycled only behind one that holds a durable batch.
    if (usedSegments.isEmpty() && !segments.isEmpty() && segments.getFirst().number > 1) {
      throw createNoBatchFailure(segments.getFirst());
    }
    // In earlier segments, damage shows as a gap in the sequence numbers.
    segments
        .subList(Math.max(0, usedSegments.size() - 1), segments.size())
        .forEach(LogRecovery::verifyTornTail);
  }

  /**
   * Makes the last batch durable; it may be only in the page cache. It is written again first,
   * because after a failed sync Linux keeps the pages readable but no longer dirty.
   */
  void syncLastBatch() {
    if (!usedSegments.isEmpty()) {
      Segment segment = usedSegments.getLast();
      long fileOffset = segment.getEndOffset() - lastBatchBytes;
      byte[] bytes = new byte[lastBatchBytes];
      segment.file.readBytes(fileOffset, bytes, 0, bytes.length);
      segment.file.writeBytes(fileOffset, bytes, 0, bytes.length);
      segment.file.syncData();
    }
  }

  private void replaySegment(Segment segment) {
    SegmentReader reader = new SegmentReader(segment.file, segment.initialFileBytes);
    Batch batch;
    while ((batch = BatchFormat.readBatch(reader, segment.salt, segment.getEndOffset())) != null) {
      if (lastSequence != 0 && batch.sequence() != lastSequence + 1) {
        throw new CorruptStorageException(
            segment.path, "batch " + batch.sequence() + " follows batch " + lastSequence);
      }
      long endAddress =
          segment.getEndAddress() + BatchFormat.HEADER_BYTES + batch.records().getRemainingBytes();
      try {
        LogRecords.replayRecords(batch.records(), endAddress, state);
      } catch (MalformedDataException exception) {
        throw new CorruptStorageException(segment.path, exception);
      }
      lastSequence = batch.sequence();
      lastBatchBytes = batch.sizeBytes();
      segment.batchBytes += lastBatchBytes;
    }
  }

  private static void verifyTornTail(Segment segment) {
    SegmentReader reader = new SegmentReader(segment.file, segment.initialFileBytes);
    for (long offset = segment.getEndOffset() + BatchFormat.ALIGNMENT_BYTES;
        offset < segment.initialFileBytes;
        offset += BatchFormat.ALIGNMENT_BYTES) {
      if (BatchFormat.readBatch(reader, segment.salt, offset) != null) {
        throw new CorruptStorageException(
            segment.path,
            "the batch at offset %d is damaged, and a valid one follows at offset %d"
                .formatted(segment.getEndOffset(), offset));
      }
    }
  }

  private static CorruptStorageException createNoBatchFailure(Segment segment) {
    return new CorruptStorageException(segment.path, "its first batch is damaged");
  }
}
