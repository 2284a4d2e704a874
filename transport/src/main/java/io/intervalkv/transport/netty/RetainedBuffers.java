package io.intervalkv.transport.netty;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Lets the connections of one loop keep their enlarged buffers between large frames, within one
 * bound. Growing a buffer again for each frame was over half of a node's allocation.
 */
final class RetainedBuffers {
  private static final long BUDGET_BYTES = 32 << 20;
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;
  private final Map<NettyConnection, Long> bytesByConnection = new LinkedHashMap<>();
  private long totalBytes;

  RetainedBuffers(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns whether {@code connection} may keep buffers of {@code capacityBytes} for now. */
  boolean tryRetain(NettyConnection connection, long capacityBytes) {
    long addedBytes = capacityBytes - bytesByConnection.getOrDefault(connection, 0L);
    if (addedBytes <= 0) {
      return true;
    }
    if (totalBytes + addedBytes > BUDGET_BYTES) {
      return false;
    }
    if (bytesByConnection.isEmpty()) {
      loop.schedule(RETENTION_NANOS, this::shrinkAll);
    }
    bytesByConnection.put(connection, capacityBytes);
    totalBytes += addedBytes;
    return true;
  }

  private void shrinkAll() {
    bytesByConnection.keySet().forEach(NettyConnection::shrinkBuffers);
    bytesByConnection.clear();
    totalBytes = 0;
  }
}
