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
   * Checks that the manifest is intact, and that no segment file was deleted. Call it periodically.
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
          callback.run();
        });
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
    segment.readerCount++;
    executor.submit(
        () -> {
          try {
            return new StepResult(verifyBatches(segment, startOffset, durableOffset), null);
          } catch (CorruptStorageException | StorageIoException exception) {
            return new StepResult(durableOffset, exception);
          }
        },
        result -> {
          segment.readerCount--;
          if (result.error != null) {
            chain.markDamaged(segment, result.error);
          }
          chain.startMaintenance();
          callback.accept(
              ScrubStep.createStep(segment.number, startOffset, result.endOffset, durableOffset));
        });
  }

  /** Returns the offset after the last verified batch. */
  private static long verifyBatches(Segment segment, long startOffset, long durableOffset) {
    CorruptStorageException headerError =
        SegmentFiles.readSegment(segment.number, segment.path, segment.file).headerError;
    if (headerError != null) {
      throw headerError;
    }
    SegmentReader reader = new SegmentReader(segment.file, durableOffset);
    long offset = Math.max(startOffset, Segment.HEADER_BYTES);
    while (offset < Math.min(durableOffset, startOffset + ScrubStep.TARGET_BYTES)) {
      BatchFormat.Batch batch = BatchFormat.readBatch(reader, segment.salt, offset);
      if (batch == null) {
        throw new CorruptStorageException(
            segment.path, "the batch at offset " + offset + " is damaged");
      }
      offset += batch.sizeBytes();
    }
    return offset;
  }
}
