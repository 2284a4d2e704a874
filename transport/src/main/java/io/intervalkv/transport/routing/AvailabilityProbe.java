package io.intervalkv.transport.routing;

import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Reads one key of a silent shard until a leader answers. This distinguishes a shard without a
 * leader from requests that wait for a held key, and detects recovery without other traffic.
 */
final class AvailabilityProbe implements ShardRequester.ReplyHandler {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Bounds the new probes per second in a large outage. The route repeats a pending one. */
  private static final long TIMEOUT_NANOS_PER_ROUTE = TimeUnit.MILLISECONDS.toNanos(50);

  /** Otherwise all idle clients would probe the last replica of a failed shard forever. */
  private static final long MAX_UNUSED_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final EventLoop loop;
  private final ShardRouter router;
  private final int shardId;
  private boolean isActive;
  private long lastUseNanos;

  AvailabilityProbe(EventLoop loop, ShardRouter router, int shardId) {
    this.loop = loop;
    this.router = router;
    this.shardId = shardId;
  }

  boolean isActive() {
    return isActive;
  }

  void startProbing() {
    recordUse();
    sendProbe();
  }

  /** Keeps the probe running, because a transaction has asked for its result. */
  void recordUse() {
    lastUseNanos = loop.getMonotonicNanos();
  }

  private void sendProbe() {
    isActive = true;
    long timeoutNanos =
        Math.min(
            Math.max(TIMEOUT_NANOS, router.getUnavailableRouteCount() * TIMEOUT_NANOS_PER_ROUTE),
            MAX_UNUSED_NANOS);
    router.sendRequest(
        shardId,
        router.createProbeRequest(shardId),
        loop.getMonotonicNanos() + router.extendTimeout(timeoutNanos),
        this);
  }

  @Override
  public void handleReply(Reply reply) {
    isActive = false;
  }

  @Override
  public void handleTimeout(String lastError) {
    isActive = false;
    if (loop.getMonotonicNanos() - lastUseNanos < MAX_UNUSED_NANOS
        && !router.isClosed()
        && !router.isFull()
        && router.getClusterMap().hasShard(shardId)) {
      sendProbe();
    }
  }
}
