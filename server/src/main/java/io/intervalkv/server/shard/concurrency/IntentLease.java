package io.intervalkv.server.shard.concurrency;

import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.server.statemachine.PrepareUpload;
import org.jspecify.annotations.Nullable;

/** The identity, the priority and the expiry that all intents of one attempt on one shard share. */
public class IntentLease {
  private final long ownerId;
  private final long startMicros;
  private TransactionTag tag = TransactionTag.NONE;
  private long durationNanos;

  /** After this monotonic time, others may take over, unless a read is in progress. */
  private long expiryNanos;

  /** Its progress extends the lease, because the owner's messages wait behind it. */
  private @Nullable PrepareUpload upload;

  /**
   * The reads that have their intents, but wait for a barrier or for an earlier writer. A large
   * prepare counts as one until its vote.
   */
  private int activeReadCount;

  /** Whether all its claims were tentative, so that the owner may write none of their keys. */
  private boolean isTentative = true;

  protected IntentLease(long ownerId, long startMicros) {
    this.ownerId = ownerId;
    this.startMicros = startMicros;
  }

  public long getOwnerId() {
    return ownerId;
  }

  public long getStartMicros() {
    return startMicros;
  }

  public TransactionTag getTag() {
    return tag;
  }

  public void setTag(TransactionTag newTag) {
    tag = newTag;
  }

  /** Takes effect with the next {@link #extendLease}. */
  public void setDurationNanos(long newDurationNanos) {
    durationNanos = newDurationNanos;
  }

  public void extendLease(long nowNanos) {
    expiryNanos = nowNanos + durationNanos;
  }

  /** Lets the lease last for its duration after the last progress of {@code newUpload}. */
  public void setUpload(PrepareUpload newUpload) {
    upload = newUpload;
  }

  public boolean isTentative() {
    return isTentative;
  }

  /** Records a claim that is not tentative. */
  public void markDefinite() {
    isTentative = false;
  }

  public void startRead() {
    activeReadCount++;
  }

  /** Starts the lease again: only now can the owner's transaction proceed. */
  public void finishRead(long nowNanos) {
    if (--activeReadCount < 0) {
      throw new InvariantViolationError("ownerId=" + ownerId + " has no active read");
    }
    extendLease(nowNanos);
  }

  /** Ends a read like {@link #finishRead}, but lets the lease expire now. */
  public void abandonRead(long nowNanos) {
    finishRead(nowNanos);
    expiryNanos = nowNanos;
    upload = null;
  }

  public boolean isExpired(long nowNanos) {
    return activeReadCount == 0 && nowNanos >= computeExpiryNanos(nowNanos);
  }

  /** Returns the earliest monotonic time at which the lease can expire. */
  public long computeExpiryNanos(long nowNanos) {
    if (activeReadCount > 0) {
      return nowNanos + durationNanos;
    }
    return upload == null
        ? expiryNanos
        : Math.max(expiryNanos, upload.getProgressNanos() + durationNanos);
  }

  /** Returns whether a validation has to respect this owner's intents. */
  boolean precedes(long otherOwnerId, long otherStartMicros, EventLoop eventLoop) {
    return !isTentative
        && ownerId != otherOwnerId
        && startMicros <= otherStartMicros
        && !isExpired(eventLoop.getMonotonicNanos());
  }

  /** Loads the first and the last cache line of the lease into the CPU cache. */
  public long prefetchFields() {
    return ownerId + activeReadCount;
  }
}
