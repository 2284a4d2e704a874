package io.intervalkv.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class TermAllocationTest {
  private static final int TERM_COUNT = 100;

  /** The two tables of read versions take 60 KiB of this. */
  private static final long MAX_IDLE_TERM_BYTES = 100 << 10;

  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private final ShardHarness shard = new ShardHarness();

  @Test
  void allocatesNoTablesOfAttemptsForAnIdleTerm() {
    // The first terms load classes.
    runTerms();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    runTerms();

    assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / TERM_COUNT)
        .isBetween(1L, MAX_IDLE_TERM_BYTES);
  }

  private void runTerms() {
    for (int index = 0; index < TERM_COUNT; index++) {
      shard.stopLeading();
      shard.startLeading();
    }
  }
}
