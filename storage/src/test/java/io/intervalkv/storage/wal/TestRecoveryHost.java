package io.intervalkv.storage.wal;

import io.intervalkv.raft.LogPosition;
import io.intervalkv.storage.file.CorruptStorageException;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A host with fixed applied positions.
 *
 * @param lostGroupIds receives the lost groups; if null, a loss is refused
 */
record TestRecoveryHost(
    Map<Integer, LogPosition> appliedPositions,
    @Nullable Set<Integer> lostGroupIds,
    boolean isOnlyReplica)
    implements RecoveryHost {
  TestRecoveryHost(
      Map<Integer, LogPosition> appliedPositions, @Nullable Set<Integer> lostGroupIds) {
    this(appliedPositions, lostGroupIds, /* isOnlyReplica= */ false);
  }

  @Override
  public Set<Integer> getGroupIds() {
    return appliedPositions.keySet();
  }

  @Override
  public boolean isLogExpected() {
    return lostGroupIds != null;
  }

  @Override
  public LogPosition selectAppliedPosition(int groupId, long baseIndex) {
    return appliedPositions.getOrDefault(groupId, LogPosition.START);
  }

  @Override
  public boolean canRebuildGroups() {
    return lostGroupIds != null;
  }

  @Override
  public void recordLoss(Set<Integer> groupIds, CorruptStorageException cause) {
    if (lostGroupIds == null) {
      throw cause;
    }
    lostGroupIds.addAll(groupIds);
  }
}
