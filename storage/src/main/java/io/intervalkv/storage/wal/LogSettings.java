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

  public LogSettings {
    if (segmentBytes < MIN_SEGMENT_BYTES) {
      throw new IllegalArgumentException(
          "segmentBytes=" + segmentBytes + " is below the minimum of " + MIN_SEGMENT_BYTES);
    }
    if (retainedBytes < 0) {
      throw new IllegalArgumentException("retainedBytes=" + retainedBytes + " is negative");
    }
  }
}
