package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.storage.engine.DiskSpace;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The writes during one copy exceed the log that a replica retains for itself. */
class CopyUnderLoadTest {
  private static final int KEY_COUNT = 128;

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, SnapshotProgressTest.createConfiguration());
  private final Database database =
      cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void finishesTheCopyWithFreeSpace() {
    assertThat(rebuildUnderLoad(/* freeBytes= */ 1000L << 20)).isTrue();
  }

  @Test
  void finishesTheCopyFromAnAlmostFullDisk() {
    assertThat(rebuildUnderLoad(/* freeBytes= */ 60L << 20)).isTrue();
  }

  /** Returns whether a wiped replica recovers within 40 s of writes. */
  private boolean rebuildUnderLoad(long freeBytes) {
    for (int index = 0; index < KEY_COUNT; index++) {
      writeValue(index);
    }
    cluster.getScheduler().advanceTime(Duration.ofSeconds(3));
    SimulatedNode leader = cluster.findLeader(1).orElseThrow();
    SimulatedNode receiver =
        cluster.getNodes().stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();
    for (SimulatedNode node : cluster.getNodes()) {
      node.getDisk().engines().getFirst().setDiskSpace(new DiskSpace(freeBytes, 1200L << 20));
    }
    receiver.wipeDisk();
    receiver.start();
    cluster.getScheduler().advanceTime(Duration.ofSeconds(3));

    for (int index = 0; index < 400 && !receiver.isRecovered(); index++) {
      writeValue(index);
      cluster.getScheduler().advanceTime(Duration.ofMillis(100));
    }
    return receiver.isRecovered();
  }

  private void writeValue(int index) {
    byte[] value = new byte[2 << 10];
    random.nextBytes(value);
    Transaction transaction = database.beginTransaction();
    transaction.put(Key.of("key" + index % KEY_COUNT), value);
    cluster.waitForResult(transaction.commitAsync());
  }
}
