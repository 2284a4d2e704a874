package io.intervalkv.storage.wal;

import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.raft.HardState;
import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.raft.RaftLogStore;
import io.intervalkv.raft.RecoveredLog;
import io.intervalkv.raft.ReplayLimiter;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.file.StorageIoException;
import io.intervalkv.storage.file.UnknownFormatVersionException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log of all Raft groups of one event loop. The records of one loop iteration, and those that
 * arrive during a sync, share one write and one sync. Confined to the loop, except for {@link
 * #openLog} and {@link #close}.
 *
 * <p>A failed write or sync throws {@link StorageIoException} from an executor task, which stops
 * the node. A damaged entry reads as no longer stored, and its segment is released early.
 */
public final class WriteAheadLog implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteAheadLog.class);
  private static final int RECOVERY_READ_BYTES = 1 << 20;

  private final LogState state = new LogState();
  private final TaskGuard guard = new TaskGuard();
  private final Map<Integer, GroupLogStore> stores = new HashMap<>();
  private final Map<Integer, RecoveredLog> recoveredLogs = new HashMap<>();
  private final ReplayLimiter replayLimiter = new ReplayLimiter();
  private final SegmentFiles files;
  private final BlockingExecutor backgroundExecutor;
  private final SegmentChain segments;
  private final GroupCommitter committer;
  private final PayloadCompressor compressor;
  private final LogScrubber scrubber;
  private final IndexPager pager;
  private final EntryRelocator relocator;
  private final EndRecordFile endRecord;
  private final long initialEndAddress;
  private final boolean hasUnverifiedTail;

  /**
   * Opens or creates a log. Blocks, may run on any thread, and calls neither the loop nor the
   * executors. Everything that the log then reports is durable.
   *
   * @param directory holds this log only
   * @param saltSeed must be unpredictable to clients, and should differ for each call
   * @param syncExecutor writes and syncs batches, one task at a time
   * @param backgroundExecutor reads entries for followers and prepares segments; it should not
   *     share a single thread with {@code syncExecutor}
   * @throws CorruptStorageException if {@code host} refuses a loss; nothing is modified
   * @throws UnknownFormatVersionException if a file has another format version; nothing is modified
   */
  public static WriteAheadLog openLog(
      StorageDirectory directory,
      LogSettings settings,
      RecoveryHost host,
      long saltSeed,
      EventLoop loop,
      BlockingExecutor syncExecutor,
      BlockingExecutor backgroundExecutor) {
    SegmentFiles files = new SegmentFiles(directory, settings, new SplittableRandom(saltSeed));
    try {
      return new WriteAheadLog(
          files,
          new EndRecordFile(directory),
          settings,
          host,
          loop,
          syncExecutor,
          backgroundExecutor);
    } catch (RuntimeException exception) {
      files.closeSegments();
      throw exception;
    }
  }

  private WriteAheadLog(
      SegmentFiles files,
      EndRecordFile endRecord,
      LogSettings settings,
      RecoveryHost host,
      EventLoop loop,
      BlockingExecutor syncExecutor,
      BlockingExecutor backgroundExecutor) {
    this.files = files;
    this.backgroundExecutor = guard.guardExecutor(backgroundExecutor);
    this.endRecord = endRecord;
    compressor = new PayloadCompressor(settings);
    EndRecordFile.EndRecord storedEnd = endRecord.readRecord();
    LogRecovery recovery = new LogRecovery(state, storedEnd, host.canRebuildGroups());
    recovery.replaySegments(files);
    List<Segment> usedSegments = recovery.getUsedSegments();
    Map<Integer, LogPosition> appliedPositions =
        LogCheck.selectAppliedPositions(state, files, host, recovery.getGapError());
    hasUnverifiedTail =
        !recovery.isEndVerified()
            || (recovery.getGapError() == null && isAnyStateAhead(appliedPositions));

    recovery.writeCorrections(files);
    recovery.syncLastBatch(files);
    files.finishRecovery(usedSegments);
    // A new segment has a new salt, so later writes cannot complete a torn batch.
    Segment activeSegment = files.addSegment(false);
    segments =
        new SegmentChain(
            settings, state, files, this.backgroundExecutor, usedSegments, activeSegment);
    initialEndAddress = segments.getEndAddress();
    committer =
        new GroupCommitter(
            loop,
            guard.guardExecutor(syncExecutor),
            guard,
            state,
            segments,
            endRecord,
            recovery.getLastSequence());
    scrubber =
        new LogScrubber(
            segments, files, this.backgroundExecutor, () -> saveCheckState(state.checkState));
    pager = new IndexPager(settings, state, segments, committer, this.backgroundExecutor);
    relocator =
        new EntryRelocator(settings, state, segments, committer, this.backgroundExecutor, pager);
    long remainingLoadedBytes = settings.maxLoadedBytes();
    for (Map.Entry<Integer, LogPosition> applied : appliedPositions.entrySet()) {
      GroupLog group = state.getOrCreateGroup(applied.getKey());
      long replayedBaseIndex = group.getBaseIndex();
      remainingLoadedBytes -=
          recoverGroup(applied.getKey(), applied.getValue(), remainingLoadedBytes);
      boolean hasGap = recovery.getGapError() != null || group.getBaseIndex() != replayedBaseIndex;
      group.gapIndex = host.updateGapIndex(applied.getKey(), group.getBaseIndex(), hasGap);
    }
    endRecord.openFile(recovery.getLastSequence(), storedEnd);
    if (host.isOnlyReplica()) {
      endRecord.syncEachRecord();
    }
  }

  /**
   * Returns whether a group has applied entries that its log lacks, as after a rollback of the log
   * alone. A crash just after a snapshot install has the same result.
   */
  private boolean isAnyStateAhead(Map<Integer, LogPosition> appliedPositions) {
    return appliedPositions.entrySet().stream()
        .anyMatch(
            applied -> {
              long lastIndex = state.getOrCreateGroup(applied.getKey()).getLastIndex();
              // An empty log belongs to a replica that is being created or removed.
              return lastIndex > 0 && lastIndex < applied.getValue().index();
            });
  }

  /**
   * Returns whether recovery found no proof that the last valid batch is the last acknowledged one.
   * Each opening reports this until a new batch is durable, so the host must record it in the first
   * one.
   */
  public boolean hasUnverifiedTail() {
    return hasUnverifiedTail;
  }

  public LogScrubber getScrubber() {
    return scrubber;
  }

  /** Returns what the log held for a group at startup, and releases it. Call it once per group. */
  public RecoveredLog takeRecoveredLog(int groupId) {
    RecoveredLog recoveredLog = recoveredLogs.remove(groupId);
    if (recoveredLog != null) {
      return recoveredLog;
    }
    GroupLog group = state.groups.get(groupId);
    if (group != null && (group.getLastIndex() > 0 || !group.hardState.equals(HardState.INITIAL))) {
      throw new IllegalStateException("group " + groupId + " was already recovered or written");
    }
    return RecoveredLog.EMPTY;
  }

  /** Returns the store of a group, creating an empty group if necessary. */
  public RaftLogStore getLogStore(int groupId) {
    return getOrCreateStore(groupId);
  }

  /** Permits records of the cluster's {@code activeVersion}, instead of the earliest supported. */
  public void raiseFormatVersion(int activeVersion) {
    committer.raiseFormatVersion(activeVersion);
  }

  /** Compresses the later commands of a group, until that is removed. */
  public void setPayloadLayout(int groupId, PayloadLayout layout) {
    getOrCreateStore(groupId).setLayout(layout);
  }

  private GroupLogStore getOrCreateStore(int groupId) {
    if (groupId < 0) {
      throw new IllegalArgumentException("groupId=" + groupId + " is negative");
    }
    return stores.computeIfAbsent(
        groupId,
        _ ->
            new GroupLogStore(
                groupId,
                state.getOrCreateGroup(groupId),
                committer,
                segments,
                backgroundExecutor,
                replayLimiter,
                compressor,
                pager));
  }

  /** Returns the ids of all groups in the log, in ascending order. */
  public List<Integer> getGroupIds() {
    return List.copyOf(state.groups.keySet());
  }

  /**
   * Discards a group's entries and hard state, and invalidates its store. Delete its state machine
   * only after this is durable; otherwise recovery reports the missing state as corruption.
   */
  public void removeGroup(int groupId) {
    recoveredLogs.remove(groupId);
    GroupLogStore store = stores.remove(groupId);
    if (store != null) {
      store.markRemoved();
    }
    if (state.groups.remove(groupId) != null) {
      LogRecords.writeRemoveGroup(committer.startRecord(), groupId);
    }
  }

  /**
   * Reports that a group's state machine is durable through {@code flushedIndex}, and that no other
   * member depends on those entries.
   */
  public void reportFlushedIndex(int groupId, long flushedIndex) {
    GroupLog group = state.groups.get(groupId);
    if (group != null && flushedIndex > group.flushedIndex) {
      group.flushedIndex = flushedIndex;
      committer.requestTruncation();
    }
  }

  /**
   * Starts to move the entries of stalled groups to the end of the log, if they keep much more than
   * the retained bytes on disk. Call it after the flushed indexes of all groups were reported.
   */
  public void relocateStalledEntries() {
    relocator.startIfRequired();
  }

  /** While {@code isSpaceLow}, no segment is retained for lagging followers. */
  public void setSpaceLow(boolean isSpaceLow) {
    segments.setSpaceLow(isSpaceLow);
  }

  /** Returns whether unflushed entries keep segments beyond the retained bytes on disk. */
  public boolean isTruncationBlocked() {
    return state.getRequiredAddress() < segments.getRetentionAddress();
  }

  /** Runs {@code callback} once all earlier writes of all groups are durable. */
  public void runAfterDurable(Runnable callback) {
    committer.runAfterDurable(callback);
  }

  /**
   * Starts no sync before the monotonic time {@code deadlineNanos}, so that further records share
   * it. Replaces the previous deadline.
   */
  public void deferSyncs(long deadlineNanos) {
    committer.deferSyncs(deadlineNanos);
  }

  /** Returns the position of the last durable batch. It advances before that batch's callbacks. */
  public DurablePosition getDurablePosition() {
    return committer.getDurablePosition();
  }

  /** Logs a higher incarnation. {@link #getDurablePosition} shows it once it is durable. */
  public void setIncarnation(long incarnation) {
    if (incarnation <= state.incarnation) {
      throw new IllegalArgumentException(
          "incarnation=" + incarnation + " does not exceed " + state.incarnation);
    }
    LogRecords.writeIncarnation(committer.startRecord(), incarnation);
    state.incarnation = incarnation;
  }

  /** Returns the highest incarnation, durable or not. */
  public long getIncarnation() {
    return state.incarnation;
  }

  /** Returns what this log remembers of the log of {@code peerId}. The result stays valid. */
  public WitnessedPosition getWitnessedPosition(int peerId) {
    return state.getOrCreateWitnessedPosition(peerId);
  }

  /** Returns the argument of the last {@link #saveCheckState}, or an empty array. */
  public byte[] getCheckState() {
    return state.checkState;
  }

  /**
   * Logs the progress of the host's check for an old disk. It is kept here so that it becomes
   * durable, and is rolled back, together with the records that it describes.
   */
  public void saveCheckState(byte[] checkState) {
    LogRecords.writeCheckState(committer.startRecord(), checkState);
    state.checkState = checkState;
  }

  /** Returns the number of batches synced since the log was opened. */
  public long getSyncCount() {
    return committer.getSyncCount();
  }

  /** Returns the size of the batches submitted since the log was opened, with their padding. */
  public long getWrittenBytes() {
    return segments.getEndAddress() - initialEndAddress;
  }

  /** Returns the bytes that are not durable yet. The host bounds them by refusing new work. */
  public long getPendingBytes() {
    return committer.getPendingBytes();
  }

  /** Returns the approximate memory of the index of all entries. */
  long countIndexBytes() {
    return state.groups.values().stream().mapToLong(GroupLog::countIndexBytes).sum();
  }

  /** Returns the age of the sync in flight, or 0 if there is none. */
  public long getInFlightSyncNanos() {
    return committer.getInFlightSyncNanos();
  }

  /** Returns the moving average of the time from submitting a batch to its callbacks. */
  public long getSmoothedSyncNanos() {
    return committer.getSmoothedSyncNanos();
  }

  /**
   * Waits for running I/O tasks and closes the files. Writes that are not durable may be lost, and
   * no further callback runs. Call it on the loop, or after the loop has stopped.
   */
  @Override
  public void close() {
    guard.close();
    try {
      endRecord.closeFile(!hasUnverifiedTail || committer.getSyncCount() > 0);
    } catch (StorageIoException exception) {
      LOGGER.warn("{}. The next start cannot verify the end of the log", exception.getMessage());
    }
    files.closeSegments();
  }

  /** Returns the size of the entries whose payloads it has kept: all of them, or none. */
  private long recoverGroup(int groupId, LogPosition applied, long maxLoadedBytes) {
    GroupLog group = state.getOrCreateGroup(groupId);
    group.copy = null;
    group.flushedIndex = applied.index();
    if (group.getLastIndex() < applied.index()
        || group.getBaseIndex() > applied.index()
        || group.getTerm(applied.index()) != applied.term()) {
      // The stored entries follow a gap, or the state came from a snapshot and they may never have
      // been committed. The record is deferred so that restarts do not advance the durable position
      // of an old disk.
      LogRecords.writeReset(committer.startDeferredRecord(), groupId, applied);
      group.resetTo(applied);
    }
    long sizeBytes = group.countUnflushedBytes();
    boolean arePayloadsLoaded = sizeBytes <= maxLoadedBytes;
    group.lastUnloadedIndex = arePayloadsLoaded ? 0 : group.getLastIndex();
    List<LogEntry> entries = new ArrayList<>();
    long nextIndex;
    while ((nextIndex = applied.index() + entries.size() + 1) <= group.getLastIndex()) {
      if (!group.isEntryLocated(nextIndex)) {
        pager.loadPageBlocking(groupId, group, nextIndex);
      }
      long lastIndex = group.getLastLocatedIndex(nextIndex);
      EntryRead read =
          new EntryRead(segments, groupId, group, nextIndex, lastIndex, RECOVERY_READ_BYTES);
      for (LogEntry entry : read.readAllEntries()) {
        entries.add(arePayloadsLoaded ? entry : RecoveredLog.removePayload(entry));
      }
    }
    recoveredLogs.put(groupId, new RecoveredLog(group.hardState, entries, arePayloadsLoaded));
    // Other members may need the applied entries, so they stay until the next report.
    group.flushedIndex = 0;
    return arePayloadsLoaded ? sizeBytes : 0;
  }
}
