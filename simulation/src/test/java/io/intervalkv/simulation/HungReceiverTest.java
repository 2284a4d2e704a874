package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.server.replica.RepairSettings;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Two of five nodes need snapshots of 15 shards. Times are simulated. */
class HungReceiverTest {
  @Test
  void recoversBesideAReceiverWithAHungDisk() {
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(
            1,
            SnapshotProgressTest.createConfiguration(15, RepairSettings.DEFAULT.progressTimeout()));
    writeValues(cluster);
    SimulatedNode firstReceiver = cluster.getNodes().getFirst();
    firstReceiver.wipeDisk();
    firstReceiver.start();
    cluster.waitUntil("a snapshot", () -> cluster.getServerEventCount("repairs_finished") > 0);
    firstReceiver.getMachine().setDiskLatencyNanos(Duration.ofHours(1).toNanos());

    SimulatedNode secondReceiver = cluster.getNodes().getLast();
    secondReceiver.wipeDisk();
    secondReceiver.start();
    cluster.getScheduler().advanceTime(Duration.ofSeconds(20));

    assertThat(firstReceiver.isRecovered()).isFalse();
    assertThat(secondReceiver.isRecovered()).isTrue();
  }

  static void writeValues(SimulatedCluster cluster) {
    Database database =
        cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 300; index++) {
      byte[] value = new byte[2 << 10];
      random.nextBytes(value);
      Transaction transaction = database.beginTransaction();
      transaction.put(Key.of("key" + index), value);
      cluster.waitForResult(transaction.commitAsync());
    }
    cluster.getScheduler().advanceTime(Duration.ofSeconds(3));
  }
}
