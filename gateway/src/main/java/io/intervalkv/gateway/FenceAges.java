package io.intervalkv.gateway;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Measures for how long this gateway has known each recent fence. It uses only the monotonic clock,
 * so a suspension or an eviction can only make a fence seem younger. Thread-safe.
 */
final class FenceAges {
  private static final int MAX_FENCE_COUNT = 10_000;

  private final SequencedMap<String, Long> firstReadNanosByReceipt = new LinkedHashMap<>();

  /** Records a read of the fence with {@code receipt}, and returns the time since the first one. */
  synchronized long measureAgeMillis(String receipt) {
    long nowNanos = System.nanoTime();
    long firstReadNanos = firstReadNanosByReceipt.computeIfAbsent(receipt, _ -> nowNanos);
    if (firstReadNanosByReceipt.size() > MAX_FENCE_COUNT) {
      firstReadNanosByReceipt.pollFirstEntry();
    }
    return TimeUnit.NANOSECONDS.toMillis(nowNanos - firstReadNanos);
  }
}
