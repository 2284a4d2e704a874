package io.intervalkv.backup;

import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Copies one shard into a sequence of segments. Each ends with the cursor of the next, and none is
 * replaced. So the store alone has the progress, and of two processes that copy the same shard,
 * each continues after whichever segment was stored first. Confined to one thread at a time.
 */
final class ShardBackup {
  /** With its last page, a segment usually fits into one read of a {@link SegmentReader}. */
  private static final int TARGET_SEGMENT_BYTES = 7 << 20;

  /** New buffers would outlive young collections, and so grow the heap to its limit. */
  private static final ThreadLocal<BinaryWriter> SEGMENT_BUFFER =
      ThreadLocal.withInitial(BinaryWriter::new);

  private final ObjectStore store;
  private final int fileIndex;
  private final String snapshotToken;
  private final SegmentNames names;
  private FileSummary summary = FileSummary.EMPTY;

  /** Null once all rows are stored. */
  private volatile @Nullable EnumerationCursor cursor;

  ShardBackup(ObjectStore store, int fileIndex, BackupPlan plan) {
    this.store = store;
    this.fileIndex = fileIndex;
    this.snapshotToken = plan.snapshotToken();
    this.names = plan.getSegmentNames();
    this.cursor = EnumerationCursor.parse(plan.cursors().get(fileIndex));
  }

  int getFileIndex() {
    return fileIndex;
  }

  FileSummary getSummary() {
    return summary;
  }

  boolean isComplete() {
    return cursor == null;
  }

  /** Continues after the last segment of {@code sizesByName}. Returns whether that is a new one. */
  boolean adoptSegments(Map<String, Long> sizesByName) throws IOException {
    long lastOffset = -1;
    long endOffset = summary.byteCount();
    for (Long size;
        endOffset > lastOffset
            && (size = sizesByName.get(names.formatRowsName(fileIndex, endOffset))) != null;
        endOffset += size) {
      lastOffset = endOffset;
    }
    if (lastOffset >= 0) {
      adoptSegment(lastOffset, endOffset - lastOffset);
    }
    return lastOffset >= 0;
  }

  /** Stores the next segment, which ends early at a low rate. Returns whether another follows. */
  boolean copySegment(PageReader reader, Progress progress)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + WorkerPool.TICK_INTERVAL.toNanos();
    BinaryWriter content = SEGMENT_BUFFER.get();
    content.clear();
    Optional<EnumerationCursor> nextCursor = Optional.ofNullable(cursor);
    long rowCount = summary.rowCount();
    long checksum = summary.checksum();
    do {
      PageReader.Page page = reader.readPage(nextCursor.orElseThrow());
      if (!page.rows().isEmpty()) {
        BlockFormat.EncodedBlock block = BlockFormat.encodeRows(page.rows(), checksum);
        content.writeRawBytes(block.bytes(), 0, block.bytes().length);
        progress.addWork(page.rows().size(), block.bytes().length);
        rowCount += page.rows().size();
        checksum = block.checksum();
      }
      nextCursor = page.nextCursor();
    } while (nextCursor.isPresent()
        && content.getSize() < TARGET_SEGMENT_BYTES
        && System.nanoTime() - deadlineNanos < 0);
    BlockFormat.EncodedBlock trailer =
        BlockFormat.encodeTrailer(
            new BlockFormat.Trailer(
                snapshotToken, rowCount, nextCursor.map(Object::toString).orElse("")),
            checksum);
    content.writeRawBytes(trailer.bytes(), 0, trailer.bytes().length);

    String name = names.formatRowsName(fileIndex, summary.byteCount());
    if (store.createObject(name, content.getBuffer(), content.getSize())) {
      summary =
          new FileSummary(rowCount, summary.byteCount() + content.getSize(), trailer.checksum());
      cursor = nextCursor.orElse(null);
    } else {
      adoptSegment(
          summary.byteCount(), store.findSize(name).orElseThrow(TransferException::createTakeover));
    }
    return !isComplete();
  }

  private void adoptSegment(long offset, long sizeBytes) throws IOException {
    String name = names.formatRowsName(fileIndex, offset);
    try {
      BlockFormat.StoredTrailer stored = BlockFormat.readTrailer(store, name, sizeBytes);
      BlockFormat.Trailer trailer = stored.trailer();
      if (!trailer.snapshotToken().equals(snapshotToken)) {
        throw new MalformedDataException("it belongs to another backup");
      }
      summary = new FileSummary(trailer.rowCount(), offset + sizeBytes, stored.checksum());
      cursor =
          trailer.nextCursor().isEmpty() ? null : EnumerationCursor.parse(trailer.nextCursor());
    } catch (MalformedDataException exception) {
      throw new TransferException(
          "%s cannot be continued: %s; discard the progress with --abandon"
              .formatted(store.describeObject(name), exception.getMessage()),
          exception);
    }
  }
}
