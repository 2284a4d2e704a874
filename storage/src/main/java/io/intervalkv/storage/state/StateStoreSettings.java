package io.intervalkv.storage.state;

import io.intervalkv.protocol.ArgumentChecks;
import java.util.concurrent.TimeUnit;

/**
 * Controls when a {@link StateStore} writes its buffered mutations.
 *
 * @param writeDelayNanos the mean time in which all replicas write their buffers once, in turns
 * @param batchBytes the size at which one replica's buffer is written without further delay
 * @param maxPendingBytes the unwritten size of all replicas above which the store reports
 *     backpressure
 * @param minDeletedRangeKeyCount the adjacent deleted keys that are recorded for scans to skip
 * @param maxDeletedRangeBytes the memory for those records, which all replicas share equally
 */
public record StateStoreSettings(
    long writeDelayNanos,
    long batchBytes,
    long maxPendingBytes,
    int minDeletedRangeKeyCount,
    long maxDeletedRangeBytes) {
  public static final StateStoreSettings DEFAULT =
      new StateStoreSettings(TimeUnit.SECONDS.toNanos(10), 64L << 20, 192L << 20);

  public StateStoreSettings {
    ArgumentChecks.checkMinimum("minDeletedRangeKeyCount", minDeletedRangeKeyCount, 1);
    ArgumentChecks.checkMinimum("maxDeletedRangeBytes", maxDeletedRangeBytes, 0);
    if (writeDelayNanos < 0 || batchBytes <= 0 || maxPendingBytes < batchBytes) {
      throw new IllegalArgumentException(
          ("expected writeDelayNanos >= 0 and 0 < batchBytes <= maxPendingBytes, but got"
                  + " writeDelayNanos=%d, batchBytes=%d, maxPendingBytes=%d")
              .formatted(writeDelayNanos, batchBytes, maxPendingBytes));
    }
  }

  public StateStoreSettings(
      long writeDelayNanos, long batchBytes, long maxPendingBytes, int minDeletedRangeKeyCount) {
    this(
        writeDelayNanos,
        batchBytes,
        maxPendingBytes,
        minDeletedRangeKeyCount,
        computeDeletedRangeBytes(maxPendingBytes));
  }

  public StateStoreSettings(long writeDelayNanos, long batchBytes, long maxPendingBytes) {
    this(writeDelayNanos, batchBytes, maxPendingBytes, /* minDeletedRangeKeyCount= */ 32);
  }

  /** Returns settings that keep at most about {@code memoryBytes} unwritten. */
  public StateStoreSettings limitMemory(long memoryBytes) {
    return memoryBytes >= maxPendingBytes
        ? this
        : new StateStoreSettings(
            writeDelayNanos,
            Math.clamp(memoryBytes / 3, 1, batchBytes),
            memoryBytes,
            minDeletedRangeKeyCount,
            Math.min(maxDeletedRangeBytes, computeDeletedRangeBytes(memoryBytes)));
  }

  private static long computeDeletedRangeBytes(long maxPendingBytes) {
    return Math.max(1 << 20, maxPendingBytes / 16);
  }

  /** Returns the memory of the {@link KeyFilter}s, which all replicas share equally. */
  long getMaxKeyFilterBytes() {
    return maxPendingBytes / 4;
  }

  /** Returns the size of all unsealed buffers above which the oldest one is written. */
  long getMaxBufferedBytes() {
    // The rest is for the batches that are being written.
    return maxPendingBytes - maxPendingBytes / 3;
  }
}
