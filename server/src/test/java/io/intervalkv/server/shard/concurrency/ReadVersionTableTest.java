package io.intervalkv.server.shard.concurrency;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReadVersionTableTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void coversEveryRecordedVersionAcrossTransfers() {
    // Few buckets and tags, with tag 0 of the unused entries among them.
    int[] hashes = random.ints(200).map(hash -> hash & 0xF0003E03).toArray();
    long[] expectedVersions = new long[hashes.length];
    Arrays.fill(expectedVersions, 5);
    ReadVersionTable table = new ReadVersionTable(5);
    for (int step = 1; step <= 20_000; step++) {
      int index = random.nextInt(hashes.length);
      long version = step + random.nextLong(300);
      table.raiseVersion(hashes[index], version);
      expectedVersions[index] = Math.max(expectedVersions[index], version);
      if (random.nextInt(100) == 0) {
        long[] slots = table.copySlots();
        table = new ReadVersionTable(step + 300L);
        table.setInheritedVersions(slots);
      }
      int checkedIndex = random.nextInt(hashes.length);
      assertThat(table.getVersion(hashes[checkedIndex]))
          .isGreaterThanOrEqualTo(expectedVersions[checkedIndex]);
    }
  }

  @Test
  void recentReadsSeldomRaiseTheVersionOfAnotherKey() {
    ReadVersionTable table = new ReadVersionTable(0);
    for (int version = 1; version <= 10_000; version++) {
      table.raiseVersion(random.nextInt(), version);
    }
    assertThat(random.ints(10_000).filter(hash -> table.getVersion(hash) > 9500).count())
        .isLessThan(50);
  }
}
