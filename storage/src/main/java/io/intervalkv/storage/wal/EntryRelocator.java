package io.intervalkv.storage.wal;

import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Copies the unflushed entries of a stalled group, such as one without a majority, to the end of
 * the log. They would otherwise keep all later segments on disk. The copy is written in bounded
 * steps, and one record then replaces the originals with it. Confined to the loop.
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
  private boolean isRunning;

  EntryRelocator(
      LogSettings settings,
      LogState state,
      SegmentChain segments,
      GroupCommitter committer,
      BlockingExecutor backgroundExecutor) {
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
      if (group.getRequiredAddress() == requiredAddress
          && group.getAddress(group.getLastIndex())
              < segments.getDurableAddress() - settings.segmentBytes()) {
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
    private final LogPosition lastPosition;
    private final GroupLog copy = new GroupLog();

    Relocation(int groupId, GroupLog group) {
      this.groupId = groupId;
      this.group = group;
      requiredAddress = group.getRequiredAddress();
      lastPosition = group.getLastPosition();
      long baseIndex = group.getFirstUnflushedIndex() - 1;
      copy.resetTo(new LogPosition(baseIndex, group.getTerm(baseIndex)));
    }

    void readNextEntries() {
      if (hasGroupChanged()) {
        isRunning = false;
        return;
      }
      EntryRead read =
          new EntryRead(
              segments,
              groupId,
              group,
              copy.getLastIndex() + 1,
              lastPosition.index(),
              getStepBytes());
      backgroundExecutor.submit(
          read::loadEntries, entries -> copyEntries(read.finishRead(entries)));
    }

    /** Returns the next entries as far as the replica has them in memory, for a damaged one. */
    private List<LogEntry> listCachedEntries() {
      List<LogEntry> entries = new ArrayList<>();
      long sizeBytes = 0;
      for (long index = copy.getLastIndex() + 1;
          sizeBytes < getStepBytes() && index <= lastPosition.index() && group.containsEntry(index);
          index++) {
        LogEntry entry = group.entryCache.apply(index);
        if (entry == null || entry.term() != group.getTerm(index)) {
          break;
        }
        entries.add(entry);
        sizeBytes += group.getRecordSize(index);
      }
      return entries;
    }

    private void copyEntries(List<LogEntry> storedEntries) {
      List<LogEntry> entries = storedEntries.isEmpty() ? listCachedEntries() : storedEntries;
      if (entries.isEmpty() || hasGroupChanged()) {
        isRunning = false;
        return;
      }
      BinaryWriter writer = committer.startGroupRecord(groupId);
      for (LogEntry entry : entries) {
        long address = committer.getNextRecordAddress();
        int start = writer.getSize();
        LogRecords.writeCopiedEntry(writer, groupId, entry, copy.getTerm(entry.index() - 1));
        copy.addEntry(entry.index(), entry.term(), address, writer.getSize() - start);
      }
      if (copy.getLastIndex() < lastPosition.index()) {
        committer.runAfterDurable(this::readNextEntries);
        return;
      }
      LogRecords.writeAdoption(writer, groupId, group);
      group.adoptEntries(copy);
      committer.runAfterDurable(
          () -> {
            isRunning = false;
            startIfRequired();
          });
    }

    /** While it has not, its originals keep the segments of the copy on disk. */
    private boolean hasGroupChanged() {
      return !group.equals(state.groups.get(groupId))
          || group.getRequiredAddress() != requiredAddress
          || !group.getLastPosition().equals(lastPosition);
    }
  }
}
