package io.intervalkv.storage.state;

import static io.intervalkv.storage.state.SlabPool.SLAB_BITS;
import static io.intervalkv.storage.state.SlabPool.SLAB_BYTES;

import io.intervalkv.protocol.FeedNamespaces;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.codec.BinaryWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The row versions of one batch, appended to pooled arrays, with a hash index. No object exists per
 * row. The event loop fills it. Once it is sealed, the loop and the writer thread both read it.
 *
 * <p>A record is addressed by its offset in the concatenated slabs. It holds the header fields
 * below, the encoded {@link Key} and the value. Only the value may continue in the next slab.
 */
final class RowBuffer {
  /** A result of {@link #findRow}: the buffer has no matching row. */
  static final int NO_ROW = -1;

  /** A result of {@link #findRow}: the search was abandoned, because it would stall the loop. */
  static final int TOO_MANY_ROWS = -2;

  /** Covers the padding, the index and the sort entry of a row, and its header. */
  static final int ROW_OVERHEAD_BYTES = 64;

  private static final int MAX_SEARCHED_ROW_COUNT = 1024;

  private static final int MAX_RECENT_NAMESPACE_COUNT = 8;
  private static final int NAMESPACE_BITS = 3;
  private static final int ADDRESS_BITS = Integer.SIZE - 1;
  private static final int PREFETCH_BYTES = 320;
  private static final int PREFETCH_ROW_COUNT = 32;

  private static final int VERSION_OFFSET = 0;
  private static final int PREVIOUS_VERSION_OFFSET = 8;

  /** The address of the previous record with the same hash, or {@link #NO_ROW}. */
  private static final int LINK_OFFSET = 16;

  private static final int KEY_LENGTH_OFFSET = 20;
  private static final int VALUE_LENGTH_OFFSET = 24;
  private static final int HEADER_BYTES = 28;

  /** A slot holds a hash above an address plus this bias, so that only an empty slot is 0. */
  private static final int ADDRESS_BIAS = 2;

  private static final int MIN_SLOT_COUNT = 16;
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  interface KeyVisitor {
    /** Receives the rows of one key, newest first, as a range of {@code addresses}. */
    void visitKey(int[] addresses, int startIndex, int endIndex);
  }

  /**
   * @param prefix the start of the namespace's encoded keys
   * @param sortBits the highest bits of its {@link #sortEntries}, which other namespaces may share
   * @param isEnumerated whether an enumeration can return its rows, and so must wait for them
   */
  private record Namespace(byte[] prefix, long sortBits, boolean isEnumerated) {}

  private final SlabPool pool;
  private final List<SlabPool.Slab> slabs = new ArrayList<>();
  private final Map<String, Namespace> namespaces = new HashMap<>();
  private final BinaryWriter queryWriter = new BinaryWriter();
  private final EncodedKey queryKey = new EncodedKey();

  /** Some of the {@link #namespaces}, which spare most rows the decoding. */
  private final List<Namespace> recentNamespaces = new ArrayList<>();

  private final ArrayPrefetcher slotPrefetcher = new ArrayPrefetcher();
  private long minVersion = Long.MAX_VALUE;
  private int endAddress;

  /** Uses linear probing, and is at most half full. */
  private long[] slots = new long[MIN_SLOT_COUNT];

  private int usedSlotCount;

  /** For each row, its namespace's number, the high bits of its hash position, and its address. */
  private long[] sortEntries = new long[MIN_SLOT_COUNT];

  private int rowCount;

  RowBuffer(SlabPool pool) {
    this.pool = pool;
  }

