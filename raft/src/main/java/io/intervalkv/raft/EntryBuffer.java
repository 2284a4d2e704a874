package io.intervalkv.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A ring buffer of the consecutive entries after a base position, with their cumulative sizes. */
final class EntryBuffer {
  /** Charged per entry, so that bounds on bytes also bound the count of empty entries. */
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  private static final int INITIAL_CAPACITY = 64;

  private @Nullable LogEntry[] entries = new LogEntry[INITIAL_CAPACITY];
  private long[] endOffsets = new long[INITIAL_CAPACITY];
  private long baseIndex;
  private long baseTerm;
  private long baseOffset;
  private long lastIndex;

  EntryBuffer(LogPosition base) {
    resetTo(base);
  }

  static int getSizeBytes(LogEntry entry) {
    return ENTRY_OVERHEAD_BYTES + entry.payload().length;
  }

  long getBaseIndex() {
    return baseIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  long getLastTerm() {
    return getTerm(lastIndex);
  }

  /** Returns the term at {@code index}, which is the base or a buffered entry. */
  long getTerm(long index) {
    return index == baseIndex ? baseTerm : getEntry(index).term();
  }

  boolean containsPosition(long index, long term) {
    return index >= baseIndex && index <= lastIndex && getTerm(index) == term;
  }

  LogEntry getEntry(long index) {
    if (index <= baseIndex || index > lastIndex) {
      throw new RaftInvariantError(
          "index=%d is outside (%d, %d]".formatted(index, baseIndex, lastIndex));
    }
    return Objects.requireNonNull(entries[getSlot(index)]);
  }

  /** Returns the size of the entries after {@code afterIndex} up to {@code throughIndex}. */
  long countBytes(long afterIndex, long throughIndex) {
    return getEndOffset(throughIndex) - getEndOffset(afterIndex);
  }

  /** Returns a sum of sizes that grows with each added entry. */
  long getAddedBytes() {
    return getEndOffset(lastIndex);
  }

  /** Returns the entries from {@code firstIndex} that fit into {@code maxBytes}, at least one. */
  List<LogEntry> copyEntries(long firstIndex, int maxBytes) {
    long endIndex = firstIndex;
    while (endIndex < lastIndex && countBytes(firstIndex - 1, endIndex + 1) <= maxBytes) {
      endIndex++;
    }
    List<LogEntry> batch = new ArrayList<>((int) (endIndex - firstIndex + 1));
    for (long index = firstIndex; index <= endIndex; index++) {
      batch.add(getEntry(index));
    }
    return batch;
  }

  /**
   * Returns the last index up to {@code maxIndex} whose term is at most {@code maxTerm}. A result
   * below the base is only an upper bound, because terms are unknown there.
   */
  long findLastIndex(long maxIndex, long maxTerm) {
    long index = Math.min(maxIndex, lastIndex);
    while (index >= baseIndex && getTerm(index) > maxTerm) {
      index--;
    }
    return index;
  }

  void addEntry(LogEntry entry) {
    if (entry.index() != lastIndex + 1 || entry.term() < getLastTerm()) {
      throw new RaftInvariantError(
          "%s cannot follow lastIndex=%d, lastTerm=%d"
              .formatted(entry.getPosition(), lastIndex, getLastTerm()));
    }
    if (lastIndex - baseIndex == entries.length) {
      doubleCapacity();
    }
    int slot = getSlot(entry.index());
    endOffsets[slot] = getEndOffset(lastIndex) + getSizeBytes(entry);
    entries[slot] = entry;
    lastIndex++;
  }

  void removeEntriesAfter(long index) {
    for (; lastIndex > index; lastIndex--) {
      entries[getSlot(lastIndex)] = null;
    }
  }

  /** Evicts the oldest entries until those up to {@code throughIndex} fit {@code retainedBytes}. */
  void evictEntries(long throughIndex, int retainedBytes) {
    while (baseIndex < throughIndex && countBytes(baseIndex, throughIndex) > retainedBytes) {
      int slot = getSlot(baseIndex + 1);
      baseTerm = getTerm(baseIndex + 1);
      baseOffset = endOffsets[slot];
      entries[slot] = null;
      baseIndex++;
    }
  }

  void resetTo(LogPosition base) {
    Arrays.fill(entries, null);
    baseIndex = base.index();
    baseTerm = base.term();
    lastIndex = baseIndex;
  }

  private long getEndOffset(long index) {
    return index <= baseIndex ? baseOffset : endOffsets[getSlot(index)];
  }

  private int getSlot(long index) {
    return (int) index & (entries.length - 1);
  }

  private void doubleCapacity() {
    @Nullable LogEntry[] newEntries = new LogEntry[2 * entries.length];
    long[] newEndOffsets = new long[newEntries.length];
    for (long index = baseIndex + 1; index <= lastIndex; index++) {
      int newSlot = (int) index & (newEntries.length - 1);
      newEntries[newSlot] = entries[getSlot(index)];
      newEndOffsets[newSlot] = endOffsets[getSlot(index)];
    }
    entries = newEntries;
    endOffsets = newEndOffsets;
  }
}
