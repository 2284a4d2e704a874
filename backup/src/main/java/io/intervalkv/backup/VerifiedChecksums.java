package io.intervalkv.backup;

import java.util.Arrays;

/**
 * The checksums of the parts of one file, from its verification. The writing pass reads the file
 * again, and must not write a row of a part that has changed since. Each checksum covers all
 * earlier parts too, so it identifies its offset. Thread-safe.
 */
final class VerifiedChecksums {
  private int[] checksums = new int[16];
  private int checksumCount;
  private boolean isSorted;

  synchronized void addChecksum(long checksum) {
    if (checksumCount == checksums.length) {
      checksums = Arrays.copyOf(checksums, 2 * checksumCount);
    }
    checksums[checksumCount++] = (int) checksum;
    isSorted = false;
  }

  synchronized boolean containsChecksum(long checksum) {
    if (!isSorted) {
      Arrays.sort(checksums, 0, checksumCount);
      isSorted = true;
    }
    return Arrays.binarySearch(checksums, 0, checksumCount, (int) checksum) >= 0;
  }
}
