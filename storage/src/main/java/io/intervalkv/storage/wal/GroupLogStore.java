package io.intervalkv.storage.wal;

import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.raft.HardState;
import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.raft.RaftLogStore;
import io.intervalkv.raft.ReplayLimiter;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** One group's view of a {@link WriteAheadLog}. */
final class GroupLogStore implements RaftLogStore {
  private final int groupId;
  private final GroupLog group;
  private final GroupCommitter committer;
  private final SegmentChain segments;
  private final BlockingExecutor backgroundExecutor;
  private final ReplayLimiter replayLimiter;
  private final PayloadCompressor compressor;
  private final IndexPager pager;
  private PayloadLayout layout = (_, _) -> {};
  private boolean isRemoved;

  GroupLogStore(
      int groupId,
      GroupLog group,
      GroupCommitter committer,
      SegmentChain segments,
      BlockingExecutor backgroundExecutor,
      ReplayLimiter replayLimiter,
      PayloadCompressor compressor,
      IndexPager pager) {
    this.pager = pager;
    this.compressor = compressor;
    this.replayLimiter = replayLimiter;
    this.groupId = groupId;
    this.group = group;
    this.committer = committer;
    this.segments = segments;
    this.backgroundExecutor = backgroundExecutor;
  }

  @Override
  public void appendEntry(LogEntry entry) {
    if (!group.canAppendAt(entry.index())) {
      throw new InvariantViolationError(
          "group %d cannot append index=%d: baseIndex=%d, lastIndex=%d"
              .formatted(groupId, entry.index(), group.getBaseIndex(), group.getLastIndex()));
    }
    BinaryWriter writer = startRecord();
    pager.evictPageIfFull(groupId, group);
    long address = committer.getNextRecordAddress();
    int start = writer.getSize();
    long previousTerm = group.getTerm(entry.index() - 1);
    byte[] payload = entry.payload();
    if (committer.getFormatVersion() >= FormatRange.VERSION_7
        && entry.type() == LogEntry.Type.COMMAND
        && compressor.findFields(payload, layout)) {
      Segment segment = committer.reserveSegment(payload.length);
      LogRecords.writeCompressedEntry(
          writer,
          groupId,
          entry,
          previousTerm,
          () -> compressor.writePayload(writer, segment, groupId, payload));
    } else {
      LogRecords.writeEntry(writer, groupId, entry, previousTerm);
    }
    group.addEntry(entry.index(), entry.term(), address, writer.getSize() - start, payload.length);
    repeatHardStateIfNewer(writer, entry.term());
  }

  /**
   * Recovery keeps a group whose log continues after a damaged batch, which may have held the hard
   * state. A position of the current term implies that term, and rules out a second vote in it. A
   * position of an earlier term does not.
   */
  private void repeatHardStateIfNewer(BinaryWriter writer, long positionTerm) {
    if (group.hardState.term() > positionTerm) {
      LogRecords.writeHardState(writer, groupId, group.hardState);
    }
  }

  @Override
  public void saveHardState(HardState state) {
    LogRecords.writeHardState(startRecord(), groupId, state);
    group.hardState = state;
  }

  @Override
  public void resetLog(LogPosition position) {
    BinaryWriter writer = startRecord();
    LogRecords.writeReset(writer, groupId, position);
    group.resetTo(position);
    repeatHardStateIfNewer(writer, position.term());
  }

  @Override
  public void runAfterDurable(Runnable callback) {
    committer.runAfterDurable(callback);
  }

  @Override
  public void readEntries(
      long firstIndex, long lastIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
    if (!group.containsEntry(firstIndex)) {
      backgroundExecutor.submit(List::of, callback);
    } else if (!group.isEntryLocated(firstIndex)) {
      pager.loadPages(
          groupId,
          group,
          firstIndex,
          maxBytes,
          () -> readEntries(firstIndex, lastIndex, maxBytes, callback),
          () -> callback.accept(List.of()));
    } else if (group.getAddress(firstIndex) >= segments.getDurableAddress()) {
      runAfterDurable(() -> readEntries(firstIndex, lastIndex, maxBytes, callback));
    } else {
      long endIndex = Math.min(lastIndex, group.getLastLocatedIndex(firstIndex));
      EntryRead read = new EntryRead(segments, groupId, group, firstIndex, endIndex, maxBytes);
      backgroundExecutor.submit(
          read::loadEntries,
          entries -> {
            List<LogEntry> storedEntries = read.finishRead(entries);
            segments.startMaintenance();
            callback.accept(storedEntries);
          });
    }
  }

  @Override
  public LogPosition getBasePosition() {
    return new LogPosition(group.getBaseIndex(), group.getTerm(group.getBaseIndex()));
  }

  @Override
  public long getTruncatedIndex() {
    return group.getBaseIndex() == group.gapIndex ? 0 : group.getBaseIndex();
  }

  @Override
  public ReplayLimiter getReplayLimiter() {
    return replayLimiter;
  }

  @Override
  public void setEntryCache(LongFunction<@Nullable LogEntry> cache) {
    group.entryCache = cache;
  }

  void setLayout(PayloadLayout newLayout) {
    layout = newLayout;
  }

  /** Makes later reads empty and later writes an error. */
  void markRemoved() {
    isRemoved = true;
    group.resetTo(LogPosition.START);
  }

  private BinaryWriter startRecord() {
    if (isRemoved) {
      throw new InvariantViolationError("group " + groupId + " was removed from the log");
    }
    return committer.startGroupRecord(groupId);
  }
}
