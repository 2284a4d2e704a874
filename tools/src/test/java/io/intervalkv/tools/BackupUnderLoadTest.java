package io.intervalkv.tools;

import static io.intervalkv.cli.Conditions.waitUntil;
import static io.intervalkv.cli.TransferFixture.TIMEOUT;
import static io.intervalkv.cli.TransferFixture.connect;
import static io.intervalkv.cli.TransferFixture.hasCheckpointedRows;
import static io.intervalkv.cli.TransferFixture.killProcess;
import static io.intervalkv.cli.TransferFixture.readRows;
import static io.intervalkv.cli.TransferFixture.runSuccessfully;
import static io.intervalkv.cli.TransferFixture.startCluster;
import static io.intervalkv.cli.TransferFixture.startCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.bench.store.ReservationKeys;
import io.intervalkv.bench.workload.ReservationRecords;
import io.intervalkv.client.Database;
import io.intervalkv.client.Value;
import io.intervalkv.localcluster.LocalCluster;
import io.intervalkv.protocol.Key;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupUnderLoadTest {
  private static final int RESOURCE_COUNT = 20_000;
  private static final int CAPACITY = 3;

  @TempDir Path directory;

  @Test
  void restoresInvariantsIntoAnotherShardCountAfterNodeKill() throws Exception {
    try (LocalCluster source = startCluster(3, 3);
        Database database = connect(source)) {
      Process load =
          startCommand(
              source,
              "bench",
              "reservation",
              "--keys=" + RESOURCE_COUNT,
              "--capacity=" + CAPACITY,
              "--rate=200",
              "--warmup-seconds=0",
              "--seconds=150");
      try {
        waitUntil(
            TIMEOUT, () -> readRows(database, ReservationKeys.SHIPMENT_NAMESPACE).size() >= 100);
        copyWithNodeKill(source, database);
        assertThat(load.isAlive()).isTrue();
      } finally {
        killProcess(load);
      }
    }

    try (LocalCluster target = startCluster(1, 5);
        Database database = connect(target)) {
      runSuccessfully(target, "restore", directory, "--unthrottled");
      assertInvariants(database);
    }
  }

  private void copyWithNodeKill(LocalCluster source, Database database) throws Exception {
    Process backup =
        startCommand(source, "backup", directory, "--parallelism=2", "--max-rows-per-second=2500");
    try {
      waitUntil(TIMEOUT, () -> hasCheckpointedRows(directory.resolve("incomplete")));
      waitUntil(
          TIMEOUT,
          () -> {
            var leaderNodeId =
                database.getClusterStatus().getShardHealth().getLast().leaderNodeId();
            leaderNodeId.ifPresent(
                nodeId ->
                    source.getNode(database.getClusterMap().getNode(nodeId).address()).kill());
            return leaderNodeId.isPresent();
          });
      assertThat(directory.resolve("manifest.json")).doesNotExist();
      waitUntil(TIMEOUT, () -> !backup.isAlive());
      assertThat(backup.exitValue()).isZero();
    } finally {
      killProcess(backup);
    }
  }

  private static void assertInvariants(Database database) {
    int[] takenCounts = new int[RESOURCE_COUNT];
    Map<Key, Value> shipments = readRows(database, ReservationKeys.SHIPMENT_NAMESPACE);
    for (Value shipment : shipments.values()) {
      for (int resourceIndex :
          ReservationRecords.decodeShipment(((Value.Bytes) shipment).bytes())) {
        takenCounts[resourceIndex]++;
      }
    }
    Map<Key, Value> resources = readRows(database, ReservationKeys.NAMESPACE);
    resources.keySet().removeIf(key -> key.getPartition()[0] != 'r');

    assertThat(shipments).isNotEmpty();
    assertThat(resources).hasSize(RESOURCE_COUNT);
    resources.forEach(
        (key, value) -> {
          int resourceIndex = ByteBuffer.wrap(key.getPartition()).getInt(1);
          assertThat(ReservationRecords.getRemainingCapacity(((Value.Bytes) value).bytes()))
              .as("remaining capacity of resourceIndex=%d", resourceIndex)
              .isNotNegative()
              .isEqualTo(CAPACITY - takenCounts[resourceIndex]);
        });
  }
}
