package io.intervalkv.server.replica;

/**
 * The disk space that copies of replicas may take on one loop, for their data and for the log that
 * is retained for them. Confined to that loop.
 */
public final class CopySpaceBudget {
  private long remainingBytes = Long.MAX_VALUE;
  private long senderBytes = Long.MAX_VALUE;

  /**
   * Follows each measurement of the disk. The values may be negative.
   *
   * @param newSenderBytes the larger budget for the log of a copy's sender, which the copy needs
   */
  public void setRemainingBytes(long newRemainingBytes, long newSenderBytes) {
    remainingBytes = newRemainingBytes;
    senderBytes = newSenderBytes;
  }

  boolean isExhaustedForSender() {
    return senderBytes <= 0;
  }

  void recordWrite(int sizeBytes) {
    remainingBytes -= sizeBytes;
  }

  boolean isExhausted() {
    return remainingBytes <= 0;
  }
}
