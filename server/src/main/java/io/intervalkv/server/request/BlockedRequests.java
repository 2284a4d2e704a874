package io.intervalkv.server.request;

/**
 * Counts the requests of one loop that wait for an overdue decision or an election. They have their
 * own bound, so that the outage of another shard neither throttles this loop nor fills its queues.
 *
 * <p>It also counts the reads in the queues of intents. They use only memory, so they stay within
 * the loop's ordinary bound in bytes.
 */
final class BlockedRequests {
  private final int maxCount;
  private final long maxBytes;
  private int requestCount;
  private long totalBytes;
  private int intentWaiterCount;

  BlockedRequests(RequestLimits limits) {
    maxCount = limits.maxUnansweredCount() / 4;
    maxBytes = limits.maxUnansweredBytes() / 4;
  }

  boolean tryAddRequest(int bytes) {
    if (requestCount >= maxCount || totalBytes >= maxBytes) {
      return false;
    }
    requestCount++;
    totalBytes += bytes;
    return true;
  }

  void removeRequest(int bytes) {
    requestCount--;
    totalBytes -= bytes;
  }

  void addIntentWaiters(int count) {
    intentWaiterCount += count;
  }

  int getCount() {
    return requestCount + intentWaiterCount;
  }

  long getBytes() {
    return totalBytes;
  }
}
