package io.intervalkv.storage.state;

import java.util.concurrent.TimeUnit;

/**
 * Controls when a {@link StateStore} writes its buffered mutations.
 *
 * @param writeDelayNanos how long mutations accumulate before they are written
 * @param batchBytes the buffered size at which they are written without further delay
 * @param maxPendingBytes the unwritten size above which the store reports backpressure
 */
public record StateStoreSettings(long writeDelayNanos, long batchBytes, long maxPendingBytes) {
  public static final StateStoreSettings DEFAULT =
      new StateStoreSettings(TimeUnit.MILLISECONDS.toNanos(50), 4L << 20, 64L << 20);

  public StateStoreSettings {
    if (writeDelayNanos < 0 || batchBytes <= 0 || maxPendingBytes < batchBytes) {
      throw new IllegalArgumentException(
          ("expected writeDelayNanos >= 0 and 0 < batchBytes <= maxPendingBytes, but got"
                  + " writeDelayNanos=%d, batchBytes=%d, maxPendingBytes=%d")
              .formatted(writeDelayNanos, batchBytes, maxPendingBytes));
    }
  }
}
