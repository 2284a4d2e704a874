package io.intervalkv.bench.history;

import java.util.List;

/**
 * What a client observed during one attempt. The recorder chooses the numbers that identify
 * transactions, sessions, keys and values. Times may be real or logical; only their order matters.
 *
 * @param id unique in the history; names the transaction in violations
 * @param startTime taken before the attempt began
 * @param endTime taken after the attempt finished, or {@link #NEVER}. For a committed attempt this
 *     is the acknowledgement, so it is {@link #NEVER} if {@code commit} did not report the commit.
 * @param commitVersion 0 unless {@code outcome} is {@link Outcome#COMMITTED}
 * @param reads results from the database, without those of the attempt's own buffered writes
 * @param writes the last write of each key
 */
public record TransactionRecord(
    long id,
    long sessionId,
    long startTime,
    long endTime,
    Outcome outcome,
    long commitVersion,
    List<Read> reads,
    List<Write> writes) {
  public static final long NEVER = Long.MAX_VALUE;

  /** The value id of an absent key and of a delete. */
  public static final long ABSENT = Long.MIN_VALUE;

  /** Whether the writes were applied. */
  public enum Outcome {
    COMMITTED,
    /** Read-only, aborted, rolled back, or abandoned before the commit call. */
    NOT_COMMITTED,
    /** Reads of these writes are not checked, unless an outcome report settles the attempt. */
    UNKNOWN
  }

  /**
   * One key's state as returned to the application.
   *
   * @param startTime taken before the read was issued; the attempt's start time is a lower bound
   */
  public record Read(long key, long writeVersion, long valueId, long startTime) {
    public Read(long key, long writeVersion, long valueId) {
      this(key, writeVersion, valueId, Long.MIN_VALUE);
    }
  }

  /** A put, or a delete if {@code valueId} is {@link #ABSENT}. */
  public record Write(long key, long valueId) {}

  public TransactionRecord {
    if (endTime < startTime || (outcome == Outcome.COMMITTED) != (commitVersion > 0)) {
      throw new IllegalArgumentException(
          "transaction %d is inconsistent: startTime=%d, endTime=%d, outcome=%s, commitVersion=%d"
              .formatted(id, startTime, endTime, outcome, commitVersion));
    }
  }
}
