package io.intervalkv.verification.history;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The names of keys in a record, and the invariants that a name implies. A name is {@code
 * partition} or {@code partition#sort}. Names that differ only in their last part form a group.
 */
public final class KeyNames {
  /** The amounts of a group of accounts add up to 0. An absent account holds 0. */
  public static final String ACCOUNT_PREFIX = "account/";

  /** At most {@link #BOOKING_CAPACITY} keys of a group of slots are present. */
  public static final String SLOT_PREFIX = "slot/";

  /** Like accounts, and each counter is at most {@link #COUNTER_BOUND} in absolute value. */
  public static final String COUNTER_PREFIX = "counter/";

  /** These keys have values of up to the size limit. */
  public static final String LARGE_PREFIX = "large/";

  public static final long COUNTER_BOUND = 6;
  public static final int GROUP_SIZE = 5;
  public static final int BOOKING_CAPACITY = 2;
  public static final char SORT_SEPARATOR = '#';

  private KeyNames() {}

  public static boolean hasInvariant(String key) {
    return key.startsWith(ACCOUNT_PREFIX)
        || key.startsWith(SLOT_PREFIX)
        || key.startsWith(COUNTER_PREFIX);
  }

  /** Returns the name up to and including its last separator. */
  public static String getGroup(String key) {
    return key.substring(0, Math.max(key.lastIndexOf('/'), key.lastIndexOf(SORT_SEPARATOR)) + 1);
  }

  /** Returns the keys of {@code group}, which ends with a separator. */
  public static List<String> listKeys(String group) {
    return IntStream.range(0, GROUP_SIZE).mapToObj(index -> group + index).toList();
  }
}
