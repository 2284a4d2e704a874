package io.intervalkv.protocol.flow;

import io.intervalkv.protocol.runtime.FlowControlSettings;

/** The admission threshold that the queue of one event loop requires. */
public final class LoopThrottle {
  private final SaturationDetector detector = new SaturationDetector(FlowControlSettings.DEFAULT.loopDelayNanos(), /* stepDurationNanos= */ 0);
  private final DelayController controller;

  public LoopThrottle(long targetNanos) {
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
    detector.addSample(delayNanos, stallNanos, elapsedNanos);
    // A queue also stands under a fixed concurrency, and on a machine without idle cores.
    boolean isSaturated =
        detector.hasSustainedGrowth()
            || (detector.hasGrown() && getThreshold() > 0)
            || detector.isStanding();
    controller.addSample(delayNanos, elapsedNanos, minPriority, isSaturated);
  }
}
