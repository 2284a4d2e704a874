package io.intervalkv.storage.state;

import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the consecutive versions of one key that share an engine entry, newest first. The
 * first, the head, is stored whole. Each later one is stored as its difference from the nearest
 * newer value. See docs/storage.md.
 */
final class VersionChain {
  private static final byte[] EMPTY = new byte[0];

  private final BinaryReader reader;
  private long version;
  private byte @Nullable [] value;
  private byte[] referenceValue = EMPTY;

  /** Starts at the head of the entry. */
  VersionChain(byte[] rowKey, byte[] rowValue) {
    reader = new BinaryReader(rowValue);
    version = RowFormat.getVersion(rowKey);
    int lengthCode = reader.readVarInt();
    if (lengthCode > 0) {
      referenceValue = reader.readRawBytes(lengthCode - 1);
      value = referenceValue;
    }
  }

  long getVersion() {
    return version;
  }

  /** Returns null for a tombstone. */
  byte @Nullable [] getValue() {
    return value;
  }

  /** Moves to the next older version, unless the current one is the last. */
  boolean moveToOlder() {
    if (!reader.hasRemaining()) {
      return false;
    }
    version -= reader.readVarLong();
    int lengthCode = reader.readVarInt();
    value = null;
    if (lengthCode > 0) {
      int prefixLength = reader.readVarInt();
      int suffixLength = reader.readVarInt();
      byte[] literal = reader.readRawBytes(lengthCode - 1);
      byte[] olderValue = new byte[prefixLength + literal.length + suffixLength];
      System.arraycopy(referenceValue, 0, olderValue, 0, prefixLength);
      System.arraycopy(literal, 0, olderValue, prefixLength, literal.length);
      System.arraycopy(
          referenceValue,
          referenceValue.length - suffixLength,
          olderValue,
          olderValue.length - suffixLength,
          suffixLength);
      referenceValue = olderValue;
      value = olderValue;
    }
    return true;
  }

  /**
   * Moves on to the newest version at or below {@code maxVersion}, and returns whether it exists.
   */
  boolean moveToVersion(long maxVersion) {
    while (version > maxVersion) {
      if (!moveToOlder()) {
        return false;
      }
    }
    return true;
  }

  /** Encodes chains. Reusable. */
  static final class Builder {
    /**
     * Older versions stay on disk as long as their head. Their size is limited to half of the
     * head's, within these bounds. A tombstone head gets the maximum, since it is deleted itself.
     */
    private static final int MIN_HISTORY_BYTES = 128;

    private static final int MAX_HISTORY_BYTES = 2048;

    /** Approximates the four numbers of an older version. */
    private static final int DIFFERENCE_OVERHEAD_BYTES = 8;

    private final BinaryWriter writer = new BinaryWriter();
    private int maxSize;
    private long lastVersion;
    private byte[] referenceValue = EMPTY;

    void startChain(long version, byte @Nullable [] value) {
      writer.clear();
      lastVersion = version;
      if (value == null) {
        referenceValue = EMPTY;
        writer.writeVarLong(0);
        maxSize = MAX_HISTORY_BYTES;
      } else {
        referenceValue = value;
        writer.writeVarLong(value.length + 1L);
        writer.writeRawBytes(value, 0, value.length);
        maxSize =
            writer.getSize() + Math.clamp(value.length / 2, MIN_HISTORY_BYTES, MAX_HISTORY_BYTES);
      }
    }

    /** Adds the next older version, and returns true, unless the chain has no room for it. */
    boolean addOlderVersion(long version, byte @Nullable [] value) {
      if (version >= lastVersion) {
        throw new InvariantViolationError(
            "version=%d was written before version=%d".formatted(version, lastVersion));
      }
      byte[] content = value == null ? EMPTY : value;
      int mismatchIndex = Arrays.mismatch(content, referenceValue);
      int prefixLength = mismatchIndex < 0 ? content.length : mismatchIndex;
      int suffixLength = computeSuffixLength(content, prefixLength);
      int literalLength = content.length - prefixLength - suffixLength;
      if (writer.getSize() + DIFFERENCE_OVERHEAD_BYTES + literalLength > maxSize) {
        return false;
      }
      writer.writeVarLong(lastVersion - version);
      lastVersion = version;
      if (value == null) {
        writer.writeVarLong(0);
      } else {
        writer.writeVarLong(literalLength + 1L);
        writer.writeVarLong(prefixLength);
        writer.writeVarLong(suffixLength);
        writer.writeRawBytes(value, prefixLength, literalLength);
        referenceValue = value;
      }
      return true;
    }

    /** Returns the length of the common suffix that does not overlap the common prefix. */
    private int computeSuffixLength(byte[] value, int prefixLength) {
      int maxLength = Math.min(value.length, referenceValue.length) - prefixLength;
      int length = 0;
      for (int stepBytes = 64; stepBytes > 0; stepBytes /= 8) {
        while (length + stepBytes <= maxLength
            && Arrays.equals(
                value,
                value.length - length - stepBytes,
                value.length - length,
                referenceValue,
                referenceValue.length - length - stepBytes,
                referenceValue.length - length)) {
          length += stepBytes;
        }
      }
      return length;
    }

    byte[] toByteArray() {
      return writer.toByteArray();
    }
  }
}
