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
    BinaryReader reader = new BinaryReader(array, offset, array.length - offset);
    namespaceOffset = skipField(reader);
    namespaceEndOffset = reader.getPosition();
    partitionOffset = skipField(reader);
    partitionEndOffset = reader.getPosition();
    sortOffset = skipField(reader);
    endOffset = reader.getPosition();
    return this;
  }

  /** Returns the offset of the field's content. */
  private static int skipField(BinaryReader reader) {
    int length = reader.readVarInt();
    reader.skipBytes(length);
    return reader.getPosition() - length;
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

  /** Returns a hash of all three parts. */
  int computeKeyHash() {
    return Key.computeHashPosition(array, startOffset, getEncodedLength());
  }

  Key toKey() {
    return Key.decode(new BinaryReader(array, startOffset, getEncodedLength()));
  }
}
