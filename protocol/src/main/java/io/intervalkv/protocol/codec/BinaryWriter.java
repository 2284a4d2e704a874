package io.intervalkv.protocol.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Appends big-endian and variable-length fields to a growing byte array. Not thread-safe. */
public final class BinaryWriter {
  /** A buffer that more than doubles gets 1/32 more than it needs. */
  private static final int MARGIN_SHIFT = 5;

  static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int MAX_VAR_LONG_BYTES = 10;

  private byte[] buffer;
  private int size;
  private int formatVersion = FormatRange.SUPPORTED.minVersion();

  public BinaryWriter() {
    this(128);
  }

  public BinaryWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  /**
   * Returns the format that an encoder must write: that of the connection, the shard or the
   * cluster. The default is the oldest supported one, so that a rollback can read the output.
   */
  public int getFormatVersion() {
    return formatVersion;
  }

  public void setFormatVersion(int newVersion) {
    formatVersion = newVersion;
  }

  public void writeByte(int value) {
    ensureRemaining(1);
    buffer[size++] = (byte) value;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeInt(int value) {
    ensureRemaining(Integer.BYTES);
    INT_VIEW.set(buffer, size, value);
    size += Integer.BYTES;
  }

  public void writeLong(long value) {
    ensureRemaining(Long.BYTES);
    LONG_VIEW.set(buffer, size, value);
    size += Long.BYTES;
  }

  /** Writes {@code value} as unsigned LEB128. */
  public void writeVarLong(long value) {
    ensureRemaining(MAX_VAR_LONG_BYTES);
    long remainingBits = value;
    while ((remainingBits & ~0x7FL) != 0) {
      buffer[size++] = (byte) (remainingBits | 0x80);
      remainingBits >>>= 7;
    }
    buffer[size++] = (byte) remainingBits;
  }

  /** Writes bytes without a length prefix. */
  public void writeRawBytes(byte[] source, int offset, int length) {
    ensureRemaining(length);
    System.arraycopy(source, offset, buffer, size, length);
    size += length;
  }

  public void writeBytes(byte[] value) {
    writeVarLong(value.length);
    writeRawBytes(value, 0, value.length);
  }

  public void writeNullableBytes(byte @Nullable [] value) {
    writeBoolean(value != null);
    if (value != null) {
      writeBytes(value);
    }
  }

  public void writeString(String value) {
    writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  /** Writes the ordinal of {@code value}, so constants of an encoded enum may only be appended. */
  @SuppressWarnings("EnumOrdinal")
  public void writeEnum(Enum<?> value) {
    writeByte(value.ordinal());
  }

  public void writeNullable(@Nullable Encodable value) {
    writeBoolean(value != null);
    if (value != null) {
      value.encode(this);
    }
  }

  public void writeList(List<? extends Encodable> elements) {
    writeVarLong(elements.size());
    // The lists have several classes, so the compiler could not eliminate an iterator.
    for (int index = 0; index < elements.size(); index++) {
      elements.get(index).encode(this);
    }
  }

  /** Writes non-negative integers. */
  public void writeIntArray(int[] values) {
    writeVarLong(values.length);
    for (int value : values) {
      writeVarLong(value);
    }
  }

  /** Writes the encoding of {@link #writeIntArray}. */
  public void writeIntList(List<Integer> values) {
    writeVarLong(values.size());
    for (int value : values) {
      writeVarLong(value);
    }
  }

  /** Overwrites 4 bytes that were written earlier, such as a length prefix. */
  public void setInt(int offset, int value) {
    Objects.checkFromIndexSize(offset, Integer.BYTES, size);
    INT_VIEW.set(buffer, offset, value);
  }

  public int getSize() {
    return size;
  }

  /** Returns the backing array. It is valid up to {@link #getSize} and until the next write. */
  public byte[] getBuffer() {
    return buffer;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  /** Discards the bytes after the first {@code newSize}, which is at most {@link #getSize}. */
  public void truncateBytes(int newSize) {
    size = newSize;
  }

  public void clear() {
    size = 0;
  }

  private void ensureRemaining(int byteCount) {
    if (buffer.length - size < byteCount) {
      // Without the margin, the few bytes that follow a large value would double its buffer.
      int requiredBytes = Math.addExact(size, byteCount);
      int marginBytes = requiredBytes >> MARGIN_SHIFT;
      buffer =
          Arrays.copyOf(
              buffer, Math.max(buffer.length * 2, Math.addExact(requiredBytes, marginBytes)));
    }
  }
}
