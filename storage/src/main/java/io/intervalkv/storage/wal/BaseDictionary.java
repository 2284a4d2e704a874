package io.intervalkv.storage.wal;

import io.intervalkv.storage.state.ArrayPrefetcher;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Copies of the values that one segment holds as literals, so that later values can be stored as
 * patches of them. It has the latest one of each key hash, and is emptied when it is full. A base
 * is identified by its position in the concatenated chunks. No object exists per base.
 */
final class BaseDictionary {
  static final int NO_BASE = -1;

  private static final int MAX_CHUNK_BITS = 18;

  /** The table is at most half full, so it suffices for bases of twice this size. */
  private static final int BYTES_PER_SLOT = 128;

  private static final int PREFETCHED_BYTES = 320;

  // The header of a base, which its bytes follow.
  private static final int ADDRESS_OFFSET = 0;
  private static final int GROUP_ID_OFFSET = 8;
  private static final int LENGTH_OFFSET = 12;
  private static final int HEADER_BYTES = 16;

  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final int maxBytes;
  private final int chunkBits;
  private final List<byte[]> chunks = new ArrayList<>();
  private final ArrayPrefetcher prefetcher = new ArrayPrefetcher();

  /** Uses linear probing. A slot holds a key hash above a position plus 1, or is 0. */
  private final long[] slots;

  private int usedSlotCount;
  private int endPosition;

  /** Uses at most {@code maxBytes} for the bases, and a sixteenth of that for the table. */
  BaseDictionary(int maxBytes) {
    this.maxBytes = Integer.highestOneBit(Math.max(maxBytes, 2 * BYTES_PER_SLOT));
    chunkBits = Math.min(MAX_CHUNK_BITS, Integer.numberOfTrailingZeros(this.maxBytes));
    slots = new long[this.maxBytes / BYTES_PER_SLOT];
  }

  void clearBases() {
    Arrays.fill(slots, 0);
    usedSlotCount = 0;
    endPosition = 0;
  }

  /** Adds a value that the log holds at {@code address}. Invalidates the earlier positions. */
  void addBase(int groupId, int keyHash, long address, byte[] payload, int offset, int length) {
    int chunkBytes = 1 << chunkBits;
    int sizeBytes = HEADER_BYTES + length;
    if (sizeBytes > chunkBytes) {
      return;
    }
    if (getChunkOffset(endPosition) + sizeBytes > chunkBytes) {
      endPosition += chunkBytes - getChunkOffset(endPosition);
    }
    if (endPosition == maxBytes || 2 * usedSlotCount >= slots.length) {
      clearBases();
    }
    if (endPosition >>> chunkBits == chunks.size()) {
      chunks.add(new byte[chunkBytes]);
    }
    byte[] chunk = getChunk(endPosition);
    int start = getChunkOffset(endPosition);
    LONG_VIEW.set(chunk, start + ADDRESS_OFFSET, address);
    INT_VIEW.set(chunk, start + GROUP_ID_OFFSET, groupId);
    INT_VIEW.set(chunk, start + LENGTH_OFFSET, length);
    System.arraycopy(payload, offset, chunk, start + HEADER_BYTES, length);
    int slot = findSlot(keyHash);
    usedSlotCount += slots[slot] == 0 ? 1 : 0;
    slots[slot] = (long) keyHash << Integer.SIZE | (endPosition + 1);
    endPosition += sizeBytes;
  }

  /** Returns the position of the latest base with {@code keyHash}, or {@link #NO_BASE}. */
  int findBase(int groupId, int keyHash) {
    int position = findPosition(keyHash);
    return position != NO_BASE && getInt(position, GROUP_ID_OFFSET) == groupId ? position : NO_BASE;
  }

  /** Loads the slots and the bases of many keys into the CPU's cache, with overlapping misses. */
  void prefetchBases(int[] keyHashes, int count) {
    for (int index = 0; index < count; index++) {
      prefetcher.loadElement(slots, computeFirstSlot(keyHashes[index]));
    }
    for (int index = 0; index < count; index++) {
      int position = findPosition(keyHashes[index]);
      if (position != NO_BASE) {
        byte[] chunk = getChunk(position);
        int start = getChunkOffset(position);
        prefetcher.loadBytes(chunk, start, Math.min(chunk.length, start + PREFETCHED_BYTES));
      }
    }
  }

  long getAddress(int position) {
    return (long) LONG_VIEW.get(getChunk(position), getChunkOffset(position) + ADDRESS_OFFSET);
  }

  int getLength(int position) {
    return getInt(position, LENGTH_OFFSET);
  }

  byte[] getChunk(int position) {
    return chunks.get(position >>> chunkBits);
  }

  /** Returns the offset of the base's bytes in {@link #getChunk}. */
  int getValueOffset(int position) {
    return getChunkOffset(position) + HEADER_BYTES;
  }

  private int findPosition(int keyHash) {
    return (int) slots[findSlot(keyHash)] - 1;
  }

  /** Returns the slot of {@code keyHash}, or the empty one where it belongs. */
  private int findSlot(int keyHash) {
    int slot = computeFirstSlot(keyHash);
    while (slots[slot] != 0 && (int) (slots[slot] >>> Integer.SIZE) != keyHash) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private int computeFirstSlot(int keyHash) {
    return (keyHash * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(slots.length - 1);
  }

  private int getChunkOffset(int position) {
    return position & ((1 << chunkBits) - 1);
  }

  private int getInt(int position, int fieldOffset) {
    return (int) INT_VIEW.get(getChunk(position), getChunkOffset(position) + fieldOffset);
  }
}
