package io.intervalkv.server.replica;

import io.intervalkv.storage.engine.DiskBudget;

/**
 * Applies the node's {@link DiskBudget} to the copies that one loop receives, and remembers a
 * refusal. Confined to that loop.
 */
public final class CopySpaceBudget {
  private DiskBudget budget = DiskBudget.UNLIMITED;
  private long retryNanos = Long.MIN_VALUE;
  private boolean hasRefusedCopy;
  private boolean hasReceivedChunk;

  /** Follows each measurement of the disk. */
  public void setBudget(DiskBudget newBudget) {
    budget = newBudget;
  }

  /** Also counts the chunks since the last measurement. */
  boolean hasSpace(DiskBudget.Use use) {
    return budget.hasSpace(use);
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

  void recordWrite(int sizeBytes) {
    budget = budget.deductLoopBytes(sizeBytes);
    hasReceivedChunk = true;
  }

  /** Returns whether another node has sent its state to this loop, and no space is spare. */
  public boolean isExhaustedAfterChunk() {
    return hasReceivedChunk && !hasSpace(DiskBudget.Use.SPARE);
  }
}
