package io.intervalkv.transport.routing;

import io.intervalkv.protocol.flow.Priorities;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Raises the priorities of reads that a full queue has refused. Nodes serve pages and large values
 * by priority, so newer reads would otherwise starve one with a low draw.
 */
final class PriorityAging {
  /** With more, the backlog of a busy session would outrank the reads of a nearly idle one. */
  private static final int MAX_INCREASE = 2 * Priorities.SCALE;

  /** Reads with long timeouts age as fast as those with the default one. */
  private static final long MAX_AGING_NANOS = TimeUnit.MILLISECONDS.toNanos(7500);

  private static final int MAX_SAMPLE_COUNT = 32;

  /** Exceeds the longest backoff of a refused request. */
  private static final long BACKLOG_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private int sampleCount;
  private double meanPriority;

  /** For each route whose queue was full, until when refused requests may be waiting. */
  private final Map<ShardRoute, Long> backlogEndNanosByRoute = new HashMap<>();

  /**
   * Records the priority of a new request. It lowers that of a scan behind refused requests, which
   * then run in the order of their age.
   */
  void addRequest(PendingRequest request) {
    if (request.priority == RequestFrame.ADMITTED) {
      return;
    }
    sampleCount = Math.min(sampleCount + 1, MAX_SAMPLE_COUNT);
    meanPriority += (request.priority - meanPriority) / sampleCount;
    if (request.request instanceof Request.Scan
        && request.startNanos
            < backlogEndNanosByRoute.getOrDefault(request.route, Long.MIN_VALUE)) {
      request.priority =
          Math.max(1, Math.min(request.priority, (int) meanPriority - Priorities.SCALE));
      request.initialPriority = request.priority;
    }
  }

  /** The increase is proportional to the age of {@code request}, for 3/4 of its timeout. */
  void raisePriority(PendingRequest request, long nowNanos) {
    if (request.priority == RequestFrame.ADMITTED || request.request instanceof Request.Prepare) {
      return;
    }
    backlogEndNanosByRoute.put(request.route, nowNanos + BACKLOG_MEMORY_NANOS);
    // The draws of a burst are far below later ones, whose minimum is SCALE below their mean.
    double basePriority = Math.max(request.initialPriority, meanPriority - Priorities.SCALE);
    long timeoutNanos = request.deadlineNanos - request.startNanos;
    long agingNanos = Math.max(1, Math.min(timeoutNanos / 4 * 3, MAX_AGING_NANOS));
    double ageFraction = Math.min(1, (double) (nowNanos - request.startNanos) / agingNanos);
    request.priority = (int) (basePriority + MAX_INCREASE * ageFraction);
  }
}
