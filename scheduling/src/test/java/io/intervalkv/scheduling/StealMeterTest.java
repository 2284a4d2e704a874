package io.intervalkv.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class StealMeterTest {
  private static final long INTERVAL_NANOS = 100_000_000;

  private List<String> lines = List.of("cpu0 7 7 7 7 7 7 7 7 0 0", "cpu1 0 0 0 0 0 0 0 0 0 0");
  private final StealMeter meter = new StealMeter(this::readTimes, 0);

  @Test
  void dividesTheStealOfAllAllowedCpusByTheirRequestedTime() {
    assertThat(meter.measureRatio(0)).isZero();
    lines =
        List.of(
            "cpu0 9 8 8 7 7 8 8 11 0 0", "cpu1 4 0 0 3 2 0 0 1 0 0", "cpu2 0 0 0 0 0 0 0 9 0 0");

    assertThat(meter.measureRatio(INTERVAL_NANOS - 1)).isZero();
    assertThat(meter.measureRatio(INTERVAL_NANOS)).isEqualTo(0.25);
    assertThat(meter.measureRatio(2 * INTERVAL_NANOS)).isZero();
  }

  @Test
  void keepsTheRatioWhileTheTimesAreUnreadable() {
    meter.measureRatio(0);
    lines = List.of("cpu1 0 0 0 0 0 0 0 5 0 0");
    assertThat(meter.measureRatio(INTERVAL_NANOS)).isEqualTo(0.5);

    lines = null;
    assertThat(meter.measureRatio(2 * INTERVAL_NANOS)).isEqualTo(0.5);
  }

  private CpuTimes readTimes() throws IOException {
    if (lines == null) {
      throw new IOException("too many open files");
    }
    return CpuTimes.parseTimes(lines, BitSet.valueOf(new long[] {0b11}));
  }
}
