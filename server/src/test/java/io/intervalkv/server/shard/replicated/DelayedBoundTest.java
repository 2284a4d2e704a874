package io.intervalkv.server.shard.replicated;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DelayedBoundTest {
  /** The bound equals the elapsed time, so their difference is the actual delay. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void lagsByAtLeastTheDelayWithABoundedSampleCount(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long intervalMicros = random.nextLong(1, 10_000);
    long delayMicros = intervalMicros * DelayedBound.SAMPLES_PER_DELAY;
    long maxStepMicros = 2 + ((2 * delayMicros) >> random.nextInt(10));
    DelayedBound bound = DelayedBound.INITIAL;
    long elapsedMicros = 0;
    for (int step = 0; step < 2000; step++) {
      bound = bound.advanceTo(elapsedMicros, elapsedMicros, Duration.ofNanos(1000 * delayMicros));
      assertThat(bound.boundMicros())
          .isBetween(
              elapsedMicros - delayMicros - intervalMicros - maxStepMicros,
              Math.max(0, elapsedMicros - delayMicros));
      assertThat(bound.samples()).hasSizeLessThanOrEqualTo(DelayedBound.SAMPLES_PER_DELAY);
      elapsedMicros += random.nextLong(maxStepMicros);
    }
    BinaryWriter writer = new BinaryWriter(1024);
    bound.encode(writer);
    assertThat(DelayedBound.decode(new BinaryReader(writer.toByteArray()))).isEqualTo(bound);
  }
}
