package io.intervalkv.bench.workload;

/** A period with another arrival rate, which begins after a third of the measured period. */
public record Burst(int rate, int seconds) {
  public static final Burst NONE = new Burst(0, 0);

  /** The consecutive 1 s windows that must keep the limits after a burst. */
  public static final int RECOVERY_WINDOW_COUNT = 3;

  public static int computeStartSecond(int measuredSeconds) {
    return measuredSeconds / 3;
  }
}
