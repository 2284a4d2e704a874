package io.intervalkv.protocol;

import java.util.concurrent.TimeUnit;

/** Size and time limits that clients and servers both enforce. */
public final class Limits {
  /** Applies to the sum of the namespace (in UTF-8), the partition key and the sort key. */
  public static final int MAX_KEY_BYTES = 4 * 1024;

  public static final int MAX_VALUE_BYTES = 4 * 1024 * 1024;

  /** Applies to the sum of the distinct keys that were read or written and the written values. */
  public static final int MAX_TRANSACTION_BYTES = 16 * 1024 * 1024;

  /** Applies to the distinct keys that were read or written, plus one for each scanned page. */
  public static final int MAX_TRANSACTION_KEY_COUNT = 10_000;

  public static final long MAX_TRANSACTION_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A node whose bounds of the cluster time are further apart is not synchronized. */
  public static final long MAX_TIME_UNCERTAINTY_MICROS = TimeUnit.MILLISECONDS.toMicros(250);

  /**
   * How far a version can be ahead of the highest upper bound of the cluster time. Clients rely on
   * it to limit the wait before an acknowledgement.
   */
  public static final long MAX_VERSION_LEAD_MICROS = TimeUnit.MILLISECONDS.toMicros(20);

  /** A node's bounds of the cluster time exclude a longer jump or pause of its raw clock. */
  public static final long MAX_CLOCK_JUMP_MICROS = TimeUnit.SECONDS.toMicros(4);

  /** A shard refuses a version or an id that is further ahead of its cluster time. */
  public static final long MAX_CLOCK_LEAD_MICROS = 10_000_000;

  /** The most rows in one reply to a scan or an enumeration. */
  public static final int MAX_PAGE_ROW_COUNT = 10_000;

  /** How long a pinned snapshot can last without a renewal. */
  public static final long MAX_PIN_MICROS = TimeUnit.HOURS.toMicros(24);

  /**
   * The shortest retention of an idempotency key. An older call starts no attempt, because the
   * fence that has ended it may have expired.
   */
  public static final int MIN_IDEMPOTENCY_RETENTION_SECONDS = 600;

  public static final int MAX_PIN_COUNT = 256;

  /** Holds the largest transaction, its encoding overhead and a log entry's other commands. */
  public static final int MAX_FRAME_BYTES = 20 * 1024 * 1024;

  private Limits() {}

  /** Throws {@link LimitExceededException} if {@code actual} is above {@code limit}. */
  public static void checkLimit(String quantity, long actual, long limit) {
    if (actual > limit) {
      throw new LimitExceededException(quantity, actual, limit);
    }
  }
}
