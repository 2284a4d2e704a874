package io.intervalkv.storage.engine.rocksdb;

import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Adapts the share of blob files whose live values a compaction copies. The tables of large values
 * are so small that each compaction covers all keys. With a fixed share, it would copy that share
 * of the whole database, however little garbage there is.
 */
final class BlobRelocation {
  /** Below this share of garbage, only files without any live value are deleted. */
  private static final double MIN_GARBAGE_RATIO = 0.2;

  private static final int MAX_CUTOFF_PERCENT = 25;

  /** The cutoff reaches its maximum at a garbage ratio of 0.45. */
  private static final double CUTOFF_PERCENT_PER_RATIO = 100;

  private int cutoffPercent;

  static int computeCutoffPercent(long garbageBytes, long totalBytes) {
    double garbageRatio = (double) garbageBytes / Math.max(1, totalBytes);
    return Math.clamp(
        (long) Math.ceil((garbageRatio - MIN_GARBAGE_RATIO) * CUTOFF_PERCENT_PER_RATIO),
        0,
        MAX_CUTOFF_PERCENT);
  }

  synchronized void updateCutoff(RocksDB database, ColumnFamilyHandle rows)
      throws RocksDBException {
    int newPercent =
        computeCutoffPercent(
            database.getLongProperty(rows, "rocksdb.live-blob-file-garbage-size"),
            database.getLongProperty(rows, "rocksdb.live-blob-file-size"));
    if (newPercent != cutoffPercent) {
      database.setOptions(
          rows,
          MutableColumnFamilyOptions.builder()
              .setBlobGarbageCollectionAgeCutoff(newPercent / 100.0)
              .build());
      cutoffPercent = newPercent;
    }
  }
}
