package io.intervalkv.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScanRangeTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void binarySearchAgreesWithLinearSearch() {
    for (int iteration = 0; iteration < 10_000; iteration++) {
      Key[] keys =
          Stream.generate(() -> createPartition().withSort(createBytes()))
              .limit(random.nextInt(30))
              .sorted()
              .toArray(Key[]::new);
      ScanRange range =
          new ScanRange(
              createPartition(), createBytes(), random.nextBoolean() ? null : createBytes());
      assertThat(range.findFirstKey(keys, false))
          .as("iteration=%d", iteration)
          .isEqualTo(Arrays.stream(keys).filter(range::contains).min(Key::compareTo).orElse(null));
      assertThat(range.findFirstKey(keys, true))
          .as("iteration=%d", iteration)
          .isEqualTo(Arrays.stream(keys).filter(range::contains).max(Key::compareTo).orElse(null));
    }
  }

  private Key createPartition() {
    return Key.of(random.nextBoolean() ? "a" : "b", createBytes(), new byte[0]);
  }

  private byte[] createBytes() {
    byte[] bytes = new byte[random.nextInt(3)];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = (byte) random.nextInt(-1, 2);
    }
    return bytes;
  }
}
