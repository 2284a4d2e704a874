package io.intervalkv.server.replica;

/** The disk space that the copies of new replicas may take on one loop. Confined to that loop. */
public final class CopySpaceBudget {
  private long remainingBytes = Long.MAX_VALUE;

  /** Follows each measurement of the disk. {@code newValue} may be negative. */
  public void setRemainingBytes(long newValue) {
    remainingBytes = newValue;
  }

  void recordWrite(int sizeBytes) {
    remainingBytes -= sizeBytes;
  }

  boolean isExhausted() {
    return remainingBytes <= 0;
  }
}
