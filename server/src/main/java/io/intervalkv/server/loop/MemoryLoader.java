package io.intervalkv.server.loop;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Collects addresses, and then loads them into the CPU cache together. Java has no prefetch
 * instruction, and ordinary loads overlap only within a few hundred instructions, so the loops that
 * load must compute nothing else.
 */
public final class MemoryLoader {
  private static final int CAPACITY = 256;
  private static final int CACHE_LINE_BYTES = 64;

  /** The hardware prefetches the rest of a longer range. */
  private static final int MAX_RANGE_BYTES = 8 * CACHE_LINE_BYTES;

  private final Object[] objects = new Object[CAPACITY];
  private final byte[][] arrays = new byte[CAPACITY][];
  private final int[] indexes = new int[CAPACITY];
  private int objectCount;
  private int byteCount;

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  /** Adds the cache line at which {@code object} starts. */
  public void addObject(@Nullable Object object) {
    if (objectCount == CAPACITY) {
      loadMemory();
    }
    if (object != null) {
      objects[objectCount++] = object;
    }
  }

  /** Adds a range, which must be within {@code array}. */
  public void addBytes(byte[] array, int offset, int length) {
    int lastIndex = offset + Math.min(length, MAX_RANGE_BYTES) - 1;
    for (int index = offset; index < lastIndex; index += CACHE_LINE_BYTES) {
      addByte(array, index);
    }
    if (length > 0) {
      addByte(array, lastIndex);
    }
  }

  private void addByte(byte[] array, int index) {
    if (byteCount == CAPACITY) {
      loadMemory();
    }
    arrays[byteCount] = array;
    indexes[byteCount++] = index;
  }

  /** Loads and forgets all that was added. */
  public void loadMemory() {
    long sum = 0;
    for (int index = 0; index < objectCount; index++) {
      sum += objects[index] instanceof MemoryLoader ? 1 : 0;
    }
    for (int index = 0; index < byteCount; index++) {
      sum += arrays[index][indexes[index]];
    }
    consumeValue(sum);
    Arrays.fill(objects, 0, objectCount, null);
    Arrays.fill(arrays, 0, byteCount, null);
    objectCount = 0;
    byteCount = 0;
  }

  /** Keeps the compiler from removing the caller's own loads, from which {@code value} derives. */
  public void consumeValue(long value) {
    loadedSum += value;
  }
}
