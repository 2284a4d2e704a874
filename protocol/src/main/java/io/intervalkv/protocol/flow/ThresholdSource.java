package io.intervalkv.protocol.flow;

/** The saturated resource behind an admission threshold, which has it in its two lowest bits. */
public enum ThresholdSource {
  LOOP(0),
  LOG(1),
  PROXY(2);

  private static final int MASK = 3;

  private final int bits;

  ThresholdSource(int bits) {
    this.bits = bits;
  }

  /** Returns {@code threshold}, raised by less than 8 to name this source; 0 stays 0. */
  public int markThreshold(int threshold) {
    return threshold == 0 ? 0 : ((threshold + MASK) & ~MASK) | bits;
  }

  public static ThresholdSource decodeSource(int threshold) {
    int bits = threshold & MASK;
    return bits == LOG.bits ? LOG : bits == PROXY.bits ? PROXY : LOOP;
  }
}
