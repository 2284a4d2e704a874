package io.intervalkv.server.shard.concurrency;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RangeIndexTest {
  private static final int SORT_COUNT = 40;
  private static final List<Key> PARTITIONS = List.of(Key.of("a"), Key.of("a").withNamespace("b"));

  private record OwnedRange(int owner, ScanRange range) {}

  @Test
  void findsTheSameOwnersAsALinearSearch() {
    for (int seed = 0; seed < 50; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      RangeIndex<Integer> index = new RangeIndex<>();
      List<OwnedRange> ranges = new ArrayList<>();
      for (int step = 0; step < 60; step++) {
        int owner = random.nextInt(2);
        Key partition = PARTITIONS.get(random.nextInt(PARTITIONS.size()));
        if (random.nextInt(15) == 0) {
          assertThat(index.removeRanges(owner, partition))
              .isEqualTo(
                  ranges.removeIf(
                      owned -> owned.owner == owner && owned.range.partition().equals(partition)));
        } else {
          int start = random.nextInt(SORT_COUNT);
          int end = Math.clamp(start + random.nextInt(-1, 9), 0, SORT_COUNT);
          ScanRange range =
              new ScanRange(
                  partition, createSort(start), random.nextInt(20) == 0 ? null : createSort(end));
          index.addRange(owner, range);
          ranges.add(new OwnedRange(owner, range));
        }
        assertThat(index.isEmpty()).isEqualTo(ranges.isEmpty());
        for (int sort = 0; sort <= SORT_COUNT; sort++) {
          Key key = partition.withSort(createSort(sort));
          assertThat(index.findOwners(key))
              .as("seed=%d, step=%d, sort=%d", seed, step, sort)
              .containsExactlyInAnyOrderElementsOf(
                  ranges.stream()
                      .filter(owned -> owned.range.contains(key))
                      .map(OwnedRange::owner)
                      .distinct()
                      .toList());
        }
      }
    }
  }

  /** The bytes cross 127, where the signed order differs. */
  private static byte[] createSort(int sort) {
    return sort == 0 ? new byte[0] : new byte[] {(byte) (6 * sort)};
  }
}
