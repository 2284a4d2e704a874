package io.intervalkv.storage.wal;

import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.storage.file.CorruptStorageException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of a log's entry index. Only the disk limits how many entries a log retains
 * during a repair, so the index of older entries moves into records of the log itself, from which
 * reads load it. Such a record follows its entries, and so is never released before them. Confined
 * to the loop. See journal/bugs/log-index-exhausted-heap.md.
 */
final class IndexPager {
  private static final int MAX_PAGE_ENTRY_COUNT = 4096;
  private static final int MIN_RESIDENT_ENTRY_COUNT = 2;

  private record PageLocation(GroupLog.PageReference reference, Segment segment) {}

  private record PageResult(
      Map<GroupLog.PageReference, IndexPage> pages, @Nullable CorruptStorageException error) {}

  private final long maxResidentCount;
  private final LogState state;
  private final SegmentChain segments;
  private final GroupCommitter committer;
  private final BlockingExecutor backgroundExecutor;

  IndexPager(
      LogSettings settings,
      LogState state,
      SegmentChain segments,
      GroupCommitter committer,
      BlockingExecutor backgroundExecutor) {
    maxResidentCount = settings.maxIndexBytes() / GroupLog.ENTRY_BYTES;
    this.state = state;
    this.segments = segments;
    this.committer = committer;
    this.backgroundExecutor = backgroundExecutor;
  }

  /** Writes one page if {@code group} has used up its share. Call it before each added entry. */
  void evictPageIfFull(int groupId, GroupLog group) {
    // A power of two, like the capacity of the group's ring buffers.
    long maxCount =
        Math.max(
            MIN_RESIDENT_ENTRY_COUNT, Long.highestOneBit(maxResidentCount / state.groups.size()));
    long firstIndex = group.getFirstResidentIndex();
    if (group.getLastIndex() - firstIndex + 1 < maxCount
        || committer.getFormatVersion() < FormatRange.VERSION_7
        || group.getAddress(firstIndex) >= segments.getEndAddress()) {
      return;
    }
    // A page ends with its segment, so that the release of a segment drops whole pages.
    long endAddress = segments.findSegment(group.getAddress(firstIndex)).getEndAddress();
    long lastIndex =
        Math.min(
            group.findLastIndexBelow(endAddress),
            firstIndex + Math.min(MAX_PAGE_ENTRY_COUNT, maxCount / 2) - 1);
    IndexPage page = group.copyPage(firstIndex, lastIndex);
    BinaryWriter writer = committer.startGroupRecord(groupId);
    long recordAddress = committer.getNextRecordAddress();
    int start = writer.getSize();
    LogRecords.writeIndexPage(writer, groupId, page.encodeToBytes(recordAddress));
    group.evictPage(page, recordAddress, writer.getSize() - start);
  }

  /**
   * Loads the page of the evicted entry at {@code index} and the following ones that a read of
   * {@code maxBytes} needs, and later runs one of the callbacks.
   *
   * @param retryCallback must check {@code group} again, which may have changed meanwhile
   * @param damageCallback runs if the first page is damaged, so that its entries cannot be read
   */
  void loadPages(
      int groupId,
      GroupLog group,
      long index,
      int maxBytes,
      Runnable retryCallback,
      Runnable damageCallback) {
    List<PageLocation> locations = listDurablePages(group, index, maxBytes);
    if (locations.isEmpty()) {
      committer.runAfterDurable(retryCallback);
      return;
    }
    // Segments are released in order, so the first one protects the others.
    Segment segment = locations.getFirst().segment();
    segment.readerCount++;
    backgroundExecutor.submit(
        () -> readPages(groupId, locations),
        result -> {
          segment.readerCount--;
          segments.startMaintenance();
          if (!result.pages().isEmpty()) {
            group.cachePages(result.pages());
            retryCallback.run();
          } else if (result.error() != null) {
            segments.markDamaged(segment, result.error());
            if (index >= group.getFirstUnflushedIndex() && index <= group.lastUnloadedIndex) {
              // The node restarts, and recovery then indexes the entries themselves.
              throw result.error();
            }
            damageCallback.run();
          }
        });
  }

  /** Is like {@link #loadPages} for one page, but blocks, and throws if the page is damaged. */
  void loadPageBlocking(int groupId, GroupLog group, long index) {
    GroupLog.PageReference reference = group.findPage(index);
    Segment segment = segments.findSegment(reference.recordAddress());
    group.cachePages(Map.of(reference, readPage(groupId, segment, reference)));
  }

  /** The result is empty if the page of {@code firstIndex} is not durable yet. */
  private List<PageLocation> listDurablePages(GroupLog group, long firstIndex, int maxBytes) {
    List<PageLocation> locations = new ArrayList<>();
    long endIndex = Math.min(group.getFirstResidentIndex(), firstIndex + MAX_PAGE_ENTRY_COUNT);
    long sizeBytes = 0;
    for (long index = firstIndex;
        index < endIndex && sizeBytes <= maxBytes;
        index = group.getPageEndIndex(index)) {
      GroupLog.PageReference reference = group.findPage(index);
      if (reference.unstoredPage() != null
          || reference.recordAddress() >= segments.getDurableAddress()) {
        break;
      }
      locations.add(new PageLocation(reference, segments.findSegment(reference.recordAddress())));
      sizeBytes += reference.uncompressedBytes();
    }
    return locations;
  }

  /** Reads the pages up to the first damaged one. Blocking; may run on any thread. */
  private static PageResult readPages(int groupId, List<PageLocation> locations) {
    Map<GroupLog.PageReference, IndexPage> pages = new HashMap<>();
    try {
      for (PageLocation location : locations) {
        pages.put(
            location.reference(), readPage(groupId, location.segment(), location.reference()));
      }
      return new PageResult(pages, null);
    } catch (CorruptStorageException exception) {
      return new PageResult(pages, exception);
    }
  }

  private static IndexPage readPage(
      int groupId, Segment segment, GroupLog.PageReference reference) {
    byte[] record = new byte[reference.recordSize()];
    segment.file.readBytes(
        segment.getFileOffset(reference.recordAddress()), record, 0, record.length);
    try {
      IndexPage page = LogRecords.readIndexPage(record, groupId, reference.recordAddress());
      if (page.addresses[0] != reference.firstAddress()) {
        throw new MalformedDataException(
            "index page of group %d starts at address=%d instead of %d"
                .formatted(groupId, page.addresses[0], reference.firstAddress()));
      }
      return page;
    } catch (MalformedDataException exception) {
      throw new CorruptStorageException(segment.path, exception);
    }
  }
}
