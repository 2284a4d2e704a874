package io.intervalkv.storage.wal;

import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.ScrubPass;
import io.intervalkv.storage.file.ScrubPosition;
import io.intervalkv.storage.file.ScrubStep;
import io.intervalkv.storage.file.StorageIoException;
import java.util.ArrayList;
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

  /** Returns whether a damaged or an outdated segment has yet to be released. */
  public boolean isSegmentReleaseDue() {
    return chain.isSegmentReleaseDue();
  }

  /** Returns the count of segments in which damage was found since the log was opened. */
  public int getDamageCount() {
    return chain.getDamageCount();
  }

  /**
   * Checks that the manifest and the spare segment are intact, and that no segment file was
   * deleted. After a crash, recovery could not tell that a damaged spare held no batch. Call it
   * periodically, one call at a time.
   */
  public void checkFileNames(Runnable callback) {
    List<Segment> segments = new ArrayList<>(chain.listSegments());
    Segment spare = chain.findSpareSegment();
    if (spare != null) {
      segments.add(spare);
      spare.readerCount++;
    }
    executor.submit(
        () -> listIntactNumbers(spare),
        numbers -> {
          if (spare != null) {
            spare.readerCount--;
            chain.startMaintenance();
          }
          for (Segment segment : segments) {
            if (!numbers.contains(segment.number)) {
              chain.markDamaged(
                  segment,
                  new CorruptStorageException(
                      segment.path, "it is missing, or its header or manifest is not intact"));
            }
          }
          if (chain.listSegments().getLast().isDamaged
              || (isSegmentReleaseDue() && chain.listSegments().getLast().batchBytes == 0)) {
            // An idle log would never write the checkpoint that the release needs.
            batchWriter.run();
          }
          callback.run();
        });
  }

  private List<Long> listIntactNumbers(@Nullable Segment spare) {
    // Replacing the segments also rewrites the manifest.
    List<Long> numbers =
        new ArrayList<>(files.hasIntactManifest() ? files.listSegmentNumbers() : List.of());
    if (spare != null && files.findHeaderError(spare) != null) {
      numbers.remove(Long.valueOf(spare.number));
    }
    return numbers;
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
  private long verifyBatches(Segment segment, long startOffset, long durableOffset) {
    RuntimeException headerError = files.findHeaderError(segment);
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
