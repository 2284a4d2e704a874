package io.intervalkv.protocol.flow;

import io.intervalkv.protocol.runtime.FlowControlSettings;

/** The admission threshold that the queue of one event loop requires. */
public final class LoopThrottle {
  private final SaturationDetector detector;
  private final boolean areStallsMeasured;
  private final DelayController controller;

  /**
   * @param areStallsMeasured whether the samples have their {@code stallNanos}; otherwise a first
   *     delay of any length counts as a stall, and any growth beyond it as saturation
   */
  public LoopThrottle(long targetNanos, boolean areStallsMeasured) {
    detector =
        new SaturationDetector(
            FlowControlSettings.DEFAULT.loopDelayNanos(), areStallsMeasured ? 0 : 1);
    this.areStallsMeasured = areStallsMeasured;
    controller = new DelayController(targetNanos);
  }

  public int getThreshold() {
    return controller.getThreshold();
  }

  /** Returns whether the loop has more work than time, which precedes any threshold. */
  public boolean isQueueGrowing() {
    return detector.isGrowing() || detector.isStanding();
  }

  /** The parameters are those of {@link IterationSampler.Listener}. */
  public void addSample(long delayNanos, long stallNanos, long elapsedNanos, int minPriority) {
    // A sample that directly follows a long iteration is too brief to show that the queue drained.
    // If it ended the backlog, each longer iteration would count as a new stall.
    if (areStallsMeasured || elapsedNanos >= FlowControlSettings.DEFAULT.loopDelayNanos()) {
      detector.addSample(delayNanos, stallNanos, elapsedNanos);
    }
    // A queue also stands under a fixed concurrency, and on a machine without idle cores.
    boolean isSaturated =
        detector.hasSustainedGrowth()
            || (detector.hasGrown() && (getThreshold() > 0 || !areStallsMeasured))
            || detector.isStanding();
    controller.addSample(delayNanos, elapsedNanos, minPriority, isSaturated);
  }
}
