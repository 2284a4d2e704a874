package io.intervalkv.storage.state;

/**
 * Ends a page after {@code maxRowCount} rows, or with the key at which the visited keys and values
 * reach {@code targetBytes}. Absent keys count as visited, to bound the work. A page also ends
 * after it has read a few megabytes of other versions.
 */
public record PageLimits(int maxRowCount, int targetBytes) {}
