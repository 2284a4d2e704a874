package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SlabPoolTest {
  @Test
  void returnsDisjointSlabsOfLargeArraysAndReusesThem() {
    Random random = new Random(1);
    SlabPool pool = new SlabPool();
    List<SlabPool.Slab> usedSlabs = new ArrayList<>();
    Set<byte[]> arrays = Collections.newSetFromMap(new IdentityHashMap<>());
    long peakBytes = 0;
    for (int step = 0; step < 5000; step++) {
      if (usedSlabs.isEmpty() || random.nextInt(5) < 3) {
        SlabPool.Slab slab = pool.acquireSlab();
        assertThat(usedSlabs).doesNotContain(slab);
        assertThat(slab.startOffset() % SlabPool.SLAB_BYTES).isZero();
        assertThat(slab.startOffset() + SlabPool.SLAB_BYTES)
            .isLessThanOrEqualTo(slab.array().length);
        usedSlabs.add(slab);
        arrays.add(slab.array());
        peakBytes = Math.max(peakBytes, (long) usedSlabs.size() * SlabPool.SLAB_BYTES);
      } else {
        pool.releaseSlab(usedSlabs.remove(random.nextInt(usedSlabs.size())));
      }
    }

    assertThat(arrays.stream().mapToLong(array -> array.length).sum())
        .isBetween(peakBytes, peakBytes + (4 << 20));
    assertThat(
            arrays.stream()
                .mapToLong(array -> array.length)
                .filter(length -> length < 2 << 20)
                .sum())
        .isLessThanOrEqualTo(2 << 20);
  }
}
