package io.intervalkv.storage.wal;

import io.intervalkv.raft.HardState;
import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.LogPosition;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The in-memory state of one group: its hard state, and the address and sizes of its stored
 * entries. An address is an offset in the concatenated batches of all segments. The latest entries
 * are <em>resident</em>. For the others it keeps only a reference to their {@link IndexPager page}.
 */
final class GroupLog {
  /** The memory of a resident entry. */
  static final int ENTRY_BYTES = Long.BYTES + 2 * Integer.BYTES;

  private static final int REFERENCE_BYTES = 104;
  private static final int INITIAL_CAPACITY = 16;

  /**
   * A page, all of whose entries are in the segment of {@code firstAddress}.
   *
   * @param unstoredPage is set instead of a record if recovery has not found the page's record. Its
   *     entries may then be in several segments
   */
  record PageReference(
      long firstAddress,
      long uncompressedBytes,
      long recordAddress,
      int recordSize,
      @Nullable IndexPage unstoredPage) {}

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

  /** Each page ends before the next one, or before {@link #firstResidentIndex}. */
  private TreeMap<Long, PageReference> pagesByFirstIndex = new TreeMap<>();

  private long firstResidentIndex = 1;

  /** The pages that were loaded last. */
  private Map<PageReference, IndexPage> cachedPages = Map.of();

  // Ring buffers of the resident entries, whose capacity is a power of two.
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

  long getFirstResidentIndex() {
    return firstResidentIndex;
  }

  /** Returns whether the address and sizes of the stored entry at {@code index} are in memory. */
  boolean isEntryLocated(long index) {
    return index >= firstResidentIndex || findLoadedPage(index) != null;
  }

  /** Returns an index through which all entries from the located {@code index} on are located. */
  long getLastLocatedIndex(long index) {
    long endIndex = index;
    while (endIndex < firstResidentIndex && isEntryLocated(endIndex)) {
      endIndex = getPageEndIndex(endIndex);
    }
    return endIndex >= firstResidentIndex ? lastIndex : endIndex - 1;
  }

  /** Requires {@link #isEntryLocated}, as do the sizes. */
  long getAddress(long index) {
    if (index >= firstResidentIndex) {
      return addresses[getSlot(index, addresses.length)];
    }
    IndexPage page = Objects.requireNonNull(findLoadedPage(index));
    return page.addresses[page.getOffset(index)];
  }

  int getRecordSize(long index) {
    if (index >= firstResidentIndex) {
      return recordSizes[getSlot(index, recordSizes.length)];
    }
    IndexPage page = Objects.requireNonNull(findLoadedPage(index));
    return page.recordSizes[page.getOffset(index)];
  }

  /** Returns about the memory that the entry takes once it is read. */
  int getUncompressedSize(long index) {
    if (index >= firstResidentIndex) {
      return uncompressedSizes[getSlot(index, uncompressedSizes.length)];
    }
    IndexPage page = Objects.requireNonNull(findLoadedPage(index));
    return page.uncompressedSizes[page.getOffset(index)];
  }

  /**
   * Returns an address in the segment of the first entry that is not flushed, at or before that
   * entry, or {@link Long#MAX_VALUE}.
   */
  long getRequiredAddress() {
    long index = getFirstUnflushedIndex();
    return index <= lastIndex ? getMinAddress(index) : Long.MAX_VALUE;
  }

  long getFirstUnflushedIndex() {
    return Math.max(flushedIndex, baseIndex) + 1;
  }

  /**
   * Returns the size without compression, which is also that of a copy. A page counts in full if it
   * has an unflushed entry.
   */
  long countUnflushedBytes() {
    long sizeBytes = 0;
    long firstIndex = getFirstUnflushedIndex();
    if (firstIndex < firstResidentIndex) {
      for (PageReference page :
          pagesByFirstIndex.tailMap(pagesByFirstIndex.floorKey(firstIndex)).values()) {
        sizeBytes += page.uncompressedBytes();
      }
    }
    for (long index = Math.max(firstIndex, firstResidentIndex); index <= lastIndex; index++) {
      sizeBytes += getUncompressedSize(index);
    }
    return sizeBytes;
  }

  /** Returns the approximate memory of the resident entries and the references to pages. */
  long countIndexBytes() {
    long sizeBytes = (long) addresses.length * ENTRY_BYTES;
    for (PageReference reference : pagesByFirstIndex.values()) {
      IndexPage page = reference.unstoredPage();
      sizeBytes +=
          REFERENCE_BYTES + (page == null ? 0 : (long) page.addresses.length * ENTRY_BYTES);
    }
    return sizeBytes;
  }

  /** Takes over the entries of {@code source}, which has the same last position. */
  void adoptEntries(GroupLog source) {
    baseIndex = source.baseIndex;
    pagesByFirstIndex = source.pagesByFirstIndex;
    firstResidentIndex = source.firstResidentIndex;
    cachedPages = Map.of();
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
      pagesByFirstIndex.tailMap(index, true).clear();
      firstResidentIndex = Math.min(firstResidentIndex, index);
      cachedPages = Map.of();
    }
    if (index - firstResidentIndex >= addresses.length) {
      resizeBuffers(2 * addresses.length);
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
    pagesByFirstIndex.clear();
    cachedPages = Map.of();
    setFirstResidentIndex(baseIndex + 1);
  }

