package io.intervalkv.protocol.flow;

/**
 * A proportional-integral controller that moves a threshold for {@link Priorities} so that a
 * queueing delay stays at its target. Its time constants are multiples of that target.
 */
public final class DelayController {
  /** Bounds the effect of a stall, after which the queue is long for another reason than load. */
  private static final double MAX_DELAY_RATIO = 8.0;

  private static final double PROPORTIONAL_GAIN = 1 / 4.0;
  private static final double INTEGRAL_GAIN = 1 / 32.0;

  private static final double MIN_DELAY_RATIO = 1 / 32.0;

  /** A level this far below all admitted priorities refuses nothing. */
  private static final double INEFFECTIVE_LEVEL_DISTANCE = 0.25;

  /** Applies while hardly anything is admitted, so that other work cannot starve transactions. */
  private static final double MAX_STARVED_ERROR = -0.25;

  private final long targetNanos;
  private final ProvenRate provenRate = new ProvenRate();

  /** The threshold, in units of {@link Priorities#SCALE}. */
  private double level;

  /** The level of the lowest priority in the last period that has admitted transactions. */
  private double minLevel;

  private double previousRatio;

  public DelayController(long targetNanos) {
    this.targetNanos = targetNanos;
  }

  public int getThreshold() {
    return (int) Math.ceil(level * Priorities.SCALE);
  }

  /**
   * Returns whether the threshold refuses transactions. After an overload it stays positive for
   * about half a second longer.
   */
  public boolean isEffective() {
    return level >= minLevel - INEFFECTIVE_LEVEL_DISTANCE && level > 0;
  }

  /**
   * Reports the delay at the end of a period. The target applies only while the load exceeds the
   * {@link ProvenRate}. Otherwise the resource has become slower, mostly by stalls that throttling
   * cannot shorten, and a much longer queue is the lesser harm.
   *
   * @param toleratedRatio the length of the queue relative to what is tolerated in that case
   * @param isGrowing whether the queue grows beyond what stalls explain
   * @param isStanding whether the queue does not drain
   */
  public void addSample(
      long delayNanos,
      double toleratedRatio,
      IterationSampler.Sample sample,
      boolean isGrowing,
      boolean isStanding) {
    int minPriority = sample.minPriority();
    minLevel = minPriority == 0 ? minLevel : (double) minPriority / Priorities.SCALE;
    provenRate.addSample(sample.requestCount(), sample.intervalNanos(), delayNanos <= targetNanos);
    boolean isLoadHigher = provenRate.isExceeded();
    double ratio =
        Math.min(
            isLoadHigher ? (double) delayNanos / targetNanos : toleratedRatio, MAX_DELAY_RATIO);
    double periodRatio = Math.min((double) sample.elapsedNanos() / targetNanos, MAX_DELAY_RATIO);
    if (ratio > 1 && !isEffective()) {
      if ((isGrowing && isLoadHigher) || isStanding) {
        level = minLevel;
        previousRatio = 1;
      } else {
        ratio = 1;
      }
    }
    if (level > 0) {
      // The logarithm makes an idle loop reopen as fast as an overloaded one closes.
      double error = StrictMath.log(Math.max(ratio, MIN_DELAY_RATIO));
      if (minPriority == 0) {
        error = Math.min(error, MAX_STARVED_ERROR);
      }
      level += PROPORTIONAL_GAIN * (ratio - previousRatio) + INTEGRAL_GAIN * error * periodRatio;
      level = Math.max(0, Math.min(level, (double) Priorities.MAX_THRESHOLD / Priorities.SCALE));
    }
    previousRatio = ratio;
  }
}
