package io.intervalkv.verification.check;

/** Binary search in arrays with repeated values, where {@code Arrays.binarySearch} is ambiguous. */
final class SortedArrays {
  private SortedArrays() {}

  /** Returns the last index whose value is at most {@code limit}, or -1. */
  static int findLastAtMost(long[] ascendingValues, long limit) {
    int low = 0;
    int high = ascendingValues.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (ascendingValues[middle] <= limit) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }
}
