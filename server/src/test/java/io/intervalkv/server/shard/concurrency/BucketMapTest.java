package io.intervalkv.server.shard.concurrency;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.InvariantViolationError;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BucketMapTest {
  private record Entry(long key, int step) {}

  private final BucketMap<Long, Entry> map =
      new BucketMap<>() {
        @Override
        protected Long getKey(Entry entry) {
          return entry.key();
        }

        @Override
        protected boolean hasKey(Entry entry, Long key) {
          return entry.key() == key;
        }

        @Override
        protected int getHash(Entry entry) {
          return Long.hashCode(entry.key());
        }
      };

  /** All multiples of 2^32 + 1 in this test have the same hash code. */
  @ParameterizedTest
  @CsvSource({"2, 1", "1500, 7919", "10000, 1", "40, 4294967297"})
  void behavesLikeHashMap(int keyCount, long keyFactor) {
    SplittableRandom random = new SplittableRandom(keyCount);
    Map<Long, Entry> expected = new HashMap<>();
    for (int step = 0; step < 30_000; step++) {
      toggleKey(random.nextInt(keyCount) * keyFactor, step, expected);
    }
    assertThat(new HashSet<>(map.listValues(entry -> entry.step() % 2 == 0)))
        .isEqualTo(
            expected.values().stream()
                .filter(entry -> entry.step() % 2 == 0)
                .collect(Collectors.toSet()));
    assertThat(map.listValues(_ -> true)).hasSameSizeAs(expected.values());
  }

  @Test
  void keepsEntriesWhileItShrinks() {
    Map<Long, Entry> expected = new HashMap<>();
    LongStream.range(0, 1000).forEach(key -> toggleKey(key, 0, expected));
    LongStream.range(20, 1000).forEach(key -> toggleKey(key, 0, expected));
    for (int step = 0; step < 100_000; step++) {
      toggleKey(10 + step % 20, step, expected);
    }
    assertThat(map.listValues(_ -> true)).containsExactlyInAnyOrderElementsOf(expected.values());
  }

  private void toggleKey(long key, int step, Map<Long, Entry> expected) {
    assertThat(map.getValue(Long.hashCode(key), key)).isEqualTo(expected.get(key));
    Entry removed = expected.remove(key);
    if (removed != null) {
      map.removeValue(removed);
    } else {
      expected.put(key, new Entry(key, step));
      map.addValue(expected.get(key));
    }
    assertThat(map.isEmpty()).isEqualTo(expected.isEmpty());
  }

  @Test
  void refusesSecondEntryAndRemovalOfMissingOne() {
    map.addValue(new Entry(1, 1));

    assertThatThrownBy(() -> map.addValue(new Entry(1, 2)))
        .isInstanceOf(InvariantViolationError.class);
    assertThatThrownBy(() -> map.removeValue(new Entry(2, 1)))
        .isInstanceOf(InvariantViolationError.class);
  }
}
