package io.intervalkv.storage.state;

import io.intervalkv.protocol.CrcSuffix;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Encodes the keys of {@link KeySpace#ROWS}, as described in docs/storage.md. A row key is an
 * encoded user key followed by the descending version of the head of its {@link VersionChain}. No
 * encoded user key is a prefix of another.
 */
final class RowFormat {
  /** Is greater than every row key: a namespace length never starts with two 0xFF bytes. */
  static final byte[] END_KEY = {-1, -1, -1, -1, -1, -1, -1, -1, -1, -1};

  /** Covers the prefix, two lengths, the sort key's terminator and the version. */
  static final int MIN_KEY_BYTES = StorageEngine.ROW_PREFIX_BYTES + 4 + Long.BYTES;

  private static final int SORT_TERMINATOR = 1;

  /** Is greater than every sort key, since it is longer than the limit. */
  private static final byte[] END_SORT =
      "\u00ff".repeat(Limits.MAX_KEY_BYTES).getBytes(StandardCharsets.ISO_8859_1);

  private static final int DEFAULT_NAMESPACE_HASH = computeNamespaceHash(Key.DEFAULT_NAMESPACE);

  private RowFormat() {}

  /**
   * Returns the count of a row key in a limit on keys, so that the limit also bounds their memory.
   */
  static int computeKeyWeight(int rowKeyBytes) {
    return 1 + rowKeyBytes / 256;
  }

  static byte[] encodeUserKey(Key key) {
    return encodeUserKey(key, key.getSort(), SORT_TERMINATOR);
  }

  private static byte[] encodeUserKey(Key partition, byte[] sort, int terminator) {
    BinaryWriter encoding = new BinaryWriter(partition.getSizeBytes() + MIN_KEY_BYTES);
    partition.encode(encoding);
    BinaryWriter writer = new BinaryWriter(partition.getSizeBytes() + MIN_KEY_BYTES);
    writePartition(writer, new EncodedKey().wrapBytes(encoding.getBuffer(), 0));
    writeSort(writer, sort, 0, sort.length, terminator);
    return writer.toByteArray();
  }

  /** Replaces the content of {@code writer} with the row key of {@code key} at {@code version}. */
  static void writeRowKey(BinaryWriter writer, EncodedKey key, long version) {
    writer.clear();
    writePartition(writer, key);
    writeSort(writer, key.getArray(), key.getSortOffset(), key.getEndOffset(), SORT_TERMINATOR);
    writer.writeLong(Long.MAX_VALUE - version);
  }

  private static void writePartition(BinaryWriter writer, EncodedKey key) {
    writer.writeInt(
        key.isInDefaultNamespace()
            ? DEFAULT_NAMESPACE_HASH
            : computeHash(key.getArray(), key.getNamespaceOffset(), key.getNamespaceEndOffset()));
    writer.writeInt(key.computeHashPosition());
    // The namespace and the partition key have the same encoding as in a key.
    writer.writeRawBytes(
        key.getArray(), key.getStartOffset(), key.getPartitionEndOffset() - key.getStartOffset());
  }

  private static void writeSort(
      BinaryWriter writer, byte[] sort, int startOffset, int endOffset, int terminator) {
    for (int offset = startOffset; offset < endOffset; offset++) {
      writer.writeByte(sort[offset]);
      if (sort[offset] == 0) {
        writer.writeByte(0xFF);
      }
    }
    writer.writeByte(0);
    writer.writeByte(terminator);
  }

  private static int findSortOffset(byte[] rowKey) {
    BinaryReader reader = new BinaryReader(rowKey);
    reader.skipBytes(StorageEngine.ROW_PREFIX_BYTES);
    reader.skipBytes(reader.readVarInt());
    reader.skipBytes(reader.readVarInt());
    return reader.getPosition();
  }

  static boolean hasSortKey(byte[] rowKey) {
    // An empty sort key consists of its terminator.
    return rowKey.length > findSortOffset(rowKey) + 2 + Long.BYTES;
  }

  /** Returns whether {@code key} has the structure of a row key. */
  static boolean isValidRowKey(byte[] key) {
    if (key.length < MIN_KEY_BYTES
        || key.length > StorageEngine.MAX_KEY_BYTES
        || getVersion(key) <= 0) {
      return false;
    }
    int terminatorOffset = key.length - Long.BYTES - 2;
    int offset = findSortOffset(key);
    while (offset < terminatorOffset) {
      if (key[offset++] == 0 && key[offset++] != -1) {
        return false;
      }
    }
    return offset == terminatorOffset && key[offset] == 0 && key[offset + 1] == SORT_TERMINATOR;
  }

  /** Decodes a user key or a row key. It overwrites {@code scratch}. */
  static Key decodeKey(byte[] rowKey, BinaryWriter scratch) {
    int sortOffset = findSortOffset(rowKey);
    int sortLength = 0;
    int endOffset = sortOffset;
    for (; rowKey[endOffset] != 0 || rowKey[endOffset + 1] != SORT_TERMINATOR; sortLength++) {
      endOffset += rowKey[endOffset] == 0 ? 2 : 1;
    }
    scratch.clear();
    scratch.writeRawBytes(
        rowKey, StorageEngine.ROW_PREFIX_BYTES, sortOffset - StorageEngine.ROW_PREFIX_BYTES);
    scratch.writeVarLong(sortLength);
    for (int offset = sortOffset; offset < endOffset; offset += rowKey[offset] == 0 ? 2 : 1) {
      scratch.writeByte(rowKey[offset]);
    }
    return Key.decode(new BinaryReader(scratch.getBuffer(), 0, scratch.getSize()));
  }

  /**
   * Returns the row keys of a partition, apart from the empty sort key.
   *
   * @param key a user key, a row key or a bound in that partition
   */
  static KeyRange createSortedKeyRange(byte[] key) {
    int sortOffset = findSortOffset(key);
    byte[] userKey = Arrays.copyOf(key, sortOffset + 2);
    userKey[sortOffset] = 0;
    userKey[sortOffset + 1] = SORT_TERMINATOR;
    Key partition = decodeKey(userKey, new BinaryWriter());
    return createKeyRange(new ScanRange(partition, new byte[] {0}, null));
  }

  static byte[] getUserKey(byte[] rowKey) {
    return Arrays.copyOf(rowKey, rowKey.length - Long.BYTES);
  }

  /** Returns the row keys of {@code range}. The result is inverted if the bounds are. */
  static KeyRange createKeyRange(ScanRange range) {
    byte[] endSort = range.endSort();
    return new KeyRange(
        KeySpace.ROWS,
        encodeBound(range.partition(), range.startSort()),
        encodeBound(range.partition(), endSort == null ? END_SORT : endSort));
  }

  /** Returns the end of the rows in the partition of {@code key}. */
  static byte[] encodePartitionEnd(Key key) {
    return encodeBound(key.withSort(new byte[0]), END_SORT);
  }

  private static byte[] encodeBound(Key partition, byte[] sort) {
    // One byte more than the partition's longest sort key decides every comparison. The rest could
    // exceed the engine's key size.
    int maxLength = Limits.MAX_KEY_BYTES - partition.getSizeBytes() + 1;
    // A terminator of 0 sorts directly below the rows of that sort key.
    return encodeUserKey(partition, Arrays.copyOf(sort, Math.min(sort.length, maxLength)), 0);
  }

  static int computeNamespaceHash(String namespace) {
    return CrcSuffix.computeChecksum(Key.encodeNamespace(namespace));
  }

  private static int computeHash(byte[] bytes, int startOffset, int endOffset) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, startOffset, endOffset - startOffset);
    return (int) checksum.getValue();
  }

  /** With version 0, which no row has, the result is the exclusive end of the key's rows. */
  static byte[] encodeRowKey(byte[] userKey, long version) {
    return ByteBuffer.allocate(userKey.length + Long.BYTES)
        .put(userKey)
        .putLong(Long.MAX_VALUE - version)
        .array();
  }

  /** Returns the lower bound of the rows at the unsigned {@code hashPosition}. */
  static byte[] encodePrefix(int namespaceHash, long hashPosition) {
    ByteBuffer buffer = ByteBuffer.allocate(StorageEngine.ROW_PREFIX_BYTES);
    return buffer.putInt(namespaceHash).putInt((int) hashPosition).array();
  }

  /** Returns the keys of the non-empty {@code hashRange} in the namespaces with this hash. */
  static KeyRange createKeyRange(int namespaceHash, HashRange hashRange) {
    byte[] endKey = END_KEY.clone();
    ByteBuffer.wrap(endKey).put(encodePrefix(namespaceHash, hashRange.end() - 1));
    return new KeyRange(KeySpace.ROWS, encodePrefix(namespaceHash, hashRange.start()), endKey);
  }

  static int getNamespaceHash(byte[] rowKey) {
    return getNamespaceHash(rowKey, 0);
  }

  static int getNamespaceHash(byte[] source, int rowKeyOffset) {
    return ByteBuffer.wrap(source).getInt(rowKeyOffset);
  }

  static int getHashPosition(byte[] rowKey) {
    return ByteBuffer.wrap(rowKey).getInt(Integer.BYTES);
  }

  static long getVersion(byte[] rowKey) {
    return Long.MAX_VALUE - ByteBuffer.wrap(rowKey).getLong(rowKey.length - Long.BYTES);
  }

  static boolean hasSameUserKey(byte[] firstRowKey, byte[] secondRowKey) {
    int length = firstRowKey.length - Long.BYTES;
    return firstRowKey.length == secondRowKey.length
        && Arrays.equals(firstRowKey, 0, length, secondRowKey, 0, length);
  }
}
