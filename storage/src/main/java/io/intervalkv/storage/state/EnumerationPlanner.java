package io.intervalkv.storage.state;

import io.intervalkv.protocol.CrcSuffix;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.storage.engine.StorageEngine;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the stored bytes that a page of an enumeration steps over. A cursor cannot count the
 * entries that garbage collection has deleted, so the bound comes from the sizes of the tables. A
 * wrong size changes only where a page ends. It serves one page, by ascending namespace hash.
 */
final class EnumerationPlanner {
  /** {@link #findKeyBetween} then needs about a million attempts. */
  static final long MIN_HASH_GAP = 4096;

  /** The stored bytes per byte of {@link PageLimits#targetBytes}. */
  private static final long STORED_BYTES_FACTOR = 64;

  private static final long MAX_NAMESPACE_HASH = 0xFFFF_FFFFL;

  /** The page reads below {@code endPosition}, and its cursor is at or above {@code position}. */
  record PageEnd(long position, long endPosition) {}

  private final StorageEngine engine;
  private final long maxStoredBytes;

  /** The remaining namespaces below this unsigned hash are small together, and need no estimate. */
  private long seekEndHash = -1;

  EnumerationPlanner(StorageEngine engine, PageLimits limits) {
    this.engine = engine;
    this.maxStoredBytes = STORED_BYTES_FACTOR * limits.targetBytes();
  }

  /** Returns null if the page may read from {@code startKey} to the hash position {@code end}. */
  @Nullable PageEnd findPageEnd(byte[] startKey, long end) {
    int namespaceHash = RowFormat.getNamespaceHash(startKey);
    if (Integer.toUnsignedLong(namespaceHash) < seekEndHash) {
      return null;
    }
    long start = Integer.toUnsignedLong(RowFormat.getHashPosition(startKey));
    long width = end - start;
    while (width > MIN_HASH_GAP
        && isTooLarge(startKey, RowFormat.encodePrefix(namespaceHash, start + width / 2))) {
      width /= 2;
    }
    long endPosition = start + width + Math.max(MIN_HASH_GAP, width / 4);
    return endPosition < end ? new PageEnd(start + width, endPosition) : null;
  }

  /**
   * Returns the namespace hash at which a seek from the start of {@code namespaceHash} must end, or
   * null if it needs no bound.
   */
  @Nullable Integer findSeekEnd(int namespaceHash) {
    if (Integer.toUnsignedLong(namespaceHash) > seekEndHash) {
      seekEndHash = computeSeekEnd(namespaceHash);
    }
    return seekEndHash > MAX_NAMESPACE_HASH ? null : Integer.valueOf((int) seekEndHash);
  }

  private long computeSeekEnd(int namespaceHash) {
    byte[] startKey = RowFormat.encodePrefix(namespaceHash, 0);
    if (!isTooLarge(startKey, RowFormat.END_KEY)) {
      return MAX_NAMESPACE_HASH + 1;
    }
    long low = Integer.toUnsignedLong(namespaceHash);
    long high = MAX_NAMESPACE_HASH;
    while (low < high) {
      long middle = (low + high + 1) / 2;
      if (isTooLarge(startKey, RowFormat.encodePrefix((int) middle, 0))) {
        high = middle - 1;
      } else {
        low = middle;
      }
    }
    return low;
  }

  private boolean isTooLarge(byte[] startKey, byte[] endKey) {
    return engine.estimateRowBytes(startKey, endKey) > maxStoredBytes;
  }

  /** Returns whether the name leaves space for the keys of {@link #findKeyBetween}. */
  static boolean canFindKey(String namespace) {
    return namespace.getBytes(StandardCharsets.UTF_8).length + Long.BYTES <= Limits.MAX_KEY_BYTES;
  }

  /**
   * Returns a key of {@code namespace} whose hash position is strictly between the given ones. A
   * cursor is a key of its own namespace, also after a page that has met none.
   */
  static Key findKeyBetween(String namespace, long startPosition, long endPosition) {
    byte[] partition = new byte[Long.BYTES];
    for (long number = 0; ; number++) {
      ByteBuffer.wrap(partition).putLong(number);
      long position = Integer.toUnsignedLong(Key.computeHashPosition(partition));
      if (position > startPosition && position < endPosition) {
        return Key.of(namespace, partition, new byte[0]);
      }
    }
  }

  /** Returns an ASCII name with {@code namespaceHash}. The real one may be in no readable row. */
  static String findNamespace(int namespaceHash) {
    for (int number = 0; ; number++) {
      byte[] prefix = Integer.toString(number).getBytes(StandardCharsets.US_ASCII);
      byte[] name = CrcSuffix.appendSuffix(prefix, namespaceHash);
      if ((ByteBuffer.wrap(name).getInt(prefix.length) & 0x80808080) == 0) {
        return new String(name, StandardCharsets.US_ASCII);
      }
    }
  }
}
