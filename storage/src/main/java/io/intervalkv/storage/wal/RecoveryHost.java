package io.intervalkv.storage.wal;

import io.intervalkv.raft.LogPosition;
import io.intervalkv.storage.file.CorruptStorageException;
import java.util.Set;

/** What a {@link WriteAheadLog} asks its owner while it opens, before it modifies any file. */
public interface RecoveryHost {
  /** Returns the groups that have a state machine. */
  Set<Integer> getGroupIds();

  /** Returns whether a log was created in the directory before, so that an empty one is a loss. */
  boolean isLogExpected();

  /**
   * Returns the durable applied position of a group, or {@link LogPosition#START} if it has none.
   *
   * @param baseIndex the group's entries follow this index; a result below it loses them all
   */
  LogPosition selectAppliedPosition(int groupId, long baseIndex);

  /** Returns whether no other log holds the entries of this one. */
  boolean isOnlyReplica();

  /** Returns whether {@link #recordLoss} accepts a loss. */
  boolean canRebuildGroups();

  /**
   * Records durably that the logs of {@code groupIds} may lack acknowledged entries, or throws
   * {@code cause}. A later opening need not report the loss again.
   */
  void recordLoss(Set<Integer> groupIds, CorruptStorageException cause);

  /**
   * Records, before the log is used, whether recovery may have skipped entries of a group through
   * {@code baseIndex}. The log soon releases the segments that show this.
   *
   * @return the {@code baseIndex} of the latest opening with a gap, or 0
   */
  default long updateGapIndex(int groupId, long baseIndex, boolean hasGap) {
    return hasGap ? baseIndex : 0;
  }
}