  /** {@code hash} is the result of {@link #computeHash} for the key of {@code row}. */
  void addRow(RowSlice row, int hash) {
    EncodedKey key = row.key;
    int hashPosition = key.hasSortKey() ? key.computeHashPosition() : hash;
    Namespace namespace = recordNamespace(key);
    if (namespace.isEnumerated()) {
      minVersion = Math.min(minVersion, row.version);
    }
    if (hash != hashPosition) {
      claimSlot(hashPosition);
    }
    int slot = claimSlot(hash);
    int keyLength = key.getEncodedLength();
    int address = allocateRecord(HEADER_BYTES + keyLength);
    byte[] slab = getArray(address);
    int offset = getOffset(address);
    LONG_VIEW.set(slab, offset + VERSION_OFFSET, row.version);
    LONG_VIEW.set(slab, offset + PREVIOUS_VERSION_OFFSET, row.previousVersion);
    INT_VIEW.set(slab, offset + LINK_OFFSET, getAddress(slot));
    INT_VIEW.set(slab, offset + KEY_LENGTH_OFFSET, keyLength);
    INT_VIEW.set(slab, offset + VALUE_LENGTH_OFFSET, row.valueLength);
    System.arraycopy(key.getArray(), key.getStartOffset(), slab, offset + HEADER_BYTES, keyLength);
    appendValue(row);
    setSlot(slot, hash, address);
    if (rowCount == sortEntries.length) {
      sortEntries = Arrays.copyOf(sortEntries, 2 * rowCount);
    }
    sortEntries[rowCount++] =
        namespace.sortBits()
            | ((long) (hashPosition >>> (NAMESPACE_BITS - 1)) << ADDRESS_BITS)
            | address;
  }

  /**
   * Without a sort key, the hash is the hash position, whose slot also marks the partition as
   * present.
   */
  static int computeHash(EncodedKey key, int hashPosition) {
    return key.hasSortKey() ? key.computeKeyHash() : hashPosition;
  }

  void prefetchSlot(int hash) {
    slotPrefetcher.loadElement(slots, computeFirstSlot(hash));
  }

  private Namespace recordNamespace(EncodedKey key) {
    int start = key.getStartOffset();
    int end = key.getNamespaceEndOffset();
    for (int index = 0; index < recentNamespaces.size(); index++) {
      byte[] prefix = recentNamespaces.get(index).prefix();
      if (Arrays.equals(prefix, 0, prefix.length, key.getArray(), start, end)) {
        return recentNamespaces.get(index);
      }
    }
    if (recentNamespaces.size() == MAX_RECENT_NAMESPACE_COUNT) {
      recentNamespaces.removeFirst();
    }
    long sortBits = (long) namespaces.size() << (Long.SIZE - NAMESPACE_BITS);
    recentNamespaces.add(
        namespaces.computeIfAbsent(
            key.toKey().getNamespace(),
            name ->
                new Namespace(
                    Arrays.copyOfRange(key.getArray(), start, end),
                    sortBits,
                    !name.equals(FeedNamespaces.RECORDS))));
    return recentNamespaces.getLast();
  }

  private int getSortedAddress(int index) {
    return (int) sortEntries[index] & Integer.MAX_VALUE;
  }

  private int allocateRecord(int contiguousBytes) {
    if (getCapacityBytes() - endAddress < contiguousBytes) {
      endAddress = getCapacityBytes();
      slabs.add(pool.acquireSlab());
    }
    int address = endAddress;
    endAddress += contiguousBytes;
    return address;
  }

  private void appendValue(RowSlice row) {
    for (int copiedBytes = 0; copiedBytes < row.valueLength; ) {
      if (endAddress == getCapacityBytes()) {
        slabs.add(pool.acquireSlab());
      }
      int length = Math.min(row.valueLength - copiedBytes, getCapacityBytes() - endAddress);
      System.arraycopy(
          row.valueArray,
          row.valueOffset + copiedBytes,
          getArray(endAddress),
          getOffset(endAddress),
          length);
      copiedBytes += length;
      endAddress += length;
    }
  }

  private int getCapacityBytes() {
    return Math.multiplyExact(slabs.size(), SLAB_BYTES);
  }

