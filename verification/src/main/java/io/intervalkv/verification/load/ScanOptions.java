package io.intervalkv.verification.load;

import io.intervalkv.verification.history.KeyNames;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a scan. The strings are ASCII, so they compare like their bytes.
 *
 * @param start the lowest sort key, inclusive
 * @param end exclusive; null selects the end of the partition
 */
record ScanOptions(
    String start, @Nullable String end, String prefix, int pageRowCount, boolean isReverse) {
  /** Returns whether the scan covers the key {@code name}, which has a sort key. */
  boolean isSelected(String name) {
    String sort = name.substring(name.indexOf(KeyNames.SORT_SEPARATOR) + 1);
    return sort.startsWith(prefix)
        && sort.compareTo(start) >= 0
        && (end == null || sort.compareTo(end) < 0);
  }
}
