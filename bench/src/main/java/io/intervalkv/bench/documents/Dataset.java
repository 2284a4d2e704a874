package io.intervalkv.bench.documents;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The keys of one dataset. Each block of consecutive documents is split into two groups of 3 to 12
 * documents, or fewer where 12 would exceed the size limit of a transaction.
 */
final class Dataset {
  static final String NAMESPACE = "intervalkv-bench-documents";

  private static final int MIN_GROUP_SIZE = 3;
  private static final int MAX_GROUP_SIZE = 12;

  private final short datasetIndex;
  private final DocumentFormat format;
  private final int maxGroupSize;
  private final int blockSize;
  private final int blockCount;
  private final long valueBytes;

  /** Rounds {@code minDocumentCount} up to whole blocks. */
  Dataset(int datasetIndex, int minDocumentCount, DocumentFormat format) {
    this.datasetIndex = (short) datasetIndex;
    this.format = format;
    maxGroupSize =
        Math.min(
            MAX_GROUP_SIZE,
            Limits.MAX_TRANSACTION_BYTES / (format.fixedBytes() + Limits.MAX_KEY_BYTES));
    blockSize = MIN_GROUP_SIZE + maxGroupSize;
    blockCount = Math.ceilDiv(minDocumentCount, blockSize);
    valueBytes = IntStream.range(0, blockCount * blockSize).mapToLong(format::computeSize).sum();
  }

  DocumentFormat getFormat() {
    return format;
  }

  int getDocumentCount() {
    return blockCount * blockSize;
  }

  int getGroupCount() {
    return 2 * blockCount;
  }

  long getValueBytes() {
    return valueBytes;
  }

  /** With the group count as {@code groupIndex}, the group starts at the document count. */
  DocumentGroup computeGroup(int groupIndex) {
    int blockIndex = groupIndex / 2;
    int firstSize = MIN_GROUP_SIZE + blockIndex % (maxGroupSize - MIN_GROUP_SIZE + 1);
    return groupIndex % 2 == 0
        ? new DocumentGroup(groupIndex, blockIndex * blockSize, firstSize)
        : new DocumentGroup(groupIndex, blockIndex * blockSize + firstSize, blockSize - firstSize);
  }

  List<Key> createKeys(DocumentGroup group) {
    return IntStream.range(0, group.documentCount())
        .mapToObj(offset -> createKey(group.firstDocumentIndex() + offset))
        .toList();
  }

  Key createKey(int documentIndex) {
    return Key.of(ByteBuffer.allocate(6).putShort(datasetIndex).putInt(documentIndex).array())
        .withNamespace(NAMESPACE);
  }

  /** Returns the key whose value describes the last complete load. */
  Key createLoadMarkerKey() {
    return createKey(-1);
  }

  Key createLoadProgressKey() {
    return createKey(-2);
  }

  Key createVerificationProgressKey() {
    return createKey(-3);
  }
}
