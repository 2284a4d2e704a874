package io.intervalkv.server.replica;

/**
 * The disk space that copies of replicas may take on one loop, for their data and for the log that
 * is retained for them. Confined to that loop.
 */
public final class CopySpaceBudget {
  private long remainingBytes = Long.MAX_VALUE;
  private long unsecuredLogBytes = Long.MAX_VALUE;
  private long voterBytes = Long.MAX_VALUE;
  private long retryNanos = Long.MIN_VALUE;
  private boolean hasRefusedCopy;
  private boolean hasReceivedChunk;

  /**
   * Follows each measurement of the disk. The values may be negative.
   *
   * @param newRemainingBytes the budget for new replicas, and for the log of lagging members
   * @param newUnsecuredLogBytes the larger one for entries that only an incomplete quorum holds
   * @param newVoterBytes the largest one, for the repair of voters
   */
  public void setRemainingBytes(
      long newRemainingBytes, long newUnsecuredLogBytes, long newVoterBytes) {
    remainingBytes = newRemainingBytes;
    unsecuredLogBytes = newUnsecuredLogBytes;
    voterBytes = newVoterBytes;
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

  boolean isExhaustedForUnsecuredLog() {
    return unsecuredLogBytes <= 0;
  }

  boolean isExhaustedForVoter() {
    return voterBytes <= 0;
  }

  void recordWrite(int sizeBytes) {
    remainingBytes -= sizeBytes;
    voterBytes -= sizeBytes;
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
