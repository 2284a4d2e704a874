package io.intervalkv.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepairPacerTest {
  private static final long BYTES_PER_SECOND = 1000;

  private final RepairPacer pacer = new RepairPacer(RepairSettings.DEFAULT, BYTES_PER_SECOND);

  @ParameterizedTest
  @CsvSource({
    "0,0,false,1",
    "10,10,false,1",
    "20,0,false,4",
    "0,20,false,4",
    "200,0,false,8",
    "0,0,true,8"
  })
  void slowsDownWithTheDelayOfEitherLoop(
      long localMillis, long receiverMillis, boolean isOverloaded, long expectedSeconds) {
    pacer.recordDelay(TimeUnit.MILLISECONDS.toNanos(localMillis), isOverloaded);

    long delayNanos =
        pacer.paceCatchUp(
            pacer.createStreamLimit(),
            BYTES_PER_SECOND,
            TimeUnit.MILLISECONDS.toNanos(receiverMillis),
            0);

    assertThat(Math.round(delayNanos / 1e9)).isEqualTo(expectedSeconds);
  }

  @ParameterizedTest
  @CsvSource({"0,2", "0.3,3", "0.4,5", "0.5,8", "1,8"})
  void slowsACatchUpWithTheUtilization(double utilization, long expectedSeconds) {
    pacer.recordUtilization(utilization);

    long delayNanos = pacer.paceCatchUp(pacer.createStreamLimit(), 2 * BYTES_PER_SECOND, 0, 0);

    assertThat(Math.round(delayNanos / 1e9)).isEqualTo(expectedSeconds);
  }

  @Test
  void sharesTheRateOfALoopAmongItsStreams() {
    List<Long> delaySeconds =
        Stream.generate(pacer::createStreamLimit)
            .limit(4)
            .map(limit -> Math.round(pacer.paceCatchUp(limit, 2 * BYTES_PER_SECOND, 0, 0) / 1e9))
            .toList();

    assertThat(delaySeconds).containsExactly(2L, 2L, 3L, 4L);
  }
}
