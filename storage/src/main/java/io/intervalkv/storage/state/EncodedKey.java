package io.intervalkv.storage.state;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.codec.BinaryReader;

/**
 * A reusable view of the result of {@link Key#encode} in an array. It validates and copies nothing.
 */
final class EncodedKey {
  private static final byte[] NO_BYTES = {};

  private byte[] array = NO_BYTES;
  private int startOffset;
  private int namespaceOffset;
  private int namespaceEndOffset;
  private int partitionOffset;
  private int partitionEndOffset;
  private int sortOffset;
  private int endOffset;

  /** Moves this view to the key at {@code offset} of {@code newArray}, and returns it. */
  EncodedKey wrapBytes(byte[] newArray, int offset) {
    array = newArray;
    startOffset = offset;
    endOffset = offset;
    namespaceOffset = skipField();
    namespaceEndOffset = endOffset;
    partitionOffset = skipField();
    partitionEndOffset = endOffset;
    sortOffset = skipField();
    return this;
  }

  /** Moves {@link #endOffset} past the next field, and returns the offset of its content. */
  private int skipField() {
    int length = array[endOffset];
    int contentOffset = endOffset + 1;
    if (length < 0) {
      // Only a length of several bytes is worth the allocation of a reader.
      BinaryReader reader = new BinaryReader(array, endOffset, array.length - endOffset);
      length = reader.readVarInt();
      contentOffset = reader.getPosition();
    }
    endOffset = contentOffset + length;
    return contentOffset;
  }

  byte[] getArray() {
    return array;
  }

  int getStartOffset() {
    return startOffset;
  }

  int getNamespaceOffset() {
    return namespaceOffset;
  }

  int getNamespaceEndOffset() {
    return namespaceEndOffset;
  }

  int getPartitionEndOffset() {
    return partitionEndOffset;
  }

  int getSortOffset() {
    return sortOffset;
  }

  int getEndOffset() {
    return endOffset;
  }

  int getEncodedLength() {
    return endOffset - startOffset;
  }

  /** See {@link Key#getSizeBytes}. */
  int getSizeBytes() {
    int namespaceLength =
        isInDefaultNamespace()
            ? Key.DEFAULT_NAMESPACE.length()
            : namespaceEndOffset - namespaceOffset;
    return namespaceLength + (partitionEndOffset - partitionOffset) + (endOffset - sortOffset);
  }

  boolean isInDefaultNamespace() {
    return namespaceOffset == namespaceEndOffset;
  }

  boolean hasSortKey() {
    return sortOffset < endOffset;
  }

  int computeHashPosition() {
    return Key.computeHashPosition(array, partitionOffset, partitionEndOffset - partitionOffset);
  }

  /** Returns the {@link Key#hashCode}, which depends on all three parts. */
  int computeKeyHash() {
    return Key.computeHashPosition(array, startOffset, getEncodedLength());
  }

  Key toKey() {
    return Key.decode(new BinaryReader(array, startOffset, getEncodedLength()));
  }
}
