package io.intervalkv.storage.wal;

/**
 * The sizes of one {@link WriteAheadLog}.
 *
 * @param segmentBytes the size to which segment files are preallocated; a segment grows beyond it
 *     if a batch is larger or the next segment is not ready
 * @param retainedBytes how much of the log stays on disk for lagging followers, although the state
 *     machines have flushed it
 * @param sectorBytes the unit that a power loss can destroy while any byte of it is written. No two
 *     batches share one.
 * @param maxLoadedBytes how much of the unflushed entries recovery keeps in memory
 * @param maxDictionaryBytes the memory for the values against which later ones are compressed
 * @param maxIndexBytes the memory for the addresses of the latest entries
 */
public record LogSettings(
    int segmentBytes,
    long retainedBytes,
    int sectorBytes,
    long maxLoadedBytes,
    int maxDictionaryBytes,
    long maxIndexBytes) {
  public static final int MIN_SEGMENT_BYTES = 512;
  public static final LogSettings DEFAULT = new LogSettings(32 << 20, 256 << 20);

  /** The physical sector of current disks, and the page that the kernel writes as a whole. */
  static final int MAX_SECTOR_BYTES = 4096;

  private static final int MIN_SCALED_SECTOR_BYTES = 64;
  private static final long DEFAULT_MAX_LOADED_BYTES = 4 << 20;
  private static final long DEFAULT_MAX_INDEX_BYTES = 64 << 20;
  private static final int MIN_SECTORS_PER_SEGMENT = 128;

  public LogSettings {
    if (segmentBytes < MIN_SEGMENT_BYTES) {
      throw new IllegalArgumentException(
          "segmentBytes=" + segmentBytes + " is below the minimum of " + MIN_SEGMENT_BYTES);
    }
    if (retainedBytes < 0) {
      throw new IllegalArgumentException("retainedBytes=" + retainedBytes + " is negative");
    }
    if (Integer.bitCount(sectorBytes) != 1
        || sectorBytes < BatchFormat.ALIGNMENT_BYTES
        || sectorBytes > MAX_SECTOR_BYTES) {
      throw new IllegalArgumentException(
          "sectorBytes=%d is not a power of two from %d to %d"
              .formatted(sectorBytes, BatchFormat.ALIGNMENT_BYTES, MAX_SECTOR_BYTES));
    }
  }

  /** The sectors have 4 KiB, and scale down only with the small segments of simulated disks. */
  public LogSettings(int segmentBytes, long retainedBytes) {
    this(
        segmentBytes,
        retainedBytes,
        Math.clamp(
            Integer.highestOneBit(segmentBytes / MIN_SECTORS_PER_SEGMENT),
            MIN_SCALED_SECTOR_BYTES,
            MAX_SECTOR_BYTES),
        DEFAULT_MAX_LOADED_BYTES,
        /* maxDictionaryBytes= */ segmentBytes / 2,
        DEFAULT_MAX_INDEX_BYTES);
  }

  public LogSettings withSectorBytes(int newSectorBytes) {
    return new LogSettings(
        segmentBytes,
        retainedBytes,
        newSectorBytes,
        maxLoadedBytes,
        maxDictionaryBytes,
        maxIndexBytes);
  }

  public LogSettings withMaxLoadedBytes(long newMaxLoadedBytes) {
    return new LogSettings(
        segmentBytes,
        retainedBytes,
        sectorBytes,
        newMaxLoadedBytes,
        maxDictionaryBytes,
        maxIndexBytes);
  }

  /** Returns settings whose dictionary has at most {@code memoryBytes}. */
  public LogSettings limitDictionary(long memoryBytes) {
    return new LogSettings(
        segmentBytes,
        retainedBytes,
        sectorBytes,
        maxLoadedBytes,
        (int) Math.min(maxDictionaryBytes, memoryBytes),
        maxIndexBytes);
  }

  /** Returns settings whose index has at most {@code memoryBytes}. */
  public LogSettings limitIndex(long memoryBytes) {
    return new LogSettings(
        segmentBytes,
        retainedBytes,
        sectorBytes,
        maxLoadedBytes,
        maxDictionaryBytes,
        Math.min(maxIndexBytes, memoryBytes));
  }
}
