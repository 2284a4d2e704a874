package io.intervalkv.client;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ScanRange;
import java.util.Arrays;
import java.util.Objects;

/**
 * Selects rows of one partition, in the unsigned order of their sort keys. The methods that set a
 * bound only ever narrow the range.
 *
 * @param limit the most rows in one {@link ScanPage}, from 1 to 10,000
 */
public record ScanQuery(ScanRange range, int limit, boolean isReverse) {
  public static final int DEFAULT_LIMIT = 1000;

  public ScanQuery {
    if (limit < 1 || limit > Limits.MAX_PAGE_ROW_COUNT) {
      throw new IllegalArgumentException(
          "limit=" + limit + " is outside 1 to " + Limits.MAX_PAGE_ROW_COUNT);
    }
  }

  /** Selects all rows of {@code partition}, a key without a sort key, in ascending order. */
  public static ScanQuery of(Key partition) {
    return new ScanQuery(new ScanRange(partition, new byte[0], null), DEFAULT_LIMIT, false);
  }

  /** Excludes the sort keys below {@code startSort}. */
  public ScanQuery withStart(byte[] startSort) {
    return Arrays.compareUnsigned(startSort, range.startSort()) <= 0
        ? this
        : withRange(new ScanRange(range.partition(), startSort.clone(), range.endSort()));
  }

  /** Excludes the sort keys at or above {@code endSort}. */
  public ScanQuery withEnd(byte[] endSort) {
    return range.endSort() != null && Arrays.compareUnsigned(endSort, range.endSort()) >= 0
        ? this
        : withRange(new ScanRange(range.partition(), range.startSort(), endSort.clone()));
  }

  /** Excludes the sort keys that do not start with {@code prefix}. */
  public ScanQuery withPrefix(byte[] prefix) {
    int length = prefix.length;
    while (length > 0 && prefix[length - 1] == (byte) 0xFF) {
      length--;
    }
    if (length == 0) {
      return withStart(prefix);
    }
    byte[] endSort = Arrays.copyOf(prefix, length);
    endSort[length - 1]++;
    return withStart(prefix).withEnd(endSort);
  }

  public ScanQuery withLimit(int newLimit) {
    return new ScanQuery(range, newLimit, isReverse);
  }

  public ScanQuery withReverse(boolean newIsReverse) {
    return new ScanQuery(range, limit, newIsReverse);
  }

  /** Excludes {@code lastKey} and the keys that precede it in this query's direction. */
  public ScanQuery withStartAfter(Key lastKey) {
    ScanRange rest = range.getPartAfter(lastKey, isReverse);
    return isReverse
        ? withEnd(Objects.requireNonNull(rest.endSort()))
        : withStart(rest.startSort());
  }

  private ScanQuery withRange(ScanRange newRange) {
    return new ScanQuery(newRange, limit, isReverse);
  }
}
