package io.intervalkv.storage.wal;

import io.intervalkv.raft.HardState;
import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.LogPosition;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The in-memory state of one group: its hard state, and the address and sizes of each stored entry
 * (16 bytes per entry). An address is an offset in the concatenated batches of all segments.
 */
final class GroupLog {
  private static final int INITIAL_CAPACITY = 16;

  HardState hardState = HardState.INITIAL;

  /** The state machine is durable through this index. */
  long flushedIndex;

  /** The base index after the latest recovery that may have skipped entries, or 0. */
  long gapIndex;

  /** During recovery: whether a record after the latest damage has shown the last position. */
  boolean isEndKnown;

  /** During recovery: the entries that an {@link EntryRelocator} has copied so far. */
  @Nullable GroupLog copy;

  /** The replica has no copy in memory of the entries that it recovered through this index. */
  long lastUnloadedIndex;

  /** See {@link io.intervalkv.raft.RaftLogStore#setEntryCache}. */
  LongFunction<@Nullable LogEntry> entryCache = _ -> null;

  /** The first index of each run of equal terms, from {@link #baseIndex} on. */
  private final TreeMap<Long, Long> termsByFirstIndex = new TreeMap<>();

  // Ring buffers whose capacity is a power of two.
  private long[] addresses = new long[INITIAL_CAPACITY];
  private int[] recordSizes = new int[INITIAL_CAPACITY];
  private int[] uncompressedSizes = new int[INITIAL_CAPACITY];
  private long baseIndex;
  private long lastIndex;
  private long lastTerm;

  GroupLog() {
    termsByFirstIndex.put(0L, 0L);
  }

  /** Returns the index that precedes the first stored entry. */
  long getBaseIndex() {
    return baseIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  LogPosition getLastPosition() {
    return new LogPosition(lastIndex, lastTerm);
  }

  boolean containsEntry(long index) {
    return index > baseIndex && index <= lastIndex;
  }

  boolean canAppendAt(long index) {
    return index > baseIndex && index <= lastIndex + 1;
  }

  boolean canAppendAt(long index, long previousTerm) {
    return canAppendAt(index) && getTerm(index - 1) == previousTerm;
  }

  /** Returns the term at {@code index}, which is the base index or that of a stored entry. */
  long getTerm(long index) {
    return index == lastIndex
        ? lastTerm
        : Objects.requireNonNull(termsByFirstIndex.floorEntry(index)).getValue();
  }

  long getAddress(long index) {
    return addresses[getSlot(index, addresses.length)];
  }

  int getRecordSize(long index) {
    return recordSizes[getSlot(index, recordSizes.length)];
  }

  /** Returns about the memory that the entry takes once it is read. */
  int getUncompressedSize(long index) {
    return uncompressedSizes[getSlot(index, uncompressedSizes.length)];
  }

  /** Returns the address of the first entry that is not flushed, or {@link Long#MAX_VALUE}. */
  long getRequiredAddress() {
    long index = getFirstUnflushedIndex();
    return index <= lastIndex ? getAddress(index) : Long.MAX_VALUE;
  }

  long getFirstUnflushedIndex() {
    return Math.max(flushedIndex, baseIndex) + 1;
  }

  /** Returns the size without compression, which is also that of a copy. */
  long countUnflushedBytes() {
    long sizeBytes = 0;
    for (long index = getFirstUnflushedIndex(); index <= lastIndex; index++) {
      sizeBytes += getUncompressedSize(index);
    }
    return sizeBytes;
  }

  /** Takes over the entries of {@code source}, which has the same last position. */
  void adoptEntries(GroupLog source) {
    baseIndex = source.baseIndex;
    addresses = source.addresses;
    recordSizes = source.recordSizes;
    uncompressedSizes = source.uncompressedSizes;
    termsByFirstIndex.clear();
    termsByFirstIndex.putAll(source.termsByFirstIndex);
  }

  /** Adds an entry and discards those at or after its index. Requires {@link #canAppendAt}. */
  void addEntry(long index, long term, long address, int recordSize, int payloadSize) {
    if (index <= lastIndex) {
      lastTerm = getTerm(index - 1);
      lastIndex = index - 1;
      lastUnloadedIndex = Math.min(lastUnloadedIndex, lastIndex);
      termsByFirstIndex.tailMap(index, true).clear();
    }
    if (index - baseIndex > addresses.length) {
      doubleCapacity();
    }
    if (term != lastTerm) {
      termsByFirstIndex.put(index, term);
    }
    int slot = getSlot(index, addresses.length);
    addresses[slot] = address;
    recordSizes[slot] = recordSize;
    uncompressedSizes[slot] = Math.max(recordSize, payloadSize);
    lastIndex = index;
    lastTerm = term;
  }

  void resetTo(LogPosition position) {
    // A new history may write other entries at indexes that were flushed.
    flushedIndex = Math.min(flushedIndex, position.index());
    baseIndex = position.index();
    lastIndex = position.index();
    lastTerm = position.term();
    termsByFirstIndex.clear();
    termsByFirstIndex.put(baseIndex, lastTerm);
  }

  void dropEntriesBelow(long address) {
    long droppedIndex = baseIndex;
    long retainedIndex = lastIndex + 1;
    while (retainedIndex - droppedIndex > 1) {
      long middleIndex = (droppedIndex + retainedIndex) >>> 1;
      if (getAddress(middleIndex) < address) {
        droppedIndex = middleIndex;
      } else {
        retainedIndex = middleIndex;
      }
    }
    baseIndex = droppedIndex;
    termsByFirstIndex.put(baseIndex, getTerm(baseIndex));
    termsByFirstIndex.headMap(baseIndex, false).clear();
  }

  private void doubleCapacity() {
    long[] newAddresses = new long[2 * addresses.length];
    int[] newRecordSizes = new int[newAddresses.length];
    int[] newUncompressedSizes = new int[newAddresses.length];
    for (long index = baseIndex + 1; index <= lastIndex; index++) {
      int slot = getSlot(index, newAddresses.length);
      newAddresses[slot] = getAddress(index);
      newRecordSizes[slot] = getRecordSize(index);
      newUncompressedSizes[slot] = getUncompressedSize(index);
    }
    addresses = newAddresses;
    recordSizes = newRecordSizes;
    uncompressedSizes = newUncompressedSizes;
  }

  private static int getSlot(long index, int capacity) {
    return (int) index & (capacity - 1);
  }
}
