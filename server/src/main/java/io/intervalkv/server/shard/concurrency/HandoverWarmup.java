package io.intervalkv.server.shard.concurrency;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.server.statemachine.LeaderState;
import io.intervalkv.server.statemachine.ReadVersions;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Lets the JVM compile the loops that copy a leader's read versions to its successor. They run once
 * per transfer, which is too rarely for that, and all shards of the loop wait while they are
 * interpreted. See journal/gathered-leaders-overload.md.
 */
public final class HandoverWarmup {
  /** Above the count of calls after which HotSpot optimizes a method with a long loop. */
  private static final int TRANSFER_COUNT = 700;

  private static final int READS_PER_TERM = 256;
  private static final long FIRST_VERSION = 1L << 50;

  private HandoverWarmup() {}

  public static void runTransfers() {
    SplittableRandom random = new SplittableRandom(0);
    long version = FIRST_VERSION;
    ReadVersionTable table = new ReadVersionTable(version);
    for (int transferCount = 0; transferCount < TRANSFER_COUNT; transferCount++) {
      for (int readCount = 0; readCount < READS_PER_TERM; readCount++) {
        version += random.nextInt(READS_PER_TERM);
        table.raiseVersion(random.nextInt(), version);
      }
      LeaderState state =
          new LeaderState(
              new ReadVersions(table.copySlots(), new long[1], version),
              0,
              List.of(),
              List.of(),
              List.of());
      LeaderState received = LeaderState.decode(new BinaryReader(state.encodeToBytes()));
      table = new ReadVersionTable(version);
      table.setInheritedVersions(received.readVersions().keyVersions());
    }
  }
}
