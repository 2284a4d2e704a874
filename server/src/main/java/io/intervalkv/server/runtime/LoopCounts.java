package io.intervalkv.server.runtime;

import io.intervalkv.server.formation.ClusterSettings;
import io.intervalkv.server.formation.ClusterSource;
import io.intervalkv.server.formation.KnownCluster;
import io.intervalkv.server.formation.NodeRecord;
import io.intervalkv.transport.netty.OpenFileLimit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The loop count of a node that was started without one. See journal/loop-count.md. */
public final class LoopCounts {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoopCounts.class);
  private static final int CORES_PER_LOOP = 2;
  private static final long HEAP_BYTES_PER_LOOP = 128 << 20;
  private static final int MAX_DEFAULT_LOOP_COUNT = 16;

  private LoopCounts() {}

  /** Returns the loop count for this process's cores, heap and limit on open files. */
  public static int computeProcessLoopCount() {
    Runtime runtime = Runtime.getRuntime();
    return computeLoopCount(
        runtime.availableProcessors(), runtime.maxMemory(), OpenFileLimit.getMaxCount());
  }

  static int computeLoopCount(int coreCount, long heapBytes, int maxFileCount) {
    long maxLoopCount =
        Math.min(
            heapBytes / HEAP_BYTES_PER_LOOP, DescriptorBudget.computeMaxLoopCount(maxFileCount));
    return Math.clamp(
        Math.min(coreCount / CORES_PER_LOOP, maxLoopCount), 1, MAX_DEFAULT_LOOP_COUNT);
  }

  /**
   * Returns the count for an empty directory. A loop without replicas would waste its share of the
   * memory.
   */
  static int selectForNewNode(int processLoopCount, ClusterSource source) {
    return source instanceof ClusterSettings settings
        ? Math.min(
            processLoopCount, computeMeanReplicaCount(settings, settings.initialNodes().size()))
        : processLoopCount;
  }

  /**
   * Returns the count for a member's directory, which is at least the stored one.
   *
   * @param hasSpaceForCopy tells whether the disk can hold a second copy of the data. Moves between
   *     loops need up to that, on all members of a shard at about the same time.
   */
  static int selectForMember(
      int processLoopCount, NodeRecord record, BooleanSupplier hasSpaceForCopy) {
    KnownCluster cluster = record.requireCluster();
    int storedLoopCount = record.requireMember().loopCount();
    int loopCount =
        Math.min(
            processLoopCount,
            computeMeanReplicaCount(
                cluster.founding().settings(), cluster.map().getNodes().size()));
    if (loopCount > storedLoopCount && !hasSpaceForCopy.getAsBoolean()) {
      LOGGER.warn(
          "The node keeps loop count {}, because its disk has no space for a copy of its data. --loops {} raises it nevertheless",
          storedLoopCount,
          loopCount);
      return storedLoopCount;
    }
    return Math.max(loopCount, storedLoopCount);
  }

  private static int computeMeanReplicaCount(ClusterSettings settings, int nodeCount) {
    return Math.ceilDiv(
        settings.shardCount() * Math.min(settings.replicationFactor(), nodeCount), nodeCount);
  }
}
