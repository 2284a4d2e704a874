package io.intervalkv.storage.wal;

import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.ScrubPass;
import io.intervalkv.storage.file.ScrubPosition;
import io.intervalkv.storage.file.ScrubStep;
import io.intervalkv.storage.file.StorageIoException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the damaged and the missing files of an open log, which replaces them. Confined to the
 * loop.
 */
public final class LogScrubber {
  private record StepResult(long endOffset, @Nullable RuntimeException error) {}

  private final SegmentChain chain;
  private final SegmentFiles files;
  private final BlockingExecutor executor;
  private final Runnable batchWriter;
  private final ScrubPass pass = new ScrubPass();

  LogScrubber(
      SegmentChain chain, SegmentFiles files, BlockingExecutor executor, Runnable batchWriter) {
    this.batchWriter = batchWriter;
    this.chain = chain;
    this.files = files;
    this.executor = executor;
  }

  /** Returns whether a damaged segment has yet to be released. */
  public boolean hasDamagedSegment() {
    return chain.hasDamagedSegment();
  }

  /**
   * Checks that the manifest and the spare segment are intact, and that no segment file was deleted.
   * Call it periodically, one call at a time.
   */
  public void checkFileNames(Runnable callback) {
    List<Segment> segments = chain.listSegments();
    executor.<List<Long>>submit(
        // Replacing the segments also rewrites the manifest.
        () -> files.hasIntactManifest() ? files.listSegmentNumbers() : List.of(),
        numbers -> {
          for (Segment segment : segments) {
            if (!numbers.contains(segment.number)) {
              chain.markDamaged(
                  segment,
                  new CorruptStorageException(
                      segment.path, "it is missing, or its manifest is not intact"));
            }
          }
          if (chain.listSegments().getLast().isDamaged
              || (hasDamagedSegment() && chain.listSegments().getLast().batchBytes == 0)) {
            // An idle log would never write the checkpoint that the release needs.
            batchWriter.run();
          }
          checkSpareSegment(callback);
        });
  }

  /** After a crash, recovery cannot tell that a missing or unreadable segment held no batch. */
  private void checkSpareSegment(Runnable callback) {
    Segment spare = chain.findSpareSegment();
    if (spare == null) {
      callback.run();
      return;
    }
    inspectSegment(
        spare,
        0,
        () -> {
          if (!files.listSegmentNumbers().contains(spare.number)) {
            throw new CorruptStorageException(spare.path, "it is missing");
          }
          return verifyBatches(spare, 0, 0);
        },
        _ -> callback.run());
  }

  /** Verifies the next durable batches from {@code position}. */
  public void scrubFile(ScrubPosition position, Consumer<ScrubStep> callback) {
    NavigableMap<Long, Segment> segmentsByNumber = new TreeMap<>();
    chain.listSegments().forEach(each -> segmentsByNumber.put(each.number, each));
    Map.Entry<Long, Segment> entry = pass.selectFile(segmentsByNumber, position);
    if (entry == null) {
      callback.accept(ScrubStep.END);
      return;
    }
    Segment segment = entry.getValue();
    long startOffset = position.getOffsetIn(segment.number);
    long durableOffset =
        Math.min(segment.getEndOffset(), segment.getFileOffset(chain.getDurableAddress()));
    inspectSegment(
        segment,
        durableOffset,
        () -> verifyBatches(segment, startOffset, durableOffset),
        endOffset ->
            callback.accept(
                ScrubStep.createStep(segment.number, startOffset, endOffset, durableOffset)));
  }

  /**
   * Passes the result of {@code check} to {@code callback}. If the check throws, the segment is
   * damaged, and the result is {@code fallbackOffset}.
   */
  private void inspectSegment(
      Segment segment, long fallbackOffset, LongSupplier check, LongConsumer callback) {
    segment.readerCount++;
    executor.submit(
        () -> {
          try {
            return new StepResult(check.getAsLong(), null);
          } catch (CorruptStorageException | StorageIoException exception) {
            return new StepResult(fallbackOffset, exception);
          }
        },
        result -> {
          segment.readerCount--;
          if (result.error != null) {
            chain.markDamaged(segment, result.error);
          }
          chain.startMaintenance();
          callback.accept(result.endOffset);
        });
  }

  /** Returns the offset after the last verified batch. */
  private long verifyBatches(Segment segment, long startOffset, long durableOffset) {
    CorruptStorageException headerError = files.findHeaderError(segment);
    if (headerError != null) {
      throw headerError;
    }
    SegmentReader reader = new SegmentReader(segment.file, durableOffset);
    long offset = Math.max(startOffset, segment.getStartOffset());
    while (offset < Math.min(durableOffset, startOffset + ScrubStep.TARGET_BYTES)) {
      BatchFormat.Batch batch = BatchFormat.readBatch(reader, segment.salt, offset);
      if (batch == null) {
        throw new CorruptStorageException(
            segment.path, "the batch at offset " + offset + " is damaged");
      }
      offset += segment.alignSize(batch.sizeBytes());
    }
    return offset;
  }
}
