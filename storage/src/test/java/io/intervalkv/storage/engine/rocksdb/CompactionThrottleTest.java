package io.intervalkv.storage.engine.rocksdb;

import static io.intervalkv.storage.engine.rocksdb.CompactionThrottle.MIN_BYTES_PER_SECOND;
import static io.intervalkv.storage.engine.rocksdb.CompactionThrottle.computeBytesPerSecond;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompactionThrottleTest {
  private static final long GIBIBYTE = 1L << 30;

  @Test
  void usesMinimumRateForSmallBacklog() {
    assertThat(computeBytesPerSecond(GIBIBYTE / 2, 3, 0)).isEqualTo(MIN_BYTES_PER_SECOND);
  }

  @Test
  void growsWithBacklogAndWithBlobGarbage() {
    assertThat(computeBytesPerSecond(60 * GIBIBYTE, 0, 0)).isEqualTo(GIBIBYTE);
    assertThat(computeBytesPerSecond(0, 0, 10 * GIBIBYTE)).isGreaterThan(GIBIBYTE);
  }

  /** RocksDB slows writes at 48 tables above the highest trigger. */
  @Test
  void exceedsDiskSpeedLongBeforeWritesAreSlowed() {
    assertThat(computeBytesPerSecond(0, 16, 0)).isGreaterThan(10 * GIBIBYTE);
    assertThat(computeBytesPerSecond(10_000 * GIBIBYTE, 1000, 0)).isGreaterThan(10 * GIBIBYTE);
  }
}
