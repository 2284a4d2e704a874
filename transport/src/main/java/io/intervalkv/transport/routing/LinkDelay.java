package io.intervalkv.transport.routing;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Estimates the round trip to a cluster as the lowest recent latency. One fast reply lowers it, so
 * neither a stall nor a slow shard delays the detection of an outage.
 */
final class LinkDelay {
  /** A request may need a redirect, and a new connection with TCP, TLS and the handshake. */
  private static final int TIMEOUT_ROUND_TRIP_COUNT = 5;

  private static final long MIN_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MIN_PERIOD_SAMPLE_COUNT = 2;

  private static final int MAX_EXPIRED_COUNT = 64;

  /** If the link slows down until all requests expire, only their late replies show that. */
  private final Map<Long, Long> startNanosByExpiredId = new LinkedHashMap<>();

  private long previousMinNanos = Long.MAX_VALUE;
  private long minNanos;
  private long periodStartNanos;
  private int sampleCount;

  /** Sets the estimate that applies until the first sample. */
  void recordConnection(long firstReplyDelayNanos) {
    // That reply has followed the handshake.
    minNanos = firstReplyDelayNanos / 2;
  }

  void recordExpiry(PendingRequest request) {
    if (startNanosByExpiredId.size() == MAX_EXPIRED_COUNT) {
      startNanosByExpiredId.remove(startNanosByExpiredId.keySet().iterator().next());
    }
    startNanosByExpiredId.put(request.requestId, request.startNanos);
  }

  void recordLateReply(long requestId, long nowNanos) {
    Long startNanos = startNanosByExpiredId.remove(requestId);
    if (startNanos != null) {
      addSample(nowNanos - startNanos, nowNanos);
    }
  }

  void addSample(long latencyNanos, long nowNanos) {
    if (sampleCount == MIN_PERIOD_SAMPLE_COUNT && nowNanos - periodStartNanos >= MIN_PERIOD_NANOS) {
      previousMinNanos = minNanos;
      sampleCount = 0;
    }
    if (sampleCount == 0) {
      periodStartNanos = nowNanos;
      minNanos = latencyNanos;
    }
    minNanos = Math.min(minNanos, latencyNanos);
    sampleCount = Math.min(sampleCount + 1, MIN_PERIOD_SAMPLE_COUNT);
  }

  /** See {@link ShardRouter#extendTimeout}. */
  long extendTimeout(long timeoutNanos) {
    return Math.max(timeoutNanos, TIMEOUT_ROUND_TRIP_COUNT * Math.min(minNanos, previousMinNanos));
  }
}