  /** Drops the entries before the segment that starts at {@code address}. */
  void dropEntriesBelow(long address) {
    baseIndex = findLastIndexBelow(address);
    termsByFirstIndex.put(baseIndex, getTerm(baseIndex));
    termsByFirstIndex.headMap(baseIndex, false).clear();
    if (baseIndex + 1 >= firstResidentIndex) {
      pagesByFirstIndex.clear();
      cachedPages = Map.of();
      setFirstResidentIndex(baseIndex + 1);
    } else {
      pagesByFirstIndex.headMap(pagesByFirstIndex.floorKey(baseIndex + 1), false).clear();
    }
  }

  /**
   * Returns the index of the last entry before {@code address}, which is the start or the end of a
   * segment, or else the base index.
   */
  long findLastIndexBelow(long address) {
    long lowerIndex = baseIndex;
    long upperIndex = lastIndex + 1;
    while (upperIndex - lowerIndex > 1) {
      long middleIndex = (lowerIndex + upperIndex) >>> 1;
      if (getMinAddress(middleIndex) < address) {
        lowerIndex = middleIndex;
      } else {
        upperIndex = middleIndex;
      }
    }
    return lowerIndex;
  }

  /** Returns a page of the resident entries from {@code fromIndex} through {@code toIndex}. */
  IndexPage copyPage(long fromIndex, long toIndex) {
    IndexPage page = new IndexPage(fromIndex, Math.toIntExact(toIndex - fromIndex + 1));
    for (int offset = 0; offset < page.addresses.length; offset++) {
      page.addresses[offset] = getAddress(fromIndex + offset);
      page.recordSizes[offset] = getRecordSize(fromIndex + offset);
      page.uncompressedSizes[offset] = getUncompressedSize(fromIndex + offset);
    }
    return page;
  }

  /**
   * Replaces the resident entries of {@code page} with a reference to its record. Does nothing
   * unless the page describes exactly those, which recovery cannot assume: it may have skipped
   * damage, or kept the originals of a copy.
   */
  void evictPage(IndexPage page, long recordAddress, int recordSize) {
    long firstIndex = Math.max(page.firstIndex, firstResidentIndex);
    if (page.getLastIndex() < firstIndex || page.getLastIndex() > lastIndex) {
      return;
    }
    for (long index = firstIndex; index <= page.getLastIndex(); index++) {
      int offset = page.getOffset(index);
      if (page.addresses[offset] != getAddress(index)
          || page.recordSizes[offset] != getRecordSize(index)
          || page.uncompressedSizes[offset] != getUncompressedSize(index)) {
        return;
      }
    }
    if (firstIndex > firstResidentIndex) {
      IndexPage skipped = copyPage(firstResidentIndex, firstIndex - 1);
      pagesByFirstIndex.put(
          firstResidentIndex,
          new PageReference(skipped.addresses[0], skipped.countUncompressedBytes(), 0, 0, skipped));
    }
    pagesByFirstIndex.put(
        firstIndex,
        new PageReference(
            page.addresses[0], page.countUncompressedBytes(), recordAddress, recordSize, null));
    setFirstResidentIndex(page.getLastIndex() + 1);
  }

  /** Returns the page of the stored entry at {@code index}, which is not resident. */
  PageReference findPage(long index) {
    return Objects.requireNonNull(pagesByFirstIndex.floorEntry(index)).getValue();
  }

  /** Replaces the pages that were loaded earlier. A page that was dropped meanwhile is unused. */
  void cachePages(Map<PageReference, IndexPage> pages) {
    cachedPages = pages;
  }

  private @Nullable IndexPage findLoadedPage(long index) {
    PageReference reference = findPage(index);
    return reference.unstoredPage() != null ? reference.unstoredPage() : cachedPages.get(reference);
  }

  /** Returns the index after the page of the stored entry at {@code index}. */
  long getPageEndIndex(long index) {
    return Objects.requireNonNullElse(pagesByFirstIndex.higherKey(index), firstResidentIndex);
  }

  /** Returns an address in the segment of the stored entry at {@code index}, at or before it. */
  private long getMinAddress(long index) {
    if (index >= firstResidentIndex) {
      return getAddress(index);
    }
    PageReference page = findPage(index);
    return page.unstoredPage() == null ? page.firstAddress() : getAddress(index);
  }

  private void setFirstResidentIndex(long index) {
    firstResidentIndex = index;
    int residentCount = Math.toIntExact(lastIndex + 1 - index);
    int capacity = Math.max(INITIAL_CAPACITY, 4 * Integer.highestOneBit(residentCount));
    if (capacity < addresses.length) {
      resizeBuffers(capacity);
    }
  }

  private void resizeBuffers(int capacity) {
    long[] newAddresses = new long[capacity];
    int[] newRecordSizes = new int[capacity];
    int[] newUncompressedSizes = new int[capacity];
    for (long index = firstResidentIndex; index <= lastIndex; index++) {
      int slot = getSlot(index, capacity);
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
