package io.intervalkv.storage.wal;

import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.raft.HardState;
import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.raft.RaftLogStore;
import io.intervalkv.raft.RecoveredLog;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.StorageDirectory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * The log of all Raft groups of one event loop. The records of one loop iteration, and those that
 * arrive during a sync, share one write and one sync. Confined to the loop, except for {@link
 * #openLog} and {@link #close}.
 *
 * <p>A failed write or sync throws {@link StorageIoException} from an executor task, and a read of
 * a damaged entry throws {@link CorruptStorageException} there. Both stop the node.
 */
public final class WriteAheadLog implements AutoCloseable {
  private final LogState state = new LogState();
  private final TaskGuard guard = new TaskGuard();
  private final Map<Integer, GroupLogStore> stores = new HashMap<>();
  private final Map<Integer, RecoveredLog> recoveredLogs = new HashMap<>();
  private final SegmentFiles files;
  private final BlockingExecutor backgroundExecutor;
  private final SegmentChain segments;
  private final GroupCommitter committer;
  private final boolean hasOriginalFiles;

  /**
   * Opens or creates a log. Blocks, may run on any thread, and calls neither the loop nor the
   * executors. Everything that the log then reports is durable.
   *
   * @param directory holds this log only
   * @param appliedPositions the durable applied position of each group's state machine; a group
   *     that is only in the log counts as {@link LogPosition#START}
   * @param saltSeed must be unpredictable to clients, and should differ for each call
   * @param syncExecutor writes and syncs batches, one task at a time
   * @param backgroundExecutor reads entries for followers and prepares segments; it should not
   *     share a single thread with {@code syncExecutor}
   * @throws CorruptStorageException if durable data is damaged or missing; nothing is modified
   * @throws UnknownFormatVersionException if a file has another format version; nothing is modified
   */
  public static WriteAheadLog openLog(
      StorageDirectory directory,
      LogSettings settings,
      Map<Integer, LogPosition> appliedPositions,
      long saltSeed,
      EventLoop loop,
      BlockingExecutor syncExecutor,
      BlockingExecutor backgroundExecutor) {
    SegmentFiles files = new SegmentFiles(directory, settings, new SplittableRandom(saltSeed));
    try {
      return new WriteAheadLog(
          files, settings, appliedPositions, loop, syncExecutor, backgroundExecutor);
    } catch (RuntimeException exception) {
      files.closeSegments();
      throw exception;
    }
  }

  private WriteAheadLog(
      SegmentFiles files,
      LogSettings settings,
      Map<Integer, LogPosition> appliedPositions,
      EventLoop loop,
      BlockingExecutor syncExecutor,
      BlockingExecutor backgroundExecutor) {
    this.files = files;
    this.backgroundExecutor = guard.guardExecutor(backgroundExecutor);
    LogRecovery recovery = new LogRecovery(state);
    recovery.replaySegments(files.openSegments());
    List<Segment> usedSegments = recovery.getUsedSegments();
    appliedPositions.keySet().forEach(state::getOrCreateGroup);
    Function<Integer, LogPosition> getAppliedPosition =
        groupId -> appliedPositions.getOrDefault(groupId, LogPosition.START);
    state.groups.forEach(
        (groupId, group) -> {
          long appliedIndex = getAppliedPosition.apply(groupId).index();
          if (group.getBaseIndex() > appliedIndex) {
            throw new CorruptStorageException(
                usedSegments.getFirst().path,
                "group %d is applied through index %d, but its log starts after index %d"
                    .formatted(groupId, appliedIndex, group.getBaseIndex()));
          }
        });

    hasOriginalFiles = !usedSegments.isEmpty() && files.isOriginal(usedSegments.getLast());
    recovery.syncLastBatch();
    files.finishRecovery(usedSegments.size());
    // A new segment has a new salt, so later writes cannot complete a torn batch.
    Segment activeSegment = files.addSegment(false);
    segments =
        new SegmentChain(
            settings, state, files, this.backgroundExecutor, usedSegments, activeSegment);
    committer =
        new GroupCommitter(
            loop,
            guard.guardExecutor(syncExecutor),
            guard,
            state,
            segments,
            recovery.getLastSequence());
    state.groups.forEach(
        (groupId, group) -> recoverGroup(groupId, group, getAppliedPosition.apply(groupId)));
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
    if (groupId < 0) {
      throw new IllegalArgumentException("groupId=" + groupId + " is negative");
    }
    return stores.computeIfAbsent(
        groupId,
        _ ->
            new GroupLogStore(
                groupId, state.getOrCreateGroup(groupId), committer, segments, backgroundExecutor));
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

  /** Reports that a group's state machine is durable through {@code flushedIndex}. */
  public void reportFlushedIndex(int groupId, long flushedIndex) {
    GroupLog group = state.groups.get(groupId);
    if (group != null && flushedIndex > group.flushedIndex) {
      group.flushedIndex = flushedIndex;
      committer.requestTruncation();
    }
  }

  /** Returns whether unflushed entries keep segments beyond the retained bytes on disk. */
  public boolean isTruncationBlocked() {
    return state.getRequiredAddress() < segments.getRetentionAddress();
  }

  /** Runs {@code callback} once all earlier writes of all groups are durable. */
  public void runAfterDurable(Runnable callback) {
    committer.runAfterDurable(callback);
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

  /**
   * Returns false if the log was empty or a restored copy when it was opened. The next batch makes
   * the files the originals for later openings.
   */
  public boolean hasOriginalFiles() {
    return hasOriginalFiles;
  }

  /** Returns the number of batches synced since the log was opened. */
  public long getSyncCount() {
    return committer.getSyncCount();
  }

  /** Returns the bytes that are not durable yet. The host bounds them by refusing new work. */
  public long getPendingBytes() {
    return committer.getPendingBytes();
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
    files.closeSegments();
  }

  private void recoverGroup(int groupId, GroupLog group, LogPosition applied) {
    group.flushedIndex = applied.index();
    if (group.getLastIndex() < applied.index()
        || group.getTerm(applied.index()) != applied.term()) {
      // The state came from a snapshot, so the stored entries may never have been committed. The
      // record is deferred so that restarts do not advance the durable position of an old disk.
      LogRecords.writeReset(committer.startDeferredRecord(), groupId, applied);
      group.resetTo(applied);
    }
    List<LogEntry> entries = new ArrayList<>();
    long nextIndex;
    while ((nextIndex = applied.index() + entries.size() + 1) <= group.getLastIndex()) {
      EntryRead read =
          new EntryRead(segments, groupId, group, nextIndex, Long.MAX_VALUE, Integer.MAX_VALUE);
      entries.addAll(read.finishRead(read.loadEntries()));
    }
    recoveredLogs.put(groupId, new RecoveredLog(group.hardState, entries));
  }
}
