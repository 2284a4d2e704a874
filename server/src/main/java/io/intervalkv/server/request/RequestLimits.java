package io.intervalkv.server.request;

/**
 * The bounds of one loop on unanswered requests. Beyond them it refuses reads and prepares; reads
 * already at half of {@code maxUnansweredCount}. Decisions and recovery requests are always served,
 * because they release resources.
 *
 * @param maxUnansweredBytes applies separately to large prepares, to other requests and to unsent
 *     replies
 */
public record RequestLimits(int maxUnansweredCount, long maxUnansweredBytes) {
  public static final RequestLimits DEFAULT = new RequestLimits(16_384, 64L << 20);
}
