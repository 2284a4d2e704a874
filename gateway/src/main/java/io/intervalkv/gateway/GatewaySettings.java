package io.intervalkv.gateway;

import io.intervalkv.protocol.ArgumentChecks;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;

/**
 * The configuration of one gateway.
 *
 * @param listenAddress port 0 selects a free port
 * @param cluster nodes of the cluster, and the TLS directory of both sides of the gateway
 * @param isListenerPlaintext whether the listener ignores the TLS directory
 * @param isInsecure allows a plaintext listener on an address other than loopback
 * @param loopCount the count of event loops, each with one client session and one thread for gRPC
 * @param maxCallCount the most streams and outcome queries in progress
 * @param maxBufferedBytes the most bytes of requests and responses that all calls retain together
 */
public record GatewaySettings(
    NodeAddress listenAddress,
    ConnectString cluster,
    boolean isListenerPlaintext,
    boolean isInsecure,
    int loopCount,
    int maxCallCount,
    long maxBufferedBytes) {
  public static final int DEFAULT_MAX_CALL_COUNT = 20_000;

  /** Holds the largest transaction with its encoding overhead. */
  public static final int MAX_MESSAGE_BYTES = Limits.MAX_FRAME_BYTES;

  private static final int MAX_LOOP_COUNT = 256;

  public GatewaySettings {
    ArgumentChecks.checkRange("--loops", loopCount, 1, MAX_LOOP_COUNT);
    ArgumentChecks.checkMinimum("--max-calls", maxCallCount, 1);
    if (maxBufferedBytes < MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "the buffer limit of %d bytes is below the message limit of %d bytes"
              .formatted(maxBufferedBytes, MAX_MESSAGE_BYTES));
    }
  }

  /**
   * Returns one loop per 8 cores, and at most 8. The calls of different loops share no packet and
   * no wake-up; see journal/gateway.md.
   */
  public static int getDefaultLoopCount() {
    return Math.clamp(Runtime.getRuntime().availableProcessors() / 8, 1, 8);
  }

  /** Returns an eighth of the heap, because the client and the codecs copy each value. */
  public static long getDefaultMaxBufferedBytes() {
    return Math.max(MAX_MESSAGE_BYTES, Runtime.getRuntime().maxMemory() / 8);
  }
}
