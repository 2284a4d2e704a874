package io.intervalkv.server.replica;

import io.intervalkv.server.peer.Peer;
import io.intervalkv.storage.engine.DiskBudget;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Applies the node's {@link DiskBudget} to the copies that one loop receives, and remembers a
 * refusal. Confined to that loop.
 */
public final class CopySpaceBudget {
  private DiskBudget budget = DiskBudget.UNLIMITED;

  /** What the running repairs of voters have yet to write. */
  private final Map<Integer, Long> missingBytesByShardId = new HashMap<>();

  /** The complete replica that has sent the latest chunk of each repair that has not failed. */
  private final Map<Integer, Peer> sourcesByShardId = new HashMap<>();

  private long missingBytes;
  private long overdraftBytes;
  private long retryNanos = Long.MIN_VALUE;
  private boolean hasRefusedCopy;

  /** Follows each measurement of the disk. */
  public void setBudget(DiskBudget newBudget) {
    budget = newBudget;
    if (!isLogSpaceLow()) {
      overdraftBytes = 0;
    }
  }

  /** Counts entries that a follower writes to its log, and then to its state. */
  void recordAppend(long payloadBytes) {
    budget = budget.deductLoopBytes(2 * payloadBytes);
    // A new log segment and the flush of the previous one can both precede the next measurement.
    if (budget.computeLoopBytes(DiskBudget.Use.REPAIR) < DiskBudget.COMPACTION_FLOOR_BYTES) {
      overdraftBytes += payloadBytes;
    }
  }

  /**
   * Returns the payload of {@link #recordAppend} near or below the floor of repairs, since the last
   * measurement at which the log had space.
   */
  long getOverdraftBytes() {
    return overdraftBytes;
  }

  /**
   * Also counts the chunks since the last measurement. The uses below a repair leave it the space
   * to finish, because only its end releases the log that is retained meanwhile.
   */
  boolean hasSpace(DiskBudget.Use use) {
    long reservedBytes = use.compareTo(DiskBudget.Use.REPAIR) > 0 ? missingBytes : 0;
    return budget.computeLoopBytes(use) >= reservedBytes;
  }

  /** Returns whether the repair of a voter would have to wait for space. */
  boolean isRepairBlocked() {
    return !hasSpace(DiskBudget.Use.REPAIR);
  }

  /** Returns whether the log must release all that it can, before writes or repairs wait. */
  public boolean isLogSpaceLow() {
    return isRepairBlocked() || !hasSpace(DiskBudget.Use.UNSECURED_LOG);
  }

  /** Reserves {@code sizeBytes} for the repair of a voter, in place of its last reservation. */
  void reserveForRepair(int shardId, long sizeBytes) {
    Long previousBytes =
        sizeBytes == 0
            ? missingBytesByShardId.remove(shardId)
            : missingBytesByShardId.put(shardId, sizeBytes);
    missingBytes += sizeBytes - Objects.requireNonNullElse(previousBytes, 0L);
  }

  /** Returns whether the copy of a new replica may start or continue. */
  boolean admitCopy(long nowNanos) {
    hasRefusedCopy = !hasSpace(DiskBudget.Use.SPARE) || nowNanos < retryNanos;
    return !hasRefusedCopy;
  }

  /** Returns whether a copy was refused, and would still be. */
  public boolean isRefusing(long nowNanos) {
    return hasRefusedCopy && !admitCopy(nowNanos);
  }

  /** Admits no copy before {@code newRetryNanos}. */
  void delayCopies(long newRetryNanos) {
    retryNanos = newRetryNanos;
  }

  void recordWrite(int shardId, Peer source, int sizeBytes) {
    budget = budget.deductLoopBytes(sizeBytes);
    sourcesByShardId.put(shardId, source);
  }

  void forgetSource(int shardId) {
    sourcesByShardId.remove(shardId);
  }

  /** Returns whether no space is spare, and a responsive node supplies each of {@code shardIds}. */
  public boolean isExhaustedWithSources(List<Integer> shardIds) {
    return !hasSpace(DiskBudget.Use.SPARE)
        && !shardIds.isEmpty()
        && shardIds.stream()
            .map(sourcesByShardId::get)
            .allMatch(source -> source != null && source.isResponsive());
  }
}
