package io.intervalkv.protocol.flow;

/** The saturated resource behind an admission threshold, which has it in its two lowest bits. */
public enum ThresholdSource {
  LOOP(0),
  LOG(1),
  PROXY(2),
  /**
   * No overload: the loop's requests wait for a log or a disk that has stopped, and it takes no
   * more. Release 0.3.0 decodes this as {@link #LOOP}.
   */
  STALL(3);

  private static final int MASK = 3;
  private static final ThresholdSource[] SOURCES_BY_BITS = {LOOP, LOG, PROXY, STALL};

  private final int bits;

  ThresholdSource(int bits) {
    this.bits = bits;
  }

  /** Returns {@code threshold}, raised by less than 8 to name this source; 0 stays 0. */
  public int markThreshold(int threshold) {
    return threshold == 0 ? 0 : ((threshold + MASK) & ~MASK) | bits;
  }

  public static ThresholdSource decodeSource(int threshold) {
    return SOURCES_BY_BITS[threshold & MASK];
  }
}
