package io.intervalkv.client.internal.attempt;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.TransactionTag;
import java.util.Collection;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Learns which plain reads of a session are followed by writes, for the kinds of transactions that
 * have recently had a conflict. Confined to the event loop. See journal/tentative-intents.md.
 */
final class WritePredictor {
  private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(1);

  /**
   * Identifies transactions that probably run the same code.
   *
   * @param bodyClass differs for each lambda expression; null for a transaction without a runner
   */
  record TransactionKind(@Nullable Class<?> bodyClass, TransactionTag tag) {}

  /** The mean share of written keys, for each read call of one kind of transaction. */
  static final class WriteHistory {
    /** All later calls share the last ratio. */
    private static final int CALL_COUNT = 8;

    /** Below this, more of the waits for intents are needless than prevent a conflict. */
    private static final float MIN_WRITE_RATIO = 1 / 3f;

    private static final int SMOOTHING_DIVISOR = 16;

    private final float[] writeRatios = new float[CALL_COUNT];
    private final int[] sampleCounts = new int[CALL_COUNT];

    boolean isWriteLikely(int callIndex) {
      return writeRatios[Math.min(callIndex, CALL_COUNT - 1)] >= MIN_WRITE_RATIO;
    }

    /** Records the entries of an attempt whose body has completed. */
    void recordAttempt(Collection<KeyEntry> entries) {
      int[] readCounts = new int[CALL_COUNT];
      int[] writeCounts = new int[CALL_COUNT];
      for (KeyEntry entry : entries) {
        if (entry.plainCallIndex != KeyEntry.NO_CALL) {
          int index = Math.min(entry.plainCallIndex, CALL_COUNT - 1);
          readCounts[index]++;
          writeCounts[index] += entry.write == null ? 0 : 1;
        }
      }
      for (int index = 0; index < CALL_COUNT; index++) {
        if (readCounts[index] > 0) {
          sampleCounts[index] = Math.min(sampleCounts[index] + 1, SMOOTHING_DIVISOR);
          float ratio = (float) writeCounts[index] / readCounts[index];
          writeRatios[index] += (ratio - writeRatios[index]) / sampleCounts[index];
        }
      }
    }
  }

  private record RangeUse(TransactionKind kind, Key firstKey) {}

  private final ExpiringMap<TransactionKind, WriteHistory> histories =
      new ExpiringMap<>(RETENTION_NANOS);
  private final ExpiringMap<RangeUse, Key> claimKeys = new ExpiringMap<>(RETENTION_NANOS);

  /** Starts or extends the history of {@code kind}, and returns it. */
  WriteHistory recordConflict(TransactionKind kind, long nowNanos) {
    WriteHistory history =
        Objects.requireNonNullElseGet(findHistory(kind, nowNanos), WriteHistory::new);
    histories.putValue(kind, history, nowNanos);
    return history;
  }

  /** Returns null unless {@code kind} has recently had a conflict. */
  @Nullable WriteHistory findHistory(TransactionKind kind, long nowNanos) {
    return histories.findValue(kind, nowNanos);
  }

  /**
   * Records a lost conflict on a row that was scanned and was to be written, as in a queue. Such
   * attempts then take turns before their scan, on the intent of the range's first possible key.
   */
  void recordRangeConflict(TransactionKind kind, ScanRange range, long nowNanos) {
    Key firstKey = computeFirstKey(range);
    claimKeys.putValue(new RangeUse(kind, firstKey), firstKey, nowNanos);
  }

  /** Returns the key to claim before a scan of {@code range}, or null. */
  @Nullable Key findClaimKey(TransactionKind kind, ScanRange range, long nowNanos) {
    return claimKeys.isEmpty()
        ? null
        : claimKeys.findValue(new RangeUse(kind, computeFirstKey(range)), nowNanos);
  }

  private static Key computeFirstKey(ScanRange range) {
    Key partition = range.partition();
    return partition.getSizeBytes() + range.startSort().length > Limits.MAX_KEY_BYTES
        ? partition
        : partition.withSort(range.startSort());
  }
}
