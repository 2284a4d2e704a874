package io.intervalkv.server.shard.replicated;

import java.util.List;

/** Reads the concatenation of several arrays, in parts of any length. */
public final class ByteSequence {
  private final List<byte[]> arrays;
  private long remainingBytes;
  private int arrayIndex;
  private int arrayOffset;

  public ByteSequence(List<byte[]> arrays) {
    this.arrays = arrays;
    this.remainingBytes = arrays.stream().mapToLong(array -> array.length).sum();
  }

  public long getRemainingBytes() {
    return remainingBytes;
  }

  /** Copies the next {@code length} bytes, which must not exceed the remaining ones. */
  public byte[] readBytes(int length) {
    byte[] result = new byte[length];
    for (int offset = 0; offset < length; ) {
      byte[] array = arrays.get(arrayIndex);
      int partLength = Math.min(array.length - arrayOffset, length - offset);
      System.arraycopy(array, arrayOffset, result, offset, partLength);
      offset += partLength;
      arrayOffset += partLength;
      if (arrayOffset == array.length) {
        arrayIndex++;
        arrayOffset = 0;
      }
    }
    remainingBytes -= length;
    return result;
  }
}
