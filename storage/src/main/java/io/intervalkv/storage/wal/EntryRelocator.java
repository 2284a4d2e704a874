package io.intervalkv.storage.wal;

import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.LogPosition;
import java.util.List;
import java.util.Map;

/**
 * Copies the unflushed entries of a stalled group, such as one without a majority, to the end of
 * the log. They would otherwise keep all later segments on disk. The copy is written in bounded
 * steps until it reaches the group's last entry, and one record then replaces the originals with
 * it. Confined to the loop.
 */
final class EntryRelocator {
  private static final int MAX_STEP_BYTES = 1 << 20;

  /**
   * Other records must outweigh the copies by this factor, so that copies cause no further ones.
   */
  private static final int MIN_SPAN_FACTOR = 2;

  private final LogSettings settings;
  private final LogState state;
  private final SegmentChain segments;
  private final GroupCommitter committer;
  private final BlockingExecutor backgroundExecutor;
  private final IndexPager pager;
  private boolean isRunning;

  EntryRelocator(
      LogSettings settings,
      LogState state,
      SegmentChain segments,
      GroupCommitter committer,
      BlockingExecutor backgroundExecutor,
      IndexPager pager) {
    this.pager = pager;
    this.settings = settings;
    this.state = state;
    this.segments = segments;
    this.committer = committer;
    this.backgroundExecutor = backgroundExecutor;
  }

  /** Relocates one group after the other, while the oldest required entry is of a stalled group. */
  void startIfRequired() {
    long requiredAddress = state.getRequiredAddress();
    long excessBytes =
        segments.getEndAddress()
            - Math.min(requiredAddress, segments.getEndAddress())
            - settings.retainedBytes()
            - settings.segmentBytes();
    if (isRunning || excessBytes <= 0 || excessBytes <= MIN_SPAN_FACTOR * countUnflushedBytes()) {
      return;
    }
    for (Map.Entry<Integer, GroupLog> entry : state.groups.entrySet()) {
      GroupLog group = entry.getValue();
      if (group.getRequiredAddress() == requiredAddress) {
        isRunning = true;
        new Relocation(entry.getKey(), group).readNextEntries();
      }
    }
  }

  private int getStepBytes() {
    return Math.min(MAX_STEP_BYTES, settings.segmentBytes());
  }

  private long countUnflushedBytes() {
    return state.groups.values().stream().mapToLong(GroupLog::countUnflushedBytes).sum();
  }

  private final class Relocation {
    private final int groupId;
    private final GroupLog group;
    private final long requiredAddress;
    private final long requiredIndex;
    private final GroupLog copy = new GroupLog();

    Relocation(int groupId, GroupLog group) {
      this.groupId = groupId;
      this.group = group;
      requiredAddress = group.getRequiredAddress();
      requiredIndex = group.getFirstUnflushedIndex();
      long baseIndex = requiredIndex - 1;
      copy.resetTo(new LogPosition(baseIndex, group.getTerm(baseIndex)));
    }

    void readNextEntries() {
      if (hasGroupChanged()) {
        isRunning = false;
        return;
      }
      long firstIndex = copy.getLastIndex() + 1;
      if (!group.isEntryLocated(firstIndex)) {
        pager.loadPages(
            groupId,
            group,
            firstIndex,
            getStepBytes(),
            this::readNextEntries,
            () -> copyEntries(List.of()));
        return;
      }
      if (group.getAddress(firstIndex) >= segments.getDurableAddress()) {
        committer.runAfterDurable(this::readNextEntries);
        return;
      }
      EntryRead read =
          new EntryRead(
              segments,
              groupId,
              group,
              firstIndex,
              group.getLastLocatedIndex(firstIndex),
              getStepBytes());
      backgroundExecutor.submit(
          read::loadEntries, entries -> copyEntries(read.finishRead(entries)));
    }

    /**
     * Also copies the following entries that the replica has in memory. They may be damaged on
     * disk, or too new for a read to ever reach the end of a growing group.
     */
    private void copyEntries(List<LogEntry> storedEntries) {
      if (hasGroupChanged()) {
        isRunning = false;
        return;
      }
      long previousIndex = copy.getLastIndex();
      storedEntries.forEach(this::copyEntry);
      long cachedBytes = 0;
      while (cachedBytes < getStepBytes() && copy.getLastIndex() < group.getLastIndex()) {
        long index = copy.getLastIndex() + 1;
        LogEntry entry = group.entryCache.apply(index);
        if (entry == null || entry.term() != group.getTerm(index)) {
          break;
        }
        copyEntry(entry);
        cachedBytes += copy.getUncompressedSize(index);
      }
      if (copy.getLastIndex() == previousIndex) {
        isRunning = false;
        return;
      }
      if (copy.getLastIndex() < group.getLastIndex()) {
        committer.runAfterDurable(this::readNextEntries);
        return;
      }
      BinaryWriter writer = committer.startGroupRecord(groupId);
      LogRecords.writeAdoption(writer, groupId, group);
      group.adoptEntries(copy);
      committer.runAfterDurable(
          () -> {
            isRunning = false;
            startIfRequired();
          });
    }

    private void copyEntry(LogEntry entry) {
      pager.evictPageIfFull(groupId, copy);
      BinaryWriter writer = committer.startGroupRecord(groupId);
      long address = committer.getNextRecordAddress();
      int start = writer.getSize();
      LogRecords.writeCopiedEntry(writer, groupId, entry, copy.getTerm(entry.index() - 1));
      copy.addEntry(
          entry.index(), entry.term(), address, writer.getSize() - start, entry.payload().length);
    }

    /**
     * Appends are no change. While it has not, its originals keep the segments of the copy on disk.
     */
    private boolean hasGroupChanged() {
      return !group.equals(state.groups.get(groupId))
          || group.getRequiredAddress() != requiredAddress
          || group.getFirstUnflushedIndex() != requiredIndex
          || !group.canAppendAt(copy.getLastIndex() + 1, copy.getLastPosition().term())
          || !group.containsEntry(copy.getLastIndex() + 1);
    }
  }
}
