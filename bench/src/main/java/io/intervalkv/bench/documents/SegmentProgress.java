package io.intervalkv.bench.documents;

import java.nio.ByteBuffer;
import java.util.BitSet;

/**
 * The stored state of a {@link SegmentQueue}.
 *
 * @param documentCount identifies the dataset, with {@code fixedBytes}
 * @param nextIndex no machine has claimed a segment from this index on
 * @param completeIndexes is not modified
 */
record SegmentProgress(int documentCount, int fixedBytes, int nextIndex, BitSet completeIndexes) {
  private static final int HEADER_BYTES = 3 * Integer.BYTES;

  static SegmentProgress createEmpty(Dataset dataset) {
    return new SegmentProgress(
        dataset.getDocumentCount(), dataset.getFormat().fixedBytes(), 0, new BitSet());
  }

  /** Returns empty progress unless {@code value} describes {@code dataset}. */
  static SegmentProgress decodeProgress(byte[] value, Dataset dataset) {
    SegmentProgress empty = createEmpty(dataset);
    ByteBuffer buffer = ByteBuffer.wrap(value);
    return value.length >= HEADER_BYTES
            && buffer.getInt() == empty.documentCount
            && buffer.getInt() == empty.fixedBytes
        ? new SegmentProgress(
            empty.documentCount, empty.fixedBytes, buffer.getInt(), BitSet.valueOf(buffer))
        : empty;
  }

  byte[] encodeProgress() {
    byte[] bits = completeIndexes.toByteArray();
    return ByteBuffer.allocate(HEADER_BYTES + bits.length)
        .putInt(documentCount)
        .putInt(fixedBytes)
        .putInt(nextIndex)
        .put(bits)
        .array();
  }

  /** Claims the next incomplete segment, whose index is then {@code nextIndex - 1}. */
  SegmentProgress claimSegment() {
    return new SegmentProgress(
        documentCount, fixedBytes, completeIndexes.nextClearBit(nextIndex) + 1, completeIndexes);
  }

  SegmentProgress releaseClaims() {
    return new SegmentProgress(documentCount, fixedBytes, 0, completeIndexes);
  }

  SegmentProgress completeSegment(int index) {
    BitSet indexes = (BitSet) completeIndexes.clone();
    indexes.set(index);
    return new SegmentProgress(documentCount, fixedBytes, nextIndex, indexes);
  }
}
