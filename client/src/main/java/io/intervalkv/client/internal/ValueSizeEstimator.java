package io.intervalkv.client.internal;

import io.intervalkv.protocol.Key;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the size of a read from the recent reads of its namespaces. Only namespaces with large
 * values have an entry. Confined to the session's loop.
 */
final class ValueSizeEstimator {
  private static final int MIN_TRACKED_BYTES = 4096;
  private static final int MAX_NAMESPACE_COUNT = 1024;
  private static final int SMOOTHING_DIVISOR = 8;

  private final Map<String, Integer> meanBytesByNamespace = new HashMap<>();

  /** Records the result of a read. {@code value} is null if the key is absent. */
  void recordValue(Key key, byte @Nullable [] value) {
    int sizeBytes = value == null ? 0 : value.length;
    if (sizeBytes < MIN_TRACKED_BYTES && meanBytesByNamespace.isEmpty()) {
      return;
    }
    if (meanBytesByNamespace.size() > MAX_NAMESPACE_COUNT) {
      meanBytesByNamespace.clear();
    }
    meanBytesByNamespace.compute(
        key.getNamespace(),
        (namespace, mean) -> {
          int newMean = mean == null ? sizeBytes : mean + (sizeBytes - mean) / SMOOTHING_DIVISOR;
          return newMean < MIN_TRACKED_BYTES ? null : newMean;
        });
  }

  long estimateReadBytes(KeyEntry[] entries) {
    long totalBytes = 0;
    if (!meanBytesByNamespace.isEmpty()) {
      for (KeyEntry entry : entries) {
        totalBytes += meanBytesByNamespace.getOrDefault(entry.key.getNamespace(), 0);
      }
    }
    return totalBytes;
  }
}
