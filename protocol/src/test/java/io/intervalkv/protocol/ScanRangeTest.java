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
      assertThat(range.containsAnyKey(keys))
          .as("iteration=%d", iteration)
          .isEqualTo(Arrays.stream(keys).anyMatch(range::contains));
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
