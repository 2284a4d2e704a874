package io.intervalkv.storage.wal;

import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.storage.file.CorruptStorageException;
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

  private record PageResult(@Nullable IndexPage page, @Nullable CorruptStorageException error) {}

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
   * Loads the page of the evicted entry at {@code index}, and later runs one of the callbacks.
   *
   * @param retryCallback must check {@code group} again, which may have changed meanwhile
   * @param damageCallback runs if the page is damaged, so that its entries cannot be read
   */
  void loadPage(
      int groupId, GroupLog group, long index, Runnable retryCallback, Runnable damageCallback) {
    GroupLog.PageReference reference = group.findPage(index);
    if (reference.recordAddress() >= segments.getDurableAddress()) {
      committer.runAfterDurable(retryCallback);
      return;
    }
    Segment segment = segments.findSegment(reference.recordAddress());
    segment.readerCount++;
    backgroundExecutor.submit(
        () -> {
          try {
            return new PageResult(readPage(groupId, segment, reference), null);
          } catch (CorruptStorageException exception) {
            return new PageResult(null, exception);
          }
        },
        result -> {
          segment.readerCount--;
          segments.startMaintenance();
          if (result.page() != null) {
            group.cachePage(index, reference, result.page());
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

  /** Is like {@link #loadPage}, but blocks, and throws if the page is damaged. */
  void loadPageBlocking(int groupId, GroupLog group, long index) {
    GroupLog.PageReference reference = group.findPage(index);
    Segment segment = segments.findSegment(reference.recordAddress());
    group.cachePage(index, reference, readPage(groupId, segment, reference));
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
