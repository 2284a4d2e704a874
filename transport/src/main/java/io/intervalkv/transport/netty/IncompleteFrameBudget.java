package io.intervalkv.transport.netty;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the input buffers that the clients of one loop hold between reads, apart from the grants
 * of the {@link LargeFrameBudget}. Confined to the loop.
 */
final class IncompleteFrameBudget {
  static final long BUDGET_BYTES = 32 << 20;

  /** Starts with the connection that has received nothing for the longest time. */
  private final Map<NettyConnection, Integer> bytesByConnection = new LinkedHashMap<>();

  private long totalBytes;

  /** Reports that a read of {@code connection} has ended inside a frame. */
  void addConnection(NettyConnection connection) {
    removeConnection(connection);
    int inputBytes = connection.getUngrantedInputBytes();
    bytesByConnection.put(connection, inputBytes);
    totalBytes += inputBytes;
    if (totalBytes > BUDGET_BYTES) {
      bytesByConnection.replaceAll(this::trimInput);
    }
    while (totalBytes > BUDGET_BYTES) {
      NettyConnection oldest = bytesByConnection.keySet().iterator().next();
      removeConnection(oldest);
      oldest.failBothSides(
          "the incomplete frames of all clients exceed the limit of " + BUDGET_BYTES + " bytes");
    }
  }

  void removeConnection(NettyConnection connection) {
    Integer inputBytes = bytesByConnection.remove(connection);
    totalBytes -= inputBytes == null ? 0 : inputBytes;
  }

  private int trimInput(NettyConnection connection, int previousBytes) {
    if (previousBytes > 0) {
      connection.trimInput();
    }
    int inputBytes = connection.getUngrantedInputBytes();
    totalBytes += inputBytes - previousBytes;
    return inputBytes;
  }
}
