package io.intervalkv.storage.engine.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.storage.engine.KeySpace;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.ColumnFamilyOptions;

class WriteDelayTest {
  @Test
  void delaysOnlyBeyondAnOrdinaryBacklog() {
    assertThat(WriteDelay.computeDelayNanos(1, 16, 30L << 30)).isZero();
    assertThat(WriteDelay.computeDelayNanos(1, 40, 0)).isPositive();
    assertThat(WriteDelay.computeDelayNanos(1, 0, 100L << 30)).isPositive();
  }

  /** Batches of half a memtable arrive without a pause, while no compaction ends for 3 minutes. */
  @ParameterizedTest
  @EnumSource
  void outlastsALongCompactionWithShortPausesAndNoStallOfRocksDb(KeySpace keySpace) {
    int batchCount = 0;
    for (Duration elapsed = Duration.ZERO; elapsed.toMinutes() < 3; batchCount++) {
      Duration delay = Duration.ofNanos(WriteDelay.computeDelayNanos(0.5, batchCount / 2, 0));
      assertThat(delay).isLessThan(Duration.ofSeconds(2));
      elapsed = elapsed.plus(delay).plusMillis(10);
    }
    try (RocksDbResources resources = new RocksDbResources(64L << 20);
        ColumnFamilyOptions options = resources.createColumnFamilyOptions(keySpace)) {
      assertThat(options.level0FileNumCompactionTrigger() + batchCount / 2)
          .isLessThan(options.level0SlowdownWritesTrigger());
    }
  }
}
