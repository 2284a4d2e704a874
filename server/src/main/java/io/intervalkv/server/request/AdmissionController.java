package io.intervalkv.server.request;

import io.intervalkv.protocol.flow.DelayController;
import io.intervalkv.protocol.flow.IterationSampler;
import io.intervalkv.protocol.flow.Priorities;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.FlowControlSettings;
import java.util.function.IntConsumer;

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

  /** The log's controller sees only the delay above this, so that it reacts within its target. */
  private static final long IGNORED_LOG_DELAY_NANOS = SETTINGS.logDelayNanos() * 2 / 3;

  /**
   * A period in which the thread did not run for this long shows a stall, and not the load.
   * Throttling cannot shorten a stall, and sessions would apply its threshold to the next leader.
   */
  private static final long MIN_STALL_NANOS = 4 * SETTINGS.sampleIntervalNanos();

  /**
   * A transaction waits for loops about 12 times. Below this timeout, the target delay shrinks in
   * proportion, so that the admitted transactions still finish.
   */
  private static final double SHORT_TIMEOUT_MICROS = 50.0 * SETTINGS.loopDelayNanos() / 1000;

  /** Keeps the target above the delay that pacing alone causes. */
  private static final double MAX_DELAY_WEIGHT =
      SETTINGS.loopDelayNanos() / (4.0 * SETTINGS.pollIntervalNanos());

  private static final int DELAY_WEIGHT_SAMPLE_COUNT = 32;

  /** The queues of the loop. */
  interface Backlog {
    /** Returns for how long the oldest request has waited for a slice. */
    long getQueueDelayNanos();

    /** Returns the count of the unanswered requests that are not blocked or queued as large. */
    int getRunningCount();
  }

  private final EventLoop loop;
  private final Backlog backlog;
  private final int targetRunningCount;
  private final IntConsumer thresholdListener;
  private final IterationSampler sampler;
  private final DelayController loopController = new DelayController(SETTINGS.loopDelayNanos());
  private final DelayController logController =
      new DelayController(SETTINGS.logDelayNanos() - IGNORED_LOG_DELAY_NANOS);
  private final LogDelayEstimator logDelay = new LogDelayEstimator();

  /** The factor by which the timeouts of the recent transactions lower the loop's target delay. */
  private double delayWeight = 1;

  private int admittedCount;
  private int pendingPrepareCount;
  private int threshold;
  private long lastCpuNanos;

  /**
   * @param targetRunningCount limits the waits that no latency of a prepare shows: for a stalled
   *     log, and for reads of the disk
   */
  AdmissionController(
      EventLoop loop, Backlog backlog, int targetRunningCount, IntConsumer thresholdListener) {
    this.thresholdListener = thresholdListener;
    this.loop = loop;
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
    if (priority != RequestFrame.ADMITTED && frame.timeoutMicros() > 0) {
      double weight = Math.clamp(SHORT_TIMEOUT_MICROS / frame.timeoutMicros(), 1, MAX_DELAY_WEIGHT);
      delayWeight += (weight - delayWeight) / DELAY_WEIGHT_SAMPLE_COUNT;
    }
    return true;
  }

  /** Reports the arrival of a small prepare. {@link #finishPrepare} must follow. */
  void startPrepare() {
    pendingPrepareCount++;
  }

  void finishPrepare() {
    pendingPrepareCount--;
  }

  /** Reports the time from the arrival of a small prepare to its vote. */
  void recordPrepareLatency(long latencyNanos) {
    logDelay.addLatency(latencyNanos);
  }

  private boolean updateThreshold(long iterationNanos, long elapsedNanos, int minPriority) {
    int runningCount = backlog.getRunningCount();
    long logDelayNanos =
        Math.max(
            logDelay.finishPeriod(
                elapsedNanos,
                admittedCount,
                runningCount,
                pendingPrepareCount > 0,
                logController.getThreshold() > 0),
            SETTINGS.logDelayNanos() * runningCount / targetRunningCount);
    admittedCount = 0;
    long cpuNanos = loop.getCpuNanos();
    long offCpuNanos = elapsedNanos - (cpuNanos - lastCpuNanos);
    lastCpuNanos = cpuNanos;
    if (offCpuNanos >= MIN_STALL_NANOS) {
      return threshold > 0;
    }
    long loopDelayNanos = iterationNanos + backlog.getQueueDelayNanos();
    loopController.addSample((long) (delayWeight * loopDelayNanos), elapsedNanos, minPriority);
    logController.addSample(
        Math.max(0, logDelayNanos - IGNORED_LOG_DELAY_NANOS), elapsedNanos, minPriority);
    threshold = Math.max(loopController.getThreshold(), logController.getThreshold());
    thresholdListener.accept(threshold);
    return threshold > 0;
  }
}
