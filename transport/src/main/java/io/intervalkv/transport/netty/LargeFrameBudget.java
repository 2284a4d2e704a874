package io.intervalkv.transport.netty;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the memory of the large frames that the clients of one loop are sending at a time. The
 * other connections get no credit, so their frames wait in the senders. Confined to the loop.
 */
final class LargeFrameBudget {
  /** Exceeds the largest frame. */
  private static final long BUDGET_BYTES = 32 << 20;

  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop loop;
  private final Map<NettyConnection, Integer> grantedFrames = new LinkedHashMap<>();
  private final Map<NettyConnection, Integer> waitingFrames = new LinkedHashMap<>();

  /** The connections with a grant that have received nothing since the last check. */
  private final Set<NettyConnection> silentConnections = new LinkedHashSet<>();

  private long grantedBytes;
  private boolean isCheckScheduled;

  LargeFrameBudget(EventLoop loop) {
    this.loop = loop;
  }

  /** Reports that {@code connection} has received a part of a frame of {@code frameBytes}. */
  void addPart(NettyConnection connection, int frameBytes) {
    if (grantedFrames.containsKey(connection)) {
      silentConnections.remove(connection);
    } else if (waitingFrames.putIfAbsent(connection, frameBytes) == null) {
      grantFrames();
      connection.setWaitingForMemory(waitingFrames.containsKey(connection));
    }
  }

  /** Reports that the frame of {@code connection} is complete or abandoned. */
  void removeFrame(NettyConnection connection) {
    Integer frameBytes = grantedFrames.remove(connection);
    grantedBytes -= frameBytes == null ? 0 : frameBytes;
    silentConnections.remove(connection);
    if (waitingFrames.remove(connection) != null) {
      connection.setWaitingForMemory(false);
    }
    grantFrames();
  }

  int getGrantedBytes(NettyConnection connection) {
    return grantedFrames.getOrDefault(connection, 0);
  }

  private void grantFrames() {
    while (!waitingFrames.isEmpty()) {
      Map.Entry<NettyConnection, Integer> first = waitingFrames.entrySet().iterator().next();
      NettyConnection connection = first.getKey();
      int frameBytes = first.getValue();
      if (grantedBytes + frameBytes > BUDGET_BYTES) {
        scheduleCheck();
        return;
      }
      waitingFrames.remove(connection);
      grantedFrames.put(connection, frameBytes);
      grantedBytes += frameBytes;
      connection.setWaitingForMemory(false);
    }
  }

  private void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      silentConnections.addAll(grantedFrames.keySet());
      loop.schedule(CHECK_INTERVAL_NANOS, this::closeSilentConnections);
    }
  }

  /** A client that stopped in the middle of a frame would otherwise block the waiting ones. */
  private void closeSilentConnections() {
    List<NettyConnection> connections =
        waitingFrames.isEmpty() ? List.of() : List.copyOf(silentConnections);
    silentConnections.clear();
    for (NettyConnection connection : connections) {
      connection.failBothSides(
          "no further bytes of a large frame while other connections wait for memory");
    }
    isCheckScheduled = false;
    grantFrames();
  }
}
