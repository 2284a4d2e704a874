package io.intervalkv.protocol.flow;

import io.intervalkv.protocol.runtime.FlowControlSettings;

/** The admission threshold that the queue of one event loop requires. */
public final class LoopThrottle {
  private final SaturationDetector detector =
      new SaturationDetector(
          FlowControlSettings.DEFAULT.loopDelayNanos(), /* stepDurationNanos= */ 0);
  private final DelayController controller;
  private final long toleratedNanos;

  public LoopThrottle(long targetNanos) {
    controller = new DelayController(targetNanos);
    toleratedNanos = SaturationDetector.STANDING_DELAY_FACTOR * targetNanos;
  }

  public int getThreshold() {
    return controller.getThreshold();
  }

  /** See {@link DelayController#isEffective}. */
  public boolean isThrottling() {
    return controller.isEffective();
  }

  /** Returns whether the loop has more work than time, which precedes any threshold. */
  public boolean isQueueGrowing() {
    return detector.isGrowing() || detector.isStanding();
  }

  /**
   * @param delayNanos for how long the loop's input has waited in the period of {@code sample}
   */
  public void addSample(long delayNanos, long stallNanos, IterationSampler.Sample sample) {
    detector.addSample(delayNanos, stallNanos, sample.elapsedNanos());
    controller.addSample(
        delayNanos,
        (double) delayNanos / toleratedNanos,
        sample,
        /* isGrowing= */ detector.hasSustainedGrowth()
            || (detector.hasGrown() && getThreshold() > 0),
        detector.isStanding());
  }
}
