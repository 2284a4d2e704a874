package io.intervalkv.backup;

import io.intervalkv.protocol.codec.MalformedDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Reads and checks the blocks of one file of a backup, across its segments. */
final class SegmentReader implements RowFile {
  private final ObjectStore store;
  private final SegmentNames names;
  private final int fileIndex;
  private final FileSummary summary;

  /** The offset of each segment in the file, and the file's size. */
  private final NavigableSet<Long> boundaries = new TreeSet<>();

  /** Throws if a segment is missing or has a wrong size. */
  private SegmentReader(
      ObjectStore store, Manifest manifest, int fileIndex, Map<String, Long> sizesByName) {
    this.store = store;
    this.names = manifest.getSegmentNames();
    this.fileIndex = fileIndex;
    this.summary = manifest.files().get(fileIndex);
    long offset = 0;
    do {
      Long size = sizesByName.get(names.formatRowsName(fileIndex, offset));
      if (size == null) {
        throw new TransferException(
            describeSegment(offset)
                + " is missing"
                + (offset == 0
                    ? ""
                    : ", or %s is truncated".formatted(describeSegment(boundaries.getLast()))));
      }
      if (offset + size > summary.byteCount() || (size == 0 && offset < summary.byteCount())) {
        throw new TransferException(
            "%s is damaged: it has %d bytes, but the manifest expects %d from its start"
                .formatted(describeSegment(offset), size, summary.byteCount() - offset));
      }
      boundaries.add(offset);
      offset += size;
    } while (offset < summary.byteCount());
    boundaries.add(offset);
  }

  /** Returns a reader for each file, after checking that all segments exist. */
  static List<SegmentReader> openFiles(ObjectStore store, Manifest manifest) throws IOException {
    Map<String, Long> sizesByName = store.listObjects();
    return IntStream.range(0, manifest.files().size())
        .mapToObj(index -> new SegmentReader(store, manifest, index, sizesByName))
        .toList();
  }

  @Override
  public long getEndOffset() {
    return summary.byteCount();
  }

  @Override
  public String describeBlockAt(long offset) {
    return describeSegment(findSegmentStart(offset));
  }

  /** Reads the block at {@code offset}, and visits it with the following ones of the same read. */
  @Override
  public void visitBlocks(long offset, BlockFormat.BlockVisitor visitor)
      throws IOException, InterruptedException {
    long segmentStart = findSegmentStart(offset);
    long remainingBytes = Objects.requireNonNull(boundaries.higher(offset)) - offset;
    long previousChecksum = offset == 0 ? 0 : readChecksumBefore(offset);
    ByteBuffer bytes =
        readBytes(offset, (int) Math.min(remainingBytes, BlockFormat.MAX_BLOCK_BYTES));
    do {
      long blockOffset = offset + bytes.position();
      BlockFormat.Block block;
      try {
        block = BlockFormat.decodeBlock(bytes, blockOffset, previousChecksum);
      } catch (MalformedDataException exception) {
        throw new TransferException(
            "%s is damaged in the block at offset %d: %s"
                .formatted(
                    describeSegment(segmentStart),
                    blockOffset - segmentStart,
                    exception.getMessage()),
            exception);
      }
      if (!hasBlock(block.endOffset()) && block.checksum() != summary.checksum()) {
        throw new TransferException(
            describeSegment(segmentStart)
                + " does not belong to this backup: its last checksum is not the manifest's");
      }
      visitor.visitBlock(block);
      previousChecksum = block.checksum();
    } while (BlockFormat.hasCompleteBlock(bytes));
  }

  private long readChecksumBefore(long offset) throws IOException {
    return Integer.toUnsignedLong(readBytes(offset - Integer.BYTES, Integer.BYTES).getInt());
  }

  private ByteBuffer readBytes(long offset, int length) throws IOException {
    long segmentStart = findSegmentStart(offset);
    String name = names.formatRowsName(fileIndex, segmentStart);
    byte[] bytes = store.readRange(name, offset - segmentStart, length);
    if (bytes.length != length) {
      throw TransferException.createChangedInput(store.describeObject(name));
    }
    return ByteBuffer.wrap(bytes);
  }

  private long findSegmentStart(long offset) {
    return Objects.requireNonNull(boundaries.floor(offset));
  }

  private String describeSegment(long startOffset) {
    return store.describeObject(names.formatRowsName(fileIndex, startOffset));
  }
}
