package io.intervalkv.storage.wal;

import io.intervalkv.raft.LogPosition;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.StorageDirectory;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the groups whose log cannot continue their state. Blocks, and modifies no file. */
public final class LogCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogCheck.class);

  private LogCheck() {}

  /** Reports to {@code host} the loss that {@link WriteAheadLog#openLog} would report. */
  public static void verifyLog(
      StorageDirectory directory, LogSettings settings, RecoveryHost host) {
    SegmentFiles files = new SegmentFiles(directory, settings, new SplittableRandom(0));
    try {
      LogState state = new LogState();
      LogRecovery recovery =
          new LogRecovery(
              state, new EndRecordFile(directory).readRecord(), host.canRebuildGroups());
      recovery.replaySegments(files);
      selectAppliedPositions(state, files, host, recovery.getGapError());
    } finally {
      files.closeSegments();
    }
  }

  /** Returns the applied position of each group, and reports those whose entries are incomplete. */
  static Map<Integer, LogPosition> selectAppliedPositions(
      LogState state,
      SegmentFiles files,
      RecoveryHost host,
      @Nullable CorruptStorageException gapError) {
    CorruptStorageException error = gapError;
    if (host.isLogExpected() && files.listSegmentNumbers().isEmpty()) {
      error =
          new CorruptStorageException(
              files.describeManifest(), "all segments of the log are missing");
    }
    boolean hasGap = error != null;
    Set<Integer> hostedGroupIds = host.getGroupIds();
    hostedGroupIds.forEach(state::getOrCreateGroup);
    Map<Integer, LogPosition> appliedPositions = new TreeMap<>();
    Set<Integer> lostGroupIds = new TreeSet<>();
    for (int groupId : state.groups.keySet()) {
      GroupLog group = state.getOrCreateGroup(groupId);
      LogPosition applied = host.selectAppliedPosition(groupId, group.getBaseIndex());
      appliedPositions.put(groupId, applied);
      if (group.getBaseIndex() > applied.index() || (hasGap && !group.isEndKnown)) {
        if (hostedGroupIds.contains(groupId)) {
          lostGroupIds.add(groupId);
        }
        if (error == null) {
          error =
              new CorruptStorageException(
                  files.describeManifest(),
                  "group %d is applied through index %d, but its log starts after index %d"
                      .formatted(groupId, applied.index(), group.getBaseIndex()));
        }
      }
    }
    if (error != null && !lostGroupIds.isEmpty()) {
      host.recordLoss(lostGroupIds, error);
    } else if (gapError != null) {
      LOGGER.warn("{}. No replica needs the missing records", gapError.getMessage());
    }
    return appliedPositions;
  }
}
