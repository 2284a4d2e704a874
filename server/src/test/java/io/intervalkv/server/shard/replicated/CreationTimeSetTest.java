package io.intervalkv.server.shard.replicated;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CreationTimeSetTest {
  /** A missing time would let a leader vote twice on one id. */
  @Test
  void containsEveryAddedTimeAfterJoinsAndEncoding() {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      CreationTimeSet set = new CreationTimeSet();
      List<Long> times = new ArrayList<>();
      for (int step = 0; step < 60; step++) {
        times.add(random.nextLong() >> random.nextInt(48));
        set.addTime(times.getLast());
        if (random.nextInt(20) == 0) {
          set.joinIntervalsBefore(times.get(random.nextInt(times.size())));
        }
        BinaryWriter writer = new BinaryWriter();
        set.encode(writer);
        set = CreationTimeSet.decode(new BinaryReader(writer.toByteArray()));
        assertThat(times).as("seed=%d", seed).allMatch(set::containsTime);
      }
    }
  }
}
