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
  static final byte[] TOMBSTONE_ENTRY = {0};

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

  /** Returns an entry with one version. {@code value} is null for a tombstone. */
  static byte[] encodeEntry(byte @Nullable [] value) {
    if (value == null) {
      return TOMBSTONE_ENTRY;
    }
    BinaryWriter writer = new BinaryWriter(value.length + Integer.BYTES);
    writer.writeVarLong(value.length + 1L);
    writer.writeRawBytes(value, 0, value.length);
    return writer.toByteArray();
  }

  /** Returns an entry with only the head of {@code entry}. */
  static byte[] removeHistory(byte[] entry) {
    BinaryReader reader = new BinaryReader(entry);
    reader.skipBytes(Math.max(0, reader.readVarInt() - 1));
    return reader.hasRemaining() ? Arrays.copyOf(entry, reader.getPosition()) : entry;
  }

  /** Returns the distance from the head of {@code entry} to its oldest version. */
  static long computeVersionSpan(byte[] entry) {
    BinaryReader reader = new BinaryReader(entry);
    reader.skipBytes(Math.max(0, reader.readVarInt() - 1));
    long span = 0;
    while (reader.hasRemaining()) {
      span += reader.readVarLong();
      int lengthCode = reader.readVarInt();
      if (lengthCode > 0) {
        // The lengths of the prefix and the suffix precede the literal.
        reader.readVarInt();
        reader.readVarInt();
        reader.skipBytes(lengthCode - 1);
      }
    }
    return span;
  }

  /** Accepts an entry or its stub. */
  static boolean startsWithTombstone(byte[] entry) {
    return entry[0] == TOMBSTONE_ENTRY[0];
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

    /** Starts with the value that is being added. */
    private byte[] value = EMPTY;

    /** Starts with the nearest newer value, which has {@link #referenceLength} bytes. */
    private byte[] referenceValue = EMPTY;

    private int referenceLength;

    /** Makes the row at {@code address} the head of a new chain. */
    void startChain(RowBuffer rows, int address) {
      writer.clear();
      lastVersion = rows.getVersion(address);
      int length = loadValue(rows, address);
      if (length == StoredRow.ABSENT) {
        referenceLength = 0;
        writer.writeVarLong(0);
        maxSize = MAX_HISTORY_BYTES;
      } else {
        writer.writeVarLong(length + 1L);
        writer.writeRawBytes(value, 0, length);
        maxSize = writer.getSize() + Math.clamp(length / 2, MIN_HISTORY_BYTES, MAX_HISTORY_BYTES);
        replaceReference(length);
      }
    }

    /** Adds the next older version, and returns true, unless the chain has no room for it. */
    boolean addOlderVersion(RowBuffer rows, int address) {
      long version = rows.getVersion(address);
      if (version >= lastVersion) {
        throw new InvariantViolationError(
            "version=%d was written before version=%d".formatted(version, lastVersion));
      }
      int valueLength = loadValue(rows, address);
      int length = Math.max(valueLength, 0);
      int maxLength = Math.min(length, referenceLength);
      int prefixLength = CommonBytes.countPrefix(value, 0, referenceValue, 0, maxLength);
      int suffixLength =
          CommonBytes.countSuffix(
              value, length, referenceValue, referenceLength, maxLength - prefixLength);
      int literalLength = length - prefixLength - suffixLength;
      if (writer.getSize() + DIFFERENCE_OVERHEAD_BYTES + literalLength > maxSize) {
        return false;
      }
      writer.writeVarLong(lastVersion - version);
      lastVersion = version;
      if (valueLength == StoredRow.ABSENT) {
        writer.writeVarLong(0);
      } else {
        writer.writeVarLong(literalLength + 1L);
        writer.writeVarLong(prefixLength);
        writer.writeVarLong(suffixLength);
        writer.writeRawBytes(value, prefixLength, literalLength);
        replaceReference(length);
      }
      return true;
    }

    /** Returns the value's length, or {@link StoredRow#ABSENT}. */
    private int loadValue(RowBuffer rows, int address) {
      int length = rows.getValueLength(address);
      if (length > value.length) {
        value = new byte[length];
      }
      rows.copyValue(address, value);
      return length;
    }

    private void replaceReference(int valueLength) {
      byte[] unusedArray = referenceValue;
      referenceValue = value;
      referenceLength = valueLength;
      value = unusedArray;
    }

    /** Returns the encoded chain, which the next {@link #startChain} overwrites. */
    BinaryWriter getEntry() {
      return writer;
    }
  }
}
