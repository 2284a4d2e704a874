package io.intervalkv.server.shard.concurrency;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.InvariantViolationError;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BucketMapTest {
  private final BucketMap<Long, Integer> map = new BucketMap<>();

  /** All multiples of 2^32 + 1 in this test have the same hash code. */
  @ParameterizedTest
  @CsvSource({"2, 1", "1500, 7919", "10000, 1", "40, 4294967297"})
  void behavesLikeHashMap(int keyCount, long keyFactor) {
    SplittableRandom random = new SplittableRandom(keyCount);
    Map<Long, Integer> expected = new HashMap<>();
    for (int step = 0; step < 30_000; step++) {
      long key = random.nextInt(keyCount) * keyFactor;
      assertThat(map.getValue(key)).isEqualTo(expected.get(key));
      if (expected.remove(key) != null) {
        map.removeEntry(key);
      } else {
        expected.put(key, step);
        map.addEntry(key, step);
      }
      assertThat(map.isEmpty()).isEqualTo(expected.isEmpty());
    }
    assertThat(map.listValues(value -> value % 2 == 0).stream().sorted().toList())
        .isEqualTo(expected.values().stream().filter(value -> value % 2 == 0).sorted().toList());
  }

  @Test
  void refusesSecondEntryAndRemovalOfMissingOne() {
    map.addEntry(1L, 1);

    assertThatThrownBy(() -> map.addEntry(1L, 2)).isInstanceOf(InvariantViolationError.class);
    assertThatThrownBy(() -> map.removeEntry(2L)).isInstanceOf(InvariantViolationError.class);
  }
}
