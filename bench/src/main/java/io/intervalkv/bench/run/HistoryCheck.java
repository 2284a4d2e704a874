package io.intervalkv.bench.run;

import io.intervalkv.bench.verification.HistoryPartition;

/** How much of a run's history is checked. */
public enum HistoryCheck {
  NONE,
  /** All keys if that is affordable, and otherwise a sample of them. */
  AUTOMATIC,
  ALL_KEYS;

  /** The checker's packed transaction, and its entries for the keys that it wrote first. */
  private static final long BYTES_PER_REQUEST = 2000;

  private static final int MEAN_KEYS_PER_REQUEST = 8;

  /** What one machine checks in a few seconds. */
  private static final int ACCESSES_PER_PART = 400_000;

  HistoryPartition planPartition(long requestCount, int machineCount, long salt) {
    if (this == NONE) {
      return HistoryPartition.NONE;
    }
    if (machineCount == 1
        && requestCount * BYTES_PER_REQUEST <= Runtime.getRuntime().maxMemory() / 2) {
      return HistoryPartition.WHOLE;
    }
    int partCount =
        Math.clamp(
            Math.ceilDiv(requestCount * MEAN_KEYS_PER_REQUEST, ACCESSES_PER_PART),
            1,
            this == ALL_KEYS ? machineCount : Integer.MAX_VALUE);
    return new HistoryPartition(partCount, Math.min(partCount, machineCount), salt);
  }
}
