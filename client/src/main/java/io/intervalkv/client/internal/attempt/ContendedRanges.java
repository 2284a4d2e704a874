package io.intervalkv.client.internal.attempt;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ScanRange;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The ranges in which a kind of transaction recently lost a conflict on a row that it had scanned
 * and was to write, as the consumers of a queue do. Such attempts take turns before their scan, on
 * the intent of the range's first possible key. Confined to the event loop.
 */
final class ContendedRanges {
  private static final int MAX_RANGE_COUNT = 256;
  private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(1);

  private record Use(WritePredictor.TransactionKind kind, Key firstKey) {}

  /** In the order of expiry. */
  private final Map<Use, Long> expiryNanosByUse = new LinkedHashMap<>();

  void addRange(WritePredictor.TransactionKind kind, ScanRange range, long nowNanos) {
    Use use = new Use(kind, computeFirstKey(range));
    expiryNanosByUse.remove(use);
    expiryNanosByUse.put(use, nowNanos + RETENTION_NANOS);
    if (expiryNanosByUse.size() > MAX_RANGE_COUNT) {
      expiryNanosByUse.remove(expiryNanosByUse.keySet().iterator().next());
    }
  }

  /** Returns the key to claim before a scan of {@code range}, or null. */
  @Nullable Key findClaimKey(WritePredictor.TransactionKind kind, ScanRange range, long nowNanos) {
    Key key = expiryNanosByUse.isEmpty() ? null : computeFirstKey(range);
    return key != null && nowNanos < expiryNanosByUse.getOrDefault(new Use(kind, key), 0L)
        ? key
        : null;
  }

  private static Key computeFirstKey(ScanRange range) {
    Key partition = range.partition();
    return partition.getSizeBytes() + range.startSort().length > Limits.MAX_KEY_BYTES
        ? partition
        : partition.withSort(range.startSort());
  }
}
