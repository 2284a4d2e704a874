package io.intervalkv.client.internal.attempt;

import io.intervalkv.protocol.TransactionTag;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Learns which plain reads of a session are followed by writes, for the kinds of transactions that
 * have recently had a conflict. Confined to the event loop. See journal/tentative-intents.md.
 */
final class WritePredictor {
  private static final int MAX_KIND_COUNT = 256;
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
    private long expiryNanos;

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

  final ContendedRanges contendedRanges = new ContendedRanges();

  /** In the order of expiry. */
  private final Map<TransactionKind, WriteHistory> histories = new LinkedHashMap<>();

  /** Starts or extends the history of {@code kind}, and returns it. */
  WriteHistory recordConflict(TransactionKind kind, long nowNanos) {
    WriteHistory history = histories.remove(kind);
    if (history == null) {
      history = new WriteHistory();
    }
    history.expiryNanos = nowNanos + RETENTION_NANOS;
    histories.put(kind, history);
    if (histories.size() > MAX_KIND_COUNT) {
      histories.remove(histories.keySet().iterator().next());
    }
    return history;
  }

  /** Returns null unless {@code kind} has recently had a conflict. */
  @Nullable WriteHistory findHistory(TransactionKind kind, long nowNanos) {
    WriteHistory history = histories.isEmpty() ? null : histories.get(kind);
    if (history != null && nowNanos >= history.expiryNanos) {
      histories.remove(kind);
      return null;
    }
    return history;
  }
}
