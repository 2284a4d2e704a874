package io.intervalkv.history;

import java.math.BigInteger;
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
 * @param adds at most one per key, and none for a key in {@code writes}
 */
public record TransactionRecord(
    long id,
    long sessionId,
    long startTime,
    long endTime,
    Outcome outcome,
    long commitVersion,
    List<Read> reads,
    List<Write> writes,
    List<Add> adds,
    List<Scan> scans) {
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
   * @param valueId the value itself if {@code isCounter}
   * @param startTime taken before the read was issued; the attempt's start time is a lower bound
   */
  public record Read(long key, long writeVersion, long valueId, long startTime, boolean isCounter) {
    public Read(long key, long writeVersion, long valueId, long startTime) {
      this(key, writeVersion, valueId, startTime, false);
    }

    public Read(long key, long writeVersion, long valueId) {
      this(key, writeVersion, valueId, Long.MIN_VALUE);
    }
  }

  /** A put or, with {@link #ABSENT}, a delete. A counter's {@code valueId} is its value. */
  public record Write(long key, long valueId, boolean isCounter) {
    public Write(long key, long valueId) {
      this(key, valueId, false);
    }
  }

  /** An add to a counter, whose result must be from {@code min} through {@code max}. */
  public record Add(long key, long delta, long min, long max) {
    public boolean isAllowedAt(BigInteger value) {
      BigInteger result = value.add(BigInteger.valueOf(delta));
      return result.bitLength() < Long.SIZE
          && result.longValue() >= min
          && result.longValue() <= max;
    }
  }

  /**
   * Declares every key from {@code firstKey} through {@code lastKey} absent, unless {@code rows}
   * has it. The recorder numbers the keys so that each scanned range is contiguous.
   */
  public record Scan(long firstKey, long lastKey, List<Read> rows, long startTime) {}

  /** An attempt without adds and scans. */
  public TransactionRecord(
      long id,
      long sessionId,
      long startTime,
      long endTime,
      Outcome outcome,
      long commitVersion,
      List<Read> reads,
      List<Write> writes) {
    this(
        id,
        sessionId,
        startTime,
        endTime,
        outcome,
        commitVersion,
        reads,
        writes,
        List.of(),
        List.of());
  }

  public TransactionRecord {
    if (endTime < startTime || (outcome == Outcome.COMMITTED) != (commitVersion > 0)) {
      throw new IllegalArgumentException(
          "transaction %d is inconsistent: startTime=%d, endTime=%d, outcome=%s, commitVersion=%d"
              .formatted(id, startTime, endTime, outcome, commitVersion));
    }
  }
}
