package io.intervalkv.server.replica;

/**
 * The disk space that copies of replicas may take on one loop, for their data and for the log that
 * is retained for them. Confined to that loop.
 */
public final class CopySpaceBudget {
  private long remainingBytes = Long.MAX_VALUE;
  private long senderBytes = Long.MAX_VALUE;
  private long retryNanos = Long.MIN_VALUE;
  private boolean hasRefusedCopy;
  private boolean hasReceivedChunk;

  /**
   * Follows each measurement of the disk. The values may be negative.
   *
   * @param newSenderBytes the larger budget for the log of a copy's sender, which the copy needs
   */
  public void setRemainingBytes(long newRemainingBytes, long newSenderBytes) {
    remainingBytes = newRemainingBytes;
    senderBytes = newSenderBytes;
  }

  /** Returns whether the copy of a new replica may start or continue. */
  boolean admitCopy(long nowNanos) {
    hasRefusedCopy = isExhausted() || nowNanos < retryNanos;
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

  boolean isExhaustedForSender() {
    return senderBytes <= 0;
  }

  void recordWrite(int sizeBytes) {
    remainingBytes -= sizeBytes;
    hasReceivedChunk = true;
  }

  /** Returns whether another node has sent its state to this loop, and space is short. */
  public boolean isExhaustedAfterChunk() {
    return hasReceivedChunk && isExhausted();
  }

  boolean isExhausted() {
    return remainingBytes <= 0;
  }
}
