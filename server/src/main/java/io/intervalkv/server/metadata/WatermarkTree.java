package io.intervalkv.server.metadata;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * One shard's node in the tree that computes the resolved watermark. The metadata shard is the
 * root. Each shard reports the minimum of its subtree to its parent, and gets the watermark in
 * return. A report stays true forever, so reports are not logged, and a new leader's minimum is
 * merely low.
 *
 * <p>The children of a node divide its data shards into equal runs, and each is the middle of its
 * run. Consecutive shards share their nodes, so this spreads the inner tree nodes over the cluster.
 */
public final class WatermarkTree {
  private static final int MIN_CHILD_COUNT = 3;
  private static final int MAX_CHILD_COUNT = 16;

  /** Twice the default interval of the reports. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final int parentId;
  private final Map<Integer, Long> reportsByChildId = new TreeMap<>();
  private final Map<Integer, Long> silenceStartNanosByChildId = new TreeMap<>();

  public WatermarkTree(ClusterMap map, int shardId) {
    List<Integer> descendantIds = map.getDataShards().stream().map(ShardInfo::shardId).toList();
    int childCount =
        Math.clamp(
            (long) Math.ceil(Math.sqrt(descendantIds.size())), MIN_CHILD_COUNT, MAX_CHILD_COUNT);
    int ancestorId = ClusterMap.METADATA_SHARD_ID;
    int currentId = ClusterMap.METADATA_SHARD_ID;
    while (currentId != shardId) {
      List<Integer> run =
          splitIntoRuns(descendantIds, childCount).stream()
              .filter(candidate -> candidate.contains(shardId))
              .findFirst()
              .orElseThrow(() -> new IllegalArgumentException("unknown shardId=" + shardId));
      ancestorId = currentId;
      descendantIds = new ArrayList<>(run);
      currentId = descendantIds.remove(/* index */ run.size() / 2);
    }
    parentId = ancestorId;
    for (List<Integer> run : splitIntoRuns(descendantIds, childCount)) {
      reportsByChildId.put(run.get(run.size() / 2), 0L);
    }
  }

  private static List<List<Integer>> splitIntoRuns(List<Integer> shardIds, int maxRunCount) {
    int runCount = Math.min(maxRunCount, shardIds.size());
    List<List<Integer>> runs = new ArrayList<>();
    for (int index = 0; index < runCount; index++) {
      runs.add(
          shardIds.subList(
              index * shardIds.size() / runCount, (index + 1) * shardIds.size() / runCount));
    }
    return runs;
  }

  /** Returns the shard to which a data shard reports. */
  public int getParentId() {
    return parentId;
  }

  /** Returns false, and records nothing, if {@code report} is not from a child. */
  public boolean recordReport(Request.ReportResolved report) {
    silenceStartNanosByChildId.remove(report.shardId());
    return reportsByChildId.computeIfPresent(
            report.shardId(), (_, micros) -> Math.max(micros, report.resolvedBeforeMicros()))
        != null;
  }

  /**
   * Passes each child that has stopped reporting to {@code visitor}. Its silence counts from the
   * first call after its last report, so each report must be followed by a call.
   */
  public void visitSilentChildren(long nowNanos, IntConsumer visitor) {
    for (int childId : reportsByChildId.keySet()) {
      long startNanos = silenceStartNanosByChildId.computeIfAbsent(childId, _ -> nowNanos);
      if (nowNanos - startNanos > MAX_SILENCE_NANOS) {
        visitor.accept(childId);
      }
    }
  }

  /** Returns the minimum of all descendants, or {@link Long#MAX_VALUE} if there is none. */
  public long computeMinimumMicros() {
    return reportsByChildId.values().stream().reduce(Long.MAX_VALUE, Math::min);
  }
}
