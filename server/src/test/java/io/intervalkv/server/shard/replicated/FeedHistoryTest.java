package io.intervalkv.server.shard.replicated;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FeedHistoryTest {
  private static final long INTERVAL_MICROS = 500_000;
  private static final long RETENTION_MICROS = TimeUnit.HOURS.toMicros(6);

  /** One record is written per interval, so a sequence number also stands for a time. */
  @Test
  void keepsEachRecordForItsRetentionAndAtMostAnEighthLonger() {
    FeedHistory history = new FeedHistory(List.of(new FeedHistory.Checkpoint(0, 0, 0, 0, 0)));
    LongSummaryStatistics ages = new LongSummaryStatistics();
    for (long count = 1; count * INTERVAL_MICROS < 3 * RETENTION_MICROS; count++) {
      history =
          history.advanceTo(
              new FeedHistory.Checkpoint(count * INTERVAL_MICROS, count, 0, 0, count),
              RETENTION_MICROS);
      if (count * INTERVAL_MICROS >= RETENTION_MICROS) {
        ages.accept((count - history.getFirstSequence()) * INTERVAL_MICROS);
      }
    }

    assertThat(ages.getMin()).isGreaterThanOrEqualTo(RETENTION_MICROS);
    assertThat(ages.getMax()).isLessThanOrEqualTo(RETENTION_MICROS * 9 / 8 + INTERVAL_MICROS);
    assertThat(history.checkpoints()).hasSizeLessThan(150);
  }
}
