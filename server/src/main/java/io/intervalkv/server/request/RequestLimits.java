package io.intervalkv.server.request;

import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.runtime.FlowControlSettings;

/**
 * The bounds of one loop on unanswered requests. Beyond them it refuses reads and prepares; reads
 * already at half of {@code maxUnansweredCount}. Decisions and recovery requests are always served,
 * because they release resources.
 *
 * @param maxUnansweredBytes applies separately to large prepares, to other requests and to unsent
 *     replies
 * @param minLargeBytes the size of a prepare, or of the values of a reply, from which it is queued
 * @param largeWindowBytes the size of the large prepares, and of the large reads, that run at a
 *     time
 */
public record RequestLimits(
    int maxUnansweredCount, long maxUnansweredBytes, int minLargeBytes, int largeWindowBytes) {
  /** The window is about 10 ms of a disk or a link with 200 MB/s. See journal/large-values.md. */
  public static final RequestLimits DEFAULT =
      new RequestLimits(16_384, 64L << 20, FlowControlSettings.DEFAULT.minLargeBytes(), 2 << 20);

  /** Even the smallest node has the memory for this many. */
  private static final int MIN_PAGE_COUNT = 4;

  /**
   * Returns how many pages are read at a time. The size of one is unknown until then, and it can
   * exceed its limit by a whole value.
   */
  public int getMaxPageCount() {
    return (int) Math.max(MIN_PAGE_COUNT, maxUnansweredBytes / Limits.MAX_VALUE_BYTES);
  }

  public RequestLimits limitUnansweredBytes(long maxBytes) {
    return new RequestLimits(
        maxUnansweredCount,
        Math.min(maxUnansweredBytes, maxBytes),
        minLargeBytes,
        largeWindowBytes);
  }
}
