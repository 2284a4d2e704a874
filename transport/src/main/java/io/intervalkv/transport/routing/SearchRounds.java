package io.intervalkv.transport.routing;

import io.intervalkv.protocol.message.Request;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides when a {@link ShardRoute} asks the other replicas for its leader, and with what. */
final class SearchRounds {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Applies while all requests may be queued for intents, which explains the leader's silence. */
  private static final long MAX_QUEUED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

  private long lastRoundNanos;

  /** The expected delay at the first round of the latest search. */
  private long initialDelayNanos;

  /** Until this time, the late replies of a slow leader do not postpone the next round. */
  private long initialDelayExpiryNanos = Long.MIN_VALUE;

  /** Not above the delay of any request, and exact after {@link #updateQueueDelay}. */
  private long minQueueNanos;

  void recordRequest(PendingRequest request, boolean isOnlyRequest) {
    long queueNanos = getQueueDelayNanos(request);
    minQueueNanos = isOnlyRequest ? queueNanos : Math.min(minQueueNanos, queueNanos);
  }

  /** Computes for how long waits for intents can explain the silence of the leader. */
  void updateQueueDelay(RouteRequests requests) {
    minQueueNanos = Long.MAX_VALUE;
    for (PendingRequest request : requests) {
      minQueueNanos = Math.min(minQueueNanos, getQueueDelayNanos(request));
      if (minQueueNanos == 0) {
        break;
      }
    }
  }

  boolean mayAllRequestsQueue() {
    return minQueueNanos > 0;
  }

  void recordRound(long expectedDelayNanos, long nowNanos) {
    if (nowNanos >= initialDelayExpiryNanos) {
      initialDelayNanos = expectedDelayNanos;
      initialDelayExpiryNanos = nowNanos + MAX_INTERVAL_NANOS;
    }
    lastRoundNanos = nowNanos;
  }

  /** Lets the next round start without an interval. */
  void resetInterval() {
    lastRoundNanos = 0;
  }

  boolean hasRecentRound(long nowNanos) {
    return nowNanos - lastRoundNanos < MAX_INTERVAL_NANOS;
  }

  /** Returns the time of the next round without a leader. The interval grows with the silence. */
  long computeDueNanos(long silenceStartNanos) {
    long intervalNanos =
        Math.min(
            Math.max((lastRoundNanos - silenceStartNanos) / 3, MIN_INTERVAL_NANOS),
            MAX_INTERVAL_NANOS);
    return lastRoundNanos == 0 ? 0 : lastRoundNanos + intervalNanos;
  }

  /** Returns the time of the next round while a presumed leader has time to answer. */
  long computeDueNanos(long silenceStartNanos, long expectedDelayNanos) {
    long dueNanos =
        computeDueNanosForDelay(silenceStartNanos, Math.min(expectedDelayNanos, initialDelayNanos));
    return dueNanos < initialDelayExpiryNanos
        ? dueNanos
        : computeDueNanosForDelay(silenceStartNanos, expectedDelayNanos);
  }

  private long computeDueNanosForDelay(long silenceStartNanos, long expectedDelayNanos) {
    // The followers' answers to a round take as long as other replies, a third of that delay.
    long answerNanos = lastRoundNanos == 0 ? 0 : lastRoundNanos + expectedDelayNanos / 3;
    return Math.max(
        Math.max(computeDueNanos(silenceStartNanos), answerNanos),
        Math.max(silenceStartNanos + expectedDelayNanos, lastRoundNanos) + minQueueNanos);
  }

  /** Returns the latest of the smallest requests that {@code replica} is not working on. */
  static @Nullable PendingRequest selectRequest(
      RouteRequests requests, RequestChannel replica, long nowNanos) {
    PendingRequest smallest = null;
    for (PendingRequest request : requests) {
      if ((smallest == null || request.sizeBytes <= smallest.sizeBytes)
          && !request.hasCopyInFlight(replica, nowNanos)) {
        smallest = request;
      }
    }
    return smallest;
  }

  private static long getQueueDelayNanos(PendingRequest request) {
    return request.request instanceof Request.Reserve
        ? request.maxQueueNanos
        : Math.min(request.maxQueueNanos, MAX_QUEUED_DELAY_NANOS);
  }
}
