package io.intervalkv.server.runtime;

import io.intervalkv.server.formation.NodeStartupException;
import io.intervalkv.storage.file.local.DescriptorRetry;
import io.intervalkv.transport.netty.ConnectionLimits;
import io.intervalkv.transport.netty.OpenFileLimit;

/**
 * Divides the limit on open files between the storage engines and the accepted connections, which
 * also get a share of the heap. See docs/flow-control.md.
 */
record DescriptorBudget(int fileCountPerEngine, ConnectionLimits connectionLimits) {
  /** The JVM with its jars, and the 128 connections of the HTTP endpoint. */
  private static final int PROCESS_COUNT = 256;

  /** Selectors, log segments, and the files that an engine writes. */
  private static final int LOOP_COUNT = 32;

  private static final int MIN_ENGINE_COUNT = 20;
  private static final int MIN_RESERVE_COUNT = 32;
  private static final int MIN_SOCKET_COUNT = 320;

  // The heap of an idle connection. See journal/connection-budgets.md.
  private static final int PLAINTEXT_CONNECTION_BYTES = 4 << 10;
  private static final int TLS_CONNECTION_BYTES = 16 << 10;

  static DescriptorBudget createForProcess(int loopCount, boolean hasTls) {
    return divideLimits(
        OpenFileLimit.getMaxCount(), Runtime.getRuntime().maxMemory(), loopCount, hasTls);
  }

  /**
   * Returns whether the limit admits {@code loopCount} loops, and their start finds descriptors.
   */
  static boolean canStartLoops(int loopCount) {
    return loopCount <= computeMaxLoopCount(OpenFileLimit.getMaxCount())
        && DescriptorRetry.hasFreeDescriptors(LOOP_COUNT * loopCount);
  }

  static int computeMaxLoopCount(int maxFileCount) {
    return (maxFileCount - PROCESS_COUNT - MIN_SOCKET_COUNT) / (LOOP_COUNT + MIN_ENGINE_COUNT);
  }

  static DescriptorBudget divideLimits(
      int maxFileCount, long heapBytes, int loopCount, boolean hasTls) {
    int availableCount = maxFileCount - PROCESS_COUNT - LOOP_COUNT * loopCount;
    int missingCount = MIN_SOCKET_COUNT + MIN_ENGINE_COUNT * loopCount - availableCount;
    if (missingCount > 0) {
      throw new NodeStartupException(
          "the limit on open files is %d, but a node with %d loops needs at least %d; raise 'ulimit -n' or LimitNOFILE"
              .formatted(maxFileCount, loopCount, maxFileCount + missingCount));
    }
    int engineCount = Math.max(MIN_ENGINE_COUNT, availableCount / 12 / loopCount);
    int reservedCount = Math.max(MIN_RESERVE_COUNT, availableCount / 64);
    // The node opens as many connections to peers, and for its own requests, as it accepts.
    int sharedCount =
        availableCount
            - engineCount * loopCount
            - reservedCount * (ConnectionLimits.RESERVE_COUNT + 2);
    long heapCount = heapBytes / 8 / (hasTls ? TLS_CONNECTION_BYTES : PLAINTEXT_CONNECTION_BYTES);
    return new DescriptorBudget(
        engineCount,
        new ConnectionLimits(
            (int) Math.min(sharedCount, heapCount),
            Math.clamp(heapCount / 16, MIN_RESERVE_COUNT, reservedCount)));
  }
}
