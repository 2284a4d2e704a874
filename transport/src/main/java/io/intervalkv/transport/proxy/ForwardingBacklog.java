package io.intervalkv.transport.proxy;

import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Bounds the frames that one loop of a proxy holds for slow sessions and nodes. */
final class ForwardingBacklog {
  static final long MAX_CONNECTION_BYTES = 256 << 10;
  static final long MAX_TOTAL_BYTES = 64 << 20;
  static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;

  /** The connections with a backlog, and their delivered bytes at the last check. */
  private final Map<ForwardedConnection, Long> deliveredBytes = new LinkedHashMap<>();

  ForwardingBacklog(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns whether the sender of the frames for {@code target} must pause. */
  boolean isFull(Connection target) {
    return target.getQueuedBytes() >= MAX_CONNECTION_BYTES;
  }

  void recordFrame(ForwardedConnection connection) {
    if (connection.getQueuedBytes() >= MAX_CONNECTION_BYTES) {
      if (deliveredBytes.isEmpty()) {
        loop.schedule(CHECK_INTERVAL_NANOS, this::closeStalledConnections);
      }
      // A new entry cannot count as stalled at the next check, which may follow at once.
      deliveredBytes.putIfAbsent(connection, Long.MIN_VALUE);
    }
  }

  private void closeStalledConnections() {
    deliveredBytes
        .keySet()
        .removeIf(connection -> connection.getQueuedBytes() < MAX_CONNECTION_BYTES);
    long totalBytes =
        deliveredBytes.keySet().stream().mapToLong(ForwardedConnection::getQueuedBytes).sum();
    deliveredBytes.replaceAll(
        (connection, previousBytes) -> {
          if (totalBytes > MAX_TOTAL_BYTES && connection.getDeliveredBytes() <= previousBytes) {
            connection.handleFailure(
                "the connection is stalled, and the unsent frames of the proxy exceed "
                    + MAX_TOTAL_BYTES
                    + " bytes");
          }
          return connection.getDeliveredBytes();
        });
    if (!deliveredBytes.isEmpty()) {
      loop.schedule(CHECK_INTERVAL_NANOS, this::closeStalledConnections);
    }
  }
}
