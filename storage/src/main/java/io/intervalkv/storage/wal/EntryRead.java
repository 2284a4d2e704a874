package io.intervalkv.storage.wal;

import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.raft.LogEntry;
import io.intervalkv.storage.file.CorruptStorageException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One read of consecutive durable entries. It keeps their segments from being recycled. */
final class EntryRead {
  /**
   * Records with at most this much between them share a system call, which costs more than copying
   * these bytes. Longer gaps hold the entries of other groups, and are skipped.
   */
  private static final int MAX_GAP_BYTES = 1 << 10;

  private final SegmentChain chain;
  private final int groupId;
  private final GroupLog group;
  private final long firstIndex;
  private final Segment[] segments;
  private final long[] addresses;
  private final int[] recordSizes;

  /** For each entry, the file offset at which its run of almost adjacent records ends. */
  private final long[] runEndOffsets;

  /** Why {@link #loadEntries} has ended early. */
  private @Nullable CorruptStorageException error;

  /** Selects the entries. The one at {@code firstIndex} must be stored and durable. */
  EntryRead(
      SegmentChain chain,
      int groupId,
      GroupLog group,
      long firstIndex,
      long lastIndex,
      int maxBytes) {
    this.chain = chain;
    this.groupId = groupId;
    this.group = group;
    this.firstIndex = firstIndex;
    int entryCount = 1;
    long totalBytes = group.getUncompressedSize(firstIndex);
    for (long index = firstIndex + 1; index <= Math.min(lastIndex, group.getLastIndex()); index++) {
      totalBytes += group.getUncompressedSize(index);
      if (totalBytes > maxBytes || group.getAddress(index) >= chain.getDurableAddress()) {
        break;
      }
      entryCount++;
    }
    segments = new Segment[entryCount];
    addresses = new long[entryCount];
    recordSizes = new int[entryCount];
    runEndOffsets = new long[entryCount];
    Segment segment = null;
    long endAddress = 0;
    for (int offset = entryCount - 1; offset >= 0; offset--) {
      addresses[offset] = group.getAddress(firstIndex + offset);
      recordSizes[offset] = group.getRecordSize(firstIndex + offset);
      long recordEndAddress = addresses[offset] + recordSizes[offset];
      if (segment == null || addresses[offset] < segment.startAddress) {
        segment = chain.findSegment(addresses[offset]);
        endAddress = recordEndAddress;
      } else if (addresses[offset + 1] - recordEndAddress > MAX_GAP_BYTES) {
        endAddress = recordEndAddress;
      }
      segments[offset] = segment;
      runEndOffsets[offset] = segment.getFileOffset(endAddress);
    }
    // Segments are released in order, so the first one protects the others.
    segments[0].readerCount++;
  }

  /** Reads the entries up to the first damaged one. Blocking; may run on any thread. */
  List<LogEntry> loadEntries() {
    List<LogEntry> entries = new ArrayList<>(addresses.length);
    SegmentReader reader = null;
    for (int offset = 0; offset < addresses.length; offset++) {
      Segment segment = segments[offset];
      if (reader == null
          || segment.number != segments[offset - 1].number
          || runEndOffsets[offset] != reader.getEndOffset()) {
        reader = new SegmentReader(segment.file, runEndOffsets[offset]);
      }
      try {
        long fileOffset = segment.getFileOffset(addresses[offset]);
        entries.add(
            LogRecords.readEntry(
                segment.file,
                reader,
                fileOffset,
                recordSizes[offset],
                groupId,
                firstIndex + offset));
      } catch (MalformedDataException exception) {
        error = new CorruptStorageException(segment.path, exception);
        break;
      }
    }
    return entries;
  }

  /** Is like {@link #loadEntries} and {@link #finishRead}, but throws at a damaged entry. */
  List<LogEntry> readAllEntries() {
    List<LogEntry> entries = loadEntries();
    if (error != null) {
      throw error;
    }
    return finishRead(entries);
  }

  /** Ends the read, and returns those of {@code entries} that were not discarded meanwhile. */
  List<LogEntry> finishRead(List<LogEntry> entries) {
    segments[0].readerCount--;
    if (error != null) {
      chain.markDamaged(segments[entries.size()], error);
      long damagedIndex = firstIndex + entries.size();
      if (damagedIndex >= group.getFirstUnflushedIndex()
          && damagedIndex <= Math.min(group.lastUnloadedIndex, group.getLastIndex())) {
        // The node restarts, and recovery then reports the loss.
        throw error;
      }
    }
    int validCount = 0;
    while (validCount < entries.size()
        && group.containsEntry(firstIndex + validCount)
        && group.getTerm(firstIndex + validCount) == entries.get(validCount).term()) {
      validCount++;
    }
    return validCount == entries.size() ? entries : List.copyOf(entries.subList(0, validCount));
  }
}
