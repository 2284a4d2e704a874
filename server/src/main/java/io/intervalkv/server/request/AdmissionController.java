package io.intervalkv.server.request;

import io.intervalkv.protocol.flow.DelayController;
import io.intervalkv.protocol.flow.FlowControlSettings;
import io.intervalkv.protocol.flow.IterationSampler;
import io.intervalkv.protocol.flow.Priorities;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.Arrays;

/**
 * Decides which new transactions one loop admits. Its threshold follows the time that requests wait
 * for the loop, and the time that prepares wait for the log. See docs/flow-control.md.
 */
final class AdmissionController {
  private static final FlowControlSettings SETTINGS = FlowControlSettings.DEFAULT;

  /**
   * A session applies a slightly older threshold. Refusing what that admitted would waste the reads
   * of the other shards.
   */
  private static final int REFUSAL_MARGIN = Priorities.SCALE / 2;

  /** The median of this many latencies ignores single waits for keys. */
  private static final int LATENCY_SAMPLE_COUNT = 15;

  /** The queues of the loop. */
  interface Backlog {
    /** Returns for how long the oldest request has waited for a slice. */
    long getQueueDelayNanos();

    /** Returns the count of the unanswered requests that wait in no {@link TransferQueue}. */
    int getRunningCount();
  }

  private final Backlog backlog;
  private final int targetRunningCount;
  private final IterationSampler sampler;
  private final DelayController loopController = new DelayController(SETTINGS.loopDelayNanos());
  private final DelayController logController = new DelayController(LOG_SCALE);
  private static final long LOG_SCALE = SETTINGS.logDelayNanos() / 3;
  private static final int GATE = 2;
  private int admittedCount;
  private int previousRunningCount;
  private double replyRate;
  private long steadyNanos;
  private long steadyLatencyNanos;
  private int steadyRunningCount;
  private final long[] latencySamples = new long[LATENCY_SAMPLE_COUNT];
  private int nextSampleIndex;
  private long nanosSinceLatencySample;

  /** The latency of a prepare that waits behind no other: round trips, pacing and syncs. */
  private long unloadedLatencyNanos;

  private int threshold;

  /**
   * @param targetRunningCount limits the waits that no latency of a prepare shows: for a stalled
   *     log, and for reads of the disk
   */
  AdmissionController(EventLoop loop, Backlog backlog, int targetRunningCount) {
    this.backlog = backlog;
    this.targetRunningCount = Math.max(targetRunningCount, SETTINGS.minRequestCount());
    this.sampler = new IterationSampler(loop, this::updateThreshold);
  }

  int getThreshold() {
    return threshold;
  }

  /** The refusal of a prepare would need a logged rejection, which costs as much as a vote. */
  private static boolean isRefusable(RequestFrame frame) {
    return frame.priority() != RequestFrame.ADMITTED
        && !(frame.request() instanceof Request.Prepare);
  }

  /** Called for each read, scan and prepare. */
  boolean admitRequest(RequestFrame frame) {
    int priority = frame.priority();
    if (priority < threshold - REFUSAL_MARGIN && isRefusable(frame)) {
      return false;
    }
    sampler.countRequest(priority);
    admittedCount++;
    return true;
  }

  /** Reports the time from the arrival of a small prepare to its vote. */
  void recordPrepareLatency(long latencyNanos) {
    if (unloadedLatencyNanos == 0) {
      unloadedLatencyNanos = latencyNanos;
      Arrays.fill(latencySamples, latencyNanos);
    }
    latencySamples[nextSampleIndex] = latencyNanos;
    nextSampleIndex = (nextSampleIndex + 1) % LATENCY_SAMPLE_COUNT;
    nanosSinceLatencySample = 0;
  }

  private boolean updateThreshold(long iterationNanos, long elapsedNanos, int minPriority) {
    loopController.addSample(
        iterationNanos + backlog.getQueueDelayNanos(), elapsedNanos, minPriority);
    long logDelayNanos = computeLogDelayNanos(elapsedNanos);
    logController.addSample(
        Math.max(0, logDelayNanos - SETTINGS.logDelayNanos() + LOG_SCALE),
        elapsedNanos,
        minPriority);
    nanosSinceLatencySample += elapsedNanos;
    threshold = Math.max(loopController.getThreshold(), logController.getThreshold());
    return threshold > 0;
  }

  private long computeLogDelayNanos(long elapsedNanos) {
    long[] sortedSamples = latencySamples.clone();
    Arrays.sort(sortedSamples);
    long medianNanos = sortedSamples[LATENCY_SAMPLE_COUNT / 2];
    int runningCount = backlog.getRunningCount();
    int replyCount = Math.max(0, admittedCount + previousRunningCount - runningCount);
    admittedCount = 0;
    previousRunningCount = runningCount;
    replyRate = (replyRate * 100e6 + replyCount) / (100e6 + elapsedNanos);
    unloadedLatencyNanos = Math.min(unloadedLatencyNanos, medianNanos);
    long delayNanos =
        (long)
            Math.min(
                GATE * (Math.max(medianNanos, nanosSinceLatencySample) - 2 * unloadedLatencyNanos),
                runningCount / (replyRate + 1e-12) - 2 * unloadedLatencyNanos);
    steadyNanos += elapsedNanos;
    if (logController.getThreshold() == 0
        || Math.abs(medianNanos - steadyLatencyNanos) > steadyLatencyNanos / 4
        || nanosSinceLatencySample > medianNanos) {
      steadyLatencyNanos = medianNanos;
      steadyNanos = 0;
      steadyRunningCount = runningCount;
    }
    steadyRunningCount = Math.max(steadyRunningCount, runningCount);
    if (steadyNanos > 3 * medianNanos
        && runningCount <= steadyRunningCount / 2 + SETTINGS.minRequestCount()) {
      unloadedLatencyNanos = medianNanos;
    }

    return Math.max(delayNanos, SETTINGS.logDelayNanos() * runningCount / targetRunningCount);
  }
}
