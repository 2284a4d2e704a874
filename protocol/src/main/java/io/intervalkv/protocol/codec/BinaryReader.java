package io.intervalkv.protocol.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the fields that {@link BinaryWriter} writes. Invalid input always causes a {@link
 * MalformedDataException}, and never an allocation that is out of proportion to the input.
 */
public final class BinaryReader {
  private byte[] buffer;
  private int limit;
  private int position;
  private int formatVersion = FormatRange.SUPPORTED.minVersion();

  public BinaryReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public BinaryReader(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    selectRange(offset, length);
  }

  public BinaryReader(byte[] buffer, int formatVersion) {
    this(buffer);
    this.formatVersion = formatVersion;
  }

  /**
   * Returns the format of a received frame. Stored data outlives a change of the format, so its
   * decoders rely on tags instead.
   */
  public int getFormatVersion() {
    return formatVersion;
  }

  public void setFormatVersion(int newVersion) {
    formatVersion = newVersion;
  }

  /** Makes a part of {@code newBuffer} the input. */
  public void selectRange(byte[] newBuffer, int offset, int length) {
    buffer = newBuffer;
    selectRange(offset, length);
  }

  /** Makes another part of the same buffer the input. */
  public void selectRange(int offset, int length) {
    Objects.checkFromIndexSize(offset, length, buffer.length);
    position = offset;
    limit = offset + length;
  }

  /** Returns the next byte, unsigned. */
  public int readByte() {
    return buffer[advancePosition(1)] & 0xFF;
  }

  public boolean readBoolean() {
    int value = readByte();
    if (value > 1) {
      throw new MalformedDataException("boolean has the value " + value);
    }
    return value == 1;
  }

  public int readInt() {
    return (int) BinaryWriter.INT_VIEW.get(buffer, advancePosition(Integer.BYTES));
  }

  public long readLong() {
    return (long) BinaryWriter.LONG_VIEW.get(buffer, advancePosition(Long.BYTES));
  }

  /** Reads a fixed-width field that must not be negative, such as a version or a time. */
  public long readNonNegativeLong() {
    long value = readLong();
    if (value < 0) {
      throw new MalformedDataException("non-negative field has the value " + value);
    }
    return value;
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int nextByte = readByte();
      value |= (long) (nextByte & 0x7F) << shift;
      if (nextByte < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("variable-length integer is longer than 10 bytes");
  }

  /** Reads a variable-length integer in the range 0 to {@link Integer#MAX_VALUE}. */
  public int readVarInt() {
    long value = readVarLong();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedDataException("integer " + value + " is outside 0 to 2^31-1");
    }
    return (int) value;
  }

  /** Reads bytes that have no length prefix. */
  public byte[] readRawBytes(int length) {
    int start = advancePosition(length);
    return Arrays.copyOfRange(buffer, start, start + length);
  }

  public byte[] readBytes() {
    return readRawBytes(readVarInt());
  }

  public byte @Nullable [] readNullableBytes() {
    return readBoolean() ? readBytes() : null;
  }

  /** Consumes what {@link #readNullableBytes} would, and returns its length, or -1 for null. */
  public int skipNullableBytes() {
    if (!readBoolean()) {
      return -1;
    }
    int length = readVarInt();
    skipBytes(length);
    return length;
  }

  public String readString() {
    int length = readVarInt();
    return new String(buffer, advancePosition(length), length, StandardCharsets.UTF_8);
  }

  /** Reads one of {@code constants}, which is the enum's {@code values()}. */
  public <E extends Enum<E>> E readEnum(E[] constants) {
    int ordinal = readByte();
    if (ordinal >= constants.length) {
      throw new MalformedDataException(
          "unknown " + constants[0].getDeclaringClass().getSimpleName() + " " + ordinal);
    }
    return constants[ordinal];
  }

  public <T> List<T> readList(Function<BinaryReader, T> decoder) {
    return readList(decoder, Integer.MAX_VALUE);
  }

  public <T> List<T> readList(Function<BinaryReader, T> decoder, int maxCount) {
    int count = readCount(maxCount);
    SmallList<T> elements = SmallList.getEmpty();
    for (int index = 0; index < count; index++) {
      elements = elements.appendElement(decoder.apply(this));
    }
    return elements;
  }

  public <T> @Nullable T readNullable(Function<BinaryReader, T> decoder) {
    return readBoolean() ? decoder.apply(this) : null;
  }

  public int[] readIntArray() {
    int[] values = new int[readCount(Integer.MAX_VALUE)];
    for (int index = 0; index < values.length; index++) {
      values[index] = readVarInt();
    }
    return values;
  }

  /** Consumes what {@link #readIntArray} would. */
  public void skipIntArray() {
    for (int count = readVarInt(); count > 0; count--) {
      readVarLong();
    }
  }

  /** Returns a reader of the remaining bytes, which has its own position. */
  public BinaryReader duplicate() {
    BinaryReader copy = new BinaryReader(buffer, position, limit - position);
    copy.formatVersion = formatVersion;
    return copy;
  }

  public void transferRemainingBytes(BinaryWriter target) {
    target.writeRawBytes(buffer, position, limit - position);
    position = limit;
  }

  public void skipBytes(int length) {
    advancePosition(length);
  }

  /** Returns an argument for {@link #copyBytesSince}. */
  public int getPosition() {
    return position;
  }

  /** Returns the bytes that were consumed after {@link #getPosition} returned {@code start}. */
  public byte[] copyBytesSince(int start) {
    return Arrays.copyOfRange(buffer, start, position);
  }

  public int getRemainingBytes() {
    return limit - position;
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  /** Fails unless all input was consumed. */
  public void requireEnd() {
    if (hasRemaining()) {
      throw new MalformedDataException(getRemainingBytes() + " bytes follow the last field");
    }
  }

  private int readCount(int maxCount) {
    int count = readVarInt();
    // Each element occupies at least one byte.
    int countLimit = Math.min(maxCount, getRemainingBytes());
    if (count > countLimit) {
      throw new MalformedDataException("element count " + count + " exceeds " + countLimit);
    }
    return count;
  }

  private int advancePosition(int length) {
    if (length < 0 || length > limit - position) {
      throw new MalformedDataException(
          "field needs " + length + " bytes, but " + getRemainingBytes() + " remain");
    }
    int start = position;
    position += length;
    return start;
  }
}
