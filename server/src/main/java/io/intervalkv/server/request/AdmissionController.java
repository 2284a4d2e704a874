package io.intervalkv.server.request;

import io.intervalkv.protocol.flow.DelayController;
import io.intervalkv.protocol.flow.IterationSampler;
import io.intervalkv.protocol.flow.LoopThrottle;
import io.intervalkv.protocol.flow.Priorities;
import io.intervalkv.protocol.flow.SaturationDetector;
import io.intervalkv.protocol.flow.ThresholdSource;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.FlowControlSettings;

/**
 * Decides which new transactions one loop admits. Once the loop or its log is saturated, its
 * threshold follows the time that requests wait for the loop, and the time that prepares wait for
 * the log. A stall moves neither: the loop then takes new transactions until it holds {@code
 * targetRunningCount} requests, and sessions hold the others as in an outage. See
 * docs/flow-control.md.
 */
final class AdmissionController {
  private static final FlowControlSettings SETTINGS = FlowControlSettings.DEFAULT;

  /**
   * A session applies a slightly older threshold. Refusing what that admitted would waste the reads
   * of the other shards.
   */
  private static final int REFUSAL_MARGIN = Priorities.SCALE / 2;

  /** The log's controller sees only the delay above this, so that it reacts within its target. */
  private static final long IGNORED_LOG_DELAY_NANOS = SETTINGS.logDelayNanos() * 2 / 3;

  /** With two replicas left, each stall of either one delays the log. */
  private static final long TOLERATED_LOG_DELAY_NANOS = 3 * SETTINGS.logDelayNanos();

  /** Stays below the count at which reads are refused, which is twice the target. */
  private static final double TOLERATED_COUNT_FACTOR = 1.75;

  /** The estimate of the log's delay takes this long to follow a step of its latency. */
  private static final long LOG_STEP_NANOS = 2 * SETTINGS.logDelayNanos();

  /**
   * A transaction waits for loops about 12 times. Below this timeout, the target delay shrinks in
   * proportion, so that the admitted transactions still finish.
   */
  private static final double SHORT_TIMEOUT_MICROS = 50.0 * SETTINGS.loopDelayNanos() / 1000;

  /** Keeps the target above the delay that pacing alone causes. */
  private static final double MAX_DELAY_WEIGHT =
      SETTINGS.loopDelayNanos() / (4.0 * SETTINGS.pollIntervalNanos());

  private static final int DELAY_WEIGHT_SAMPLE_COUNT = 32;

  /** A session without a pending request tries about four transactions a second at this level. */
  private static final int STALL_THRESHOLD =
      ThresholdSource.STALL.markThreshold(12 * Priorities.SCALE);

  /** The queues of the loop. */
  interface Backlog {
    /** Returns for how long the oldest request has waited for a slice. */
    long getQueueDelayNanos();

    /** Returns the count of the unanswered requests that are not blocked or queued as large. */
    int getRunningCount();
  }

  /** Receives the result of each sample. */
  interface Listener {
    void handleLoadSample(LoopThrottle loopThrottle, boolean isLogDelayed, int threshold);
  }

  private final Backlog backlog;
  private final int targetRunningCount;
  private final Listener listener;
  private final IterationSampler sampler;
  private final LoopThrottle loopThrottle = new LoopThrottle(SETTINGS.loopDelayNanos());
  private final SaturationDetector logDetector =
      new SaturationDetector(SETTINGS.logDelayNanos(), LOG_STEP_NANOS);
  private final DelayController logController =
      new DelayController(SETTINGS.logDelayNanos() - IGNORED_LOG_DELAY_NANOS);
  private final LogDelayEstimator logDelay = new LogDelayEstimator();

  /** The factor by which the timeouts of the recent transactions lower the loop's target delay. */
  private double delayWeight = 1;

  private int admittedCount;
  private int pendingPrepareCount;
  private int threshold;
  private boolean isStalled;

  /**
   * @param targetRunningCount limits the requests in the loop, also those whose wait no latency of
   *     a prepare shows, such as reads of the disk
   */
  AdmissionController(EventLoop loop, Backlog backlog, int targetRunningCount, Listener listener) {
    this.listener = listener;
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
    if ((isStalled || priority < threshold - REFUSAL_MARGIN) && isRefusable(frame)) {
      return false;
    }
    sampler.countRequest(priority);
    admittedCount++;
    if (priority != RequestFrame.ADMITTED && frame.timeoutMicros() > 0) {
      double weight = Math.clamp(SHORT_TIMEOUT_MICROS / frame.timeoutMicros(), 1, MAX_DELAY_WEIGHT);
      delayWeight += (weight - delayWeight) / DELAY_WEIGHT_SAMPLE_COUNT;
    }
    return true;
  }

  /**
   * Reports the arrival of a small prepare. {@link #finishPrepare} must follow. Returns the count
   * of the earlier ones that are pending.
   */
  int startPrepare() {
    return pendingPrepareCount++;
  }

  void finishPrepare() {
    pendingPrepareCount--;
  }

  /** Reports the time from the arrival of a small prepare to its vote. */
  void recordPrepareLatency(long latencyNanos, int earlierCount) {
    logDelay.addLatency(latencyNanos, earlierCount);
  }

  private boolean updateThreshold(IterationSampler.Sample sample) {
    long elapsedNanos = sample.elapsedNanos();
    int runningCount = backlog.getRunningCount();
    long countDelayNanos = SETTINGS.logDelayNanos() * runningCount / targetRunningCount;
    long logDelayNanos =
        Math.max(
            logDelay.finishPeriod(
                elapsedNanos, admittedCount, runningCount, pendingPrepareCount > 0),
            countDelayNanos);
    admittedCount = 0;
    long loopDelayNanos = Math.max(sample.iterationNanos(), backlog.getQueueDelayNanos());
    loopThrottle.addSample(
        (long) (delayWeight * loopDelayNanos), (long) (delayWeight * sample.stallNanos()), sample);
    // A standing delay of the log can be the latency of a link, so only its growth counts.
    logDetector.addSample(logDelay.getConfirmedDelayNanos(), /* stallNanos= */ 0, elapsedNanos);
    boolean isLogSaturated = logDetector.hasSustainedGrowth() && logDetector.hasDoubled();
    isStalled = runningCount > targetRunningCount && logDelay.isStalled();
    if (isStalled) {
      threshold = STALL_THRESHOLD;
      listener.handleLoadSample(loopThrottle, /* isLogDelayed= */ true, threshold);
      return true;
    }
    logController.addSample(
        Math.max(0, logDelayNanos - IGNORED_LOG_DELAY_NANOS),
        Math.max(
            (double) logDelayNanos / TOLERATED_LOG_DELAY_NANOS,
            runningCount / (TOLERATED_COUNT_FACTOR * targetRunningCount)),
        sample,
        isLogSaturated,
        (isLogSaturated && logDetector.isStanding()) || runningCount > targetRunningCount);
    threshold =
        Math.max(
            ThresholdSource.LOOP.markThreshold(loopThrottle.getThreshold()),
            ThresholdSource.LOG.markThreshold(logController.getThreshold()));
    listener.handleLoadSample(loopThrottle, logDelayNanos > SETTINGS.logDelayNanos(), threshold);
    return threshold > 0;
  }
}
