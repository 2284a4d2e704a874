package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.server.metadata.MembershipSettings;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.storage.engine.DiskSpace;
import io.intervalkv.storage.engine.KeySpace;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replica is rebuilt from a snapshot that takes 8 s. Times are simulated. */
class RebuildDiskSpaceTest {
  private static final long DISK_BYTES = 1200L << 20;

  /** Above the reserve. */
  private static final long LOW_FREE_BYTES = 180L << 20;

  private static final Duration REBUILD_DURATION = Duration.ofSeconds(30);

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          SnapshotProgressTest.createConfiguration()
              .withMembership(
                  MembershipSettings.DEFAULT
                      .withSnapshotRate(32 << 10)
                      .withRebuildDelay(Duration.ofSeconds(8))));
  private final SimulatedNode target = addNode();

  @BeforeEach
  void writeRowsAndStopANode() {
    Database database =
        cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
    for (int index = 0; index < 128; index++) {
      Transaction transaction = database.beginTransaction();
      transaction.put(Key.of("key" + index), new byte[2 << 10]);
      cluster.waitForResult(transaction.commitAsync());
    }
    cluster.getNodes().getFirst().cutPower();
  }

  @Test
  void startsNoCopyUntilTheTargetHasSpace() {
    setFreeBytes(LOW_FREE_BYTES);
    cluster.getScheduler().advanceTime(REBUILD_DURATION);
    assertThat(countTargetRows()).isZero();

    setFreeBytes(DISK_BYTES);
    cluster.getScheduler().advanceTime(REBUILD_DURATION);
    assertThat(countTargetRows()).isEqualTo(128);
  }

  @Test
  void deletesACopyThatDoesNotFitAndRepeatsItLater() {
    cluster.waitUntil("the first rows", () -> countTargetRows() > 0);
    setFreeBytes(LOW_FREE_BYTES);
    cluster.waitUntil("their deletion", () -> countTargetRows() == 0);

    setFreeBytes(DISK_BYTES);
    cluster.getScheduler().advanceTime(REBUILD_DURATION);
    assertThat(countTargetRows()).isZero();
    cluster.getScheduler().advanceTime(Duration.ofMinutes(10));
    assertThat(countTargetRows()).isEqualTo(128);
  }

  @Test
  void selectsAnotherTargetThatHasSpace() {
    setFreeBytes(LOW_FREE_BYTES);
    SimulatedNode otherTarget = addNode();

    cluster.getScheduler().advanceTime(REBUILD_DURATION.multipliedBy(2));

    assertThat(countRows(otherTarget)).isEqualTo(128);
  }

  @Test
  void selectsAnotherTargetAfterTheDiskOfTheFirstHangs() {
    cluster.waitUntil("the first rows", () -> countTargetRows() > 0);
    target.getMachine().setDiskLatencyNanos(Duration.ofHours(1).toNanos());
    SimulatedNode otherTarget = addNode();

    cluster.getScheduler().advanceTime(REBUILD_DURATION.multipliedBy(2));

    assertThat(countRows(otherTarget)).isEqualTo(128);
  }

  /** An empty replica starts with the voters of the first map. */
  @Test
  void startsNoCopyOnAFoundingNodeWithoutSpace() {
    cluster.getScheduler().advanceTime(REBUILD_DURATION);
    SimulatedNode founder = cluster.getNodes().getFirst();
    founder.wipeDisk();
    setFreeBytes(founder, LOW_FREE_BYTES);
    founder.start();
    cluster.getScheduler().advanceTime(REBUILD_DURATION);
    target.cutPower();

    cluster.getScheduler().advanceTime(REBUILD_DURATION);
    assertThat(countRows(founder)).isZero();

    setFreeBytes(founder, DISK_BYTES);
    cluster.getScheduler().advanceTime(REBUILD_DURATION.multipliedBy(2));
    assertThat(countRows(founder)).isEqualTo(128);
  }

  @Test
  void restoresAnEmptiedVoterThatIsNoFounderBelowTheLimitOfMoves() {
    cluster.getScheduler().advanceTime(REBUILD_DURATION);
    assertThat(countTargetRows()).isEqualTo(128);
    target.wipeDisk();
    setFreeBytes(LOW_FREE_BYTES);
    target.start();

    cluster.getScheduler().advanceTime(REBUILD_DURATION);

    assertThat(countTargetRows()).isEqualTo(128);
  }

  @Test
  void storesNoSnapshotOnTheFullDiskOfAReturningVoter() {
    SimulatedNode voter = startSnapshotOfVoter();
    voter.getDisk().engines().forEach(engine -> engine.setDiskSpace(new DiskSpace(0, DISK_BYTES)));

    cluster.getScheduler().advanceTime(REBUILD_DURATION);

    assertThat(countRows(voter)).isLessThan(128);
  }

  private SimulatedNode startSnapshotOfVoter() {
    // Until the others have truncated their logs, the voter would need no snapshot.
    cluster.getScheduler().advanceTime(Duration.ofSeconds(3));
    SimulatedNode voter = cluster.getNodes().getFirst();
    voter.wipeDisk();
    voter.start();
    cluster.waitUntil("the first rows", () -> countRows(voter) > 0);
    return voter;
  }

  private SimulatedNode addNode() {
    SimulatedNode node = cluster.addNode("zone" + (cluster.getNodes().size() + 1), 1);
    cluster.waitUntil("the join", node::isRecovered);
    return node;
  }

  private void setFreeBytes(long freeBytes) {
    setFreeBytes(target, freeBytes);
  }

  private static void setFreeBytes(SimulatedNode node, long freeBytes) {
    node.getDisk()
        .engines()
        .forEach(engine -> engine.setDiskSpace(new DiskSpace(freeBytes, DISK_BYTES)));
  }

  private int countTargetRows() {
    return countRows(target);
  }

  private static int countRows(SimulatedNode node) {
    return node.getDisk().engines().stream()
        .mapToInt(engine -> engine.listKeys(KeySpace.ROWS).size())
        .sum();
  }
}
