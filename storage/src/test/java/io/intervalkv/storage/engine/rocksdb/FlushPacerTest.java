package io.intervalkv.storage.engine.rocksdb;

import static io.intervalkv.storage.engine.rocksdb.FlushPacer.URGENT_BYTES_PER_SECOND;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FlushPacerTest {
  private static final long WRITTEN_BYTES_PER_SECOND = 10 << 20;

  private final FlushPacer pacer = new FlushPacer(0);

  @Test
  void followsTheRateOfBatchesThatAreSecondsApart() {
    for (int second = 0; second <= 60; second += 3) {
      pacer.reportWrite(3 * WRITTEN_BYTES_PER_SECOND, SECONDS.toNanos(second));
    }

    assertThat(pacer.computeBytesPerSecond(0, SECONDS.toNanos(60))).isZero();
    for (int second = 60; second <= 63; second++) {
      assertThat(pacer.computeBytesPerSecond(1, SECONDS.toNanos(second)))
          .isBetween(2 * WRITTEN_BYTES_PER_SECOND, 4 * WRITTEN_BYTES_PER_SECOND);
    }
    assertThat(pacer.computeBytesPerSecond(1, SECONDS.toNanos(600))).isZero();
  }

  @Test
  void liftsTheLimitBeforeWritesStall() {
    assertThat(pacer.computeBytesPerSecond(2, 0)).isEqualTo(URGENT_BYTES_PER_SECOND);
  }

  @Test
  void liftsTheLimitUntilTheLastUrgentFlushHasEnded() {
    pacer.addUrgentFlushes(1);
    pacer.addUrgentFlushes(1);
    pacer.addUrgentFlushes(-1);
    assertThat(pacer.computeBytesPerSecond(0, 0)).isEqualTo(URGENT_BYTES_PER_SECOND);

    pacer.addUrgentFlushes(-1);
    assertThat(pacer.computeBytesPerSecond(0, 0)).isZero();
  }
}
