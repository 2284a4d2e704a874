package io.intervalkv.storage.wal;

/**
 * The sizes of one {@link WriteAheadLog}.
 *
 * @param segmentBytes the size to which segment files are preallocated; a segment grows beyond it
 *     if a batch is larger or the next segment is not ready
 * @param retainedBytes how much of the log stays on disk for lagging followers, although the state
 *     machines have flushed it
 */
public record LogSettings(int segmentBytes, long retainedBytes) {
  public static final int MIN_SEGMENT_BYTES = 512;
  public static final LogSettings DEFAULT = new LogSettings(32 << 20, 256 << 20);

  /** The physical sector of current disks, and the page that the kernel writes as a whole. */
  private static final int MAX_SECTOR_BYTES = 4096;

  private static final int MIN_SECTOR_BYTES = 64;
  private static final int MIN_SECTORS_PER_SEGMENT = 128;

  public LogSettings {
    if (segmentBytes < MIN_SEGMENT_BYTES) {
      throw new IllegalArgumentException(
          "segmentBytes=" + segmentBytes + " is below the minimum of " + MIN_SEGMENT_BYTES);
    }
    if (retainedBytes < 0) {
      throw new IllegalArgumentException("retainedBytes=" + retainedBytes + " is negative");
    }
  }

  /**
   * Returns the unit that a power loss can destroy while any byte of it is written. No two batches
   * share one. It is 4 KiB, and scales down only with the small segments of simulated disks.
   */
  int getSectorBytes() {
    return Math.clamp(
        Integer.highestOneBit(segmentBytes / MIN_SECTORS_PER_SEGMENT),
        MIN_SECTOR_BYTES,
        MAX_SECTOR_BYTES);
  }
}
