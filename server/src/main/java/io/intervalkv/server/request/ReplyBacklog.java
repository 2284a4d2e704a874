package io.intervalkv.server.request;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Bounds the unsent replies of all client connections of one loop. */
final class ReplyBacklog {
  /** A connection with fewer unsent bytes is not tracked. */
  private static final long MIN_TRACKED_BYTES = 64 << 10;

  /** About the delay that large replies add to small ones on the same connection. */
  private static final long MAX_CONNECTION_BYTES = 1 << 20;

  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final long maxBytes;

  /** The unsent bytes of each connection at the last check, plus the bytes added since then. */
  private final Map<ClientConnection, Long> undrainedBytes = new LinkedHashMap<>();

  private boolean isCheckScheduled;

  ReplyBacklog(EventLoop loop, long maxBytes) {
    this.loop = loop;
    this.maxBytes = maxBytes;
  }

  /** Reports that a reply has raised the unsent bytes of {@code connection}. */
  void addReply(ClientConnection connection, long previousBytes, long queuedBytes) {
    if (queuedBytes >= MIN_TRACKED_BYTES) {
      // A new entry cannot count as stalled at the next check, which may follow at once.
      undrainedBytes.compute(
          connection,
          (_, bytes) -> bytes == null ? queuedBytes + 1 : bytes + queuedBytes - previousBytes);
      scheduleCheck();
    }
  }

  /** Returns whether a large reply for {@code connection} may be read from the store now. */
  boolean hasCapacity(ClientConnection connection) {
    return connection.getQueuedBytes() < MAX_CONNECTION_BYTES && sumQueuedBytes() < maxBytes;
  }

  private long sumQueuedBytes() {
    long totalBytes = 0;
    for (ClientConnection connection : undrainedBytes.keySet()) {
      totalBytes += connection.getQueuedBytes();
    }
    return totalBytes;
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !undrainedBytes.isEmpty()) {
      isCheckScheduled = true;
      loop.schedule(CHECK_INTERVAL_NANOS, this::closeStalledConnections);
    }
  }

  /** Clients that do not read would otherwise block the large replies of all others. */
  private void closeStalledConnections() {
    isCheckScheduled = false;
    boolean isFull = sumQueuedBytes() >= maxBytes;
    undrainedBytes.keySet().removeIf(connection -> connection.getQueuedBytes() < MIN_TRACKED_BYTES);
    undrainedBytes.replaceAll(
        (connection, bytes) -> {
          if (isFull && connection.getQueuedBytes() >= bytes) {
            connection.closeUnreadConnection();
          }
          return connection.getQueuedBytes();
        });
    scheduleCheck();
  }
}