  /** Returns the slot of {@code hash}, or the empty one where it belongs. */
  private int findSlot(int hash) {
    int mask = slots.length - 1;
    int slot = computeFirstSlot(hash);
    while (slots[slot] != 0 && (int) (slots[slot] >>> Integer.SIZE) != hash) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private int computeFirstSlot(int hash) {
    return (hash * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(slots.length - 1);
  }

  private int claimSlot(int hash) {
    if (2 * usedSlotCount >= slots.length) {
      long[] oldSlots = slots;
      slots = new long[2 * oldSlots.length];
      for (long content : oldSlots) {
        if (content != 0) {
          slots[findSlot((int) (content >>> Integer.SIZE))] = content;
        }
      }
    }
    int slot = findSlot(hash);
    if (slots[slot] == 0) {
      usedSlotCount++;
      setSlot(slot, hash, NO_ROW);
    }
    return slot;
  }

  private void setSlot(int slot, int hash, int address) {
    slots[slot] = ((long) hash << Integer.SIZE) | (address + ADDRESS_BIAS);
  }

  private int getAddress(int slot) {
    return slots[slot] == 0 ? NO_ROW : (int) slots[slot] - ADDRESS_BIAS;
  }

  /** Returns the address of the selected row, {@link #NO_ROW} or {@link #TOO_MANY_ROWS}. */
  int findRow(RowQuery query) {
    queryWriter.clear();
    query.key().encode(queryWriter);
    queryKey.wrapBytes(queryWriter.getBuffer(), 0);
    int address = getAddress(findSlot(computeHash(queryKey, query.key().getHashPosition())));
    for (int searchedCount = 0; address != NO_ROW; searchedCount++) {
      if (searchedCount == MAX_SEARCHED_ROW_COUNT) {
        return TOO_MANY_ROWS;
      }
      if (getVersion(address) <= query.maxVersion()
          && compareKey(address, queryWriter.getBuffer(), 0, queryWriter.getSize()) == 0) {
        return address;
      }
      address = getInt(address, LINK_OFFSET);
    }
    return NO_ROW;
  }

  boolean hasRows() {
    return rowCount > 0;
  }

  /** Returns false only if no row has the partition key of {@code key}. */
  boolean mayContainPartition(Key key) {
    return slots[findSlot(key.getHashPosition())] != 0;
  }

  /** Returns false only if no row of {@code namespace} is at or below {@code maxVersion}. */
  boolean mayContainNamespace(String namespace, long maxVersion) {
    return mayContainVersion(maxVersion) && namespaces.containsKey(namespace);
  }

  boolean mayContainVersion(long maxVersion) {
    return hasRows() && minVersion <= maxVersion;
  }

  /**
   * Passes each key's rows to {@code visitor}, grouped by namespace and then nearly in the engine's
   * order, so that each insert continues from the previous one. Runs on the writer thread.
   */
  void visitKeys(KeyVisitor visitor) {
    Arrays.sort(sortEntries, 0, rowCount);
    int[] addresses = new int[rowCount];
    ArrayPrefetcher prefetcher = new ArrayPrefetcher();
    int prefetchedCount = 0;
    for (int start = 0, end = 0; start < rowCount; start = end) {
      long hashBits = sortEntries[start] >>> ADDRESS_BITS;
      while (end < rowCount && sortEntries[end] >>> ADDRESS_BITS == hashBits) {
        end++;
      }
      if (end > prefetchedCount) {
        prefetchedCount = prefetchRows(prefetcher, Math.max(start, prefetchedCount));
      }
      for (int index = start; index < end; index++) {
        addresses[index] = getSortedAddress(start + end - 1 - index);
      }
      if (hasOneKey(addresses, start, end)) {
        visitor.visitKey(addresses, start, end);
      } else {
        visitMixedKeys(Arrays.copyOfRange(addresses, start, end), visitor);
      }
    }
  }

  private void visitMixedKeys(int[] addresses, KeyVisitor visitor) {
    // The sort is stable, so the versions of a key keep their order.
    int[] sorted =
        Arrays.stream(addresses)
            .boxed()
            .sorted(this::compareKeys)
            .mapToInt(Integer::intValue)
            .toArray();
    for (int start = 0, end = 0; start < sorted.length; start = end) {
      while (end < sorted.length && compareKeys(sorted[start], sorted[end]) == 0) {
        end++;
      }
      visitor.visitKey(sorted, start, end);
    }
  }

  private boolean hasOneKey(int[] addresses, int start, int end) {
    for (int index = start + 1; index < end; index++) {
      if (compareKeys(addresses[start], addresses[index]) != 0) {
        return false;
      }
    }
    return true;
  }

  /**
   * Loads the first cache lines of some rows from {@code sortEntries[startIndex]} on, so that their
   * cache misses overlap. Returns the index after the last of them.
   */
  private int prefetchRows(ArrayPrefetcher prefetcher, int startIndex) {
    int endIndex = Math.min(rowCount, startIndex + PREFETCH_ROW_COUNT);
    for (int index = startIndex; index < endIndex; index++) {
      int address = getSortedAddress(index);
      int offset = getOffset(address);
      prefetcher.loadBytes(
          getArray(address),
          offset,
          offset + Math.min(PREFETCH_BYTES, countRemainingBytes(address)));
    }
    return endIndex;
  }

  private int compareKeys(int firstAddress, int secondAddress) {
    return compareKey(
        firstAddress,
        getArray(secondAddress),
        getOffset(secondAddress) + HEADER_BYTES,
        getInt(secondAddress, KEY_LENGTH_OFFSET));
  }

  private int compareKey(int address, byte[] other, int otherOffset, int otherLength) {
    int offset = getOffset(address) + HEADER_BYTES;
    return Arrays.compareUnsigned(
        getArray(address),
        offset,
        offset + getInt(address, KEY_LENGTH_OFFSET),
        other,
        otherOffset,
        otherOffset + otherLength);
  }

  /** Moves {@code key} to the key of the row. */
  void wrapKey(int address, EncodedKey key) {
    key.wrapBytes(getArray(address), getOffset(address) + HEADER_BYTES);
  }

  long getVersion(int address) {
    return (long) LONG_VIEW.get(getArray(address), getOffset(address) + VERSION_OFFSET);
  }

  long getPreviousVersion(int address) {
    return (long) LONG_VIEW.get(getArray(address), getOffset(address) + PREVIOUS_VERSION_OFFSET);
  }

  /** Returns {@link StoredRow#ABSENT} for a tombstone. */
  int getValueLength(int address) {
    return getInt(address, VALUE_LENGTH_OFFSET);
  }

  /** Returns a copy of the value, or null for a tombstone. */
  byte @Nullable [] getValue(int address) {
    if (getValueLength(address) == StoredRow.ABSENT) {
      return null;
    }
    byte[] value = new byte[getValueLength(address)];
    copyValue(address, value);
    return value;
  }

  /** Copies the value, if any, to the start of {@code target}. */
  void copyValue(int address, byte[] target) {
    int valueLength = getValueLength(address);
    int valueAddress = address + HEADER_BYTES + getInt(address, KEY_LENGTH_OFFSET);
    for (int copiedBytes = 0; copiedBytes < valueLength; ) {
      int partAddress = valueAddress + copiedBytes;
      int length = Math.min(valueLength - copiedBytes, countRemainingBytes(partAddress));
      System.arraycopy(getArray(partAddress), getOffset(partAddress), target, copiedBytes, length);
      copiedBytes += length;
    }
  }

  /** Empties this buffer, which no other thread may use any more. It keeps a well-used index. */
  void clearRows() {
    slabs.forEach(pool::releaseSlab);
    slabs.clear();
    if (usedSlotCount < slots.length / 16) {
      slots = new long[MIN_SLOT_COUNT];
    } else {
      Arrays.fill(slots, 0);
    }
    if (rowCount < sortEntries.length / 8) {
      sortEntries = new long[MIN_SLOT_COUNT];
    }
    namespaces.clear();
    recentNamespaces.clear();
    minVersion = Long.MAX_VALUE;
    endAddress = 0;
    usedSlotCount = 0;
    rowCount = 0;
  }

  private int getInt(int address, int fieldOffset) {
    return (int) INT_VIEW.get(getArray(address), getOffset(address) + fieldOffset);
  }

  private byte[] getArray(int address) {
    return slabs.get(address >>> SLAB_BITS).array();
  }

  private int getOffset(int address) {
    return slabs.get(address >>> SLAB_BITS).startOffset() + (address & (SLAB_BYTES - 1));
  }

  private static int countRemainingBytes(int address) {
    return SLAB_BYTES - (address & (SLAB_BYTES - 1));
  }
}
