package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.raft.RaftSettings;
import io.intervalkv.server.metadata.MembershipSettings;
import io.intervalkv.server.node.NodeTuning;
import io.intervalkv.server.replica.RepairSettings;
import io.intervalkv.simulation.check.ReplicaComparator;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.storage.engine.DiskSpace;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.memory.MemoryEngine;
import io.intervalkv.storage.wal.LogSettings;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of five replicas gets a snapshot, and its repair takes 8 s. Times are simulated. */
class SnapshotProgressTest {
  private static final int VALUE_BYTES = 2 << 10;
  private static final int KEY_COUNT = 128;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, createConfiguration());
  private final Database database =
      cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedNode sender = cluster.findLeader(1).orElseThrow();
  private final SimulatedNode receiver =
      cluster.getNodes().stream().filter(node -> !node.equals(sender)).findFirst().orElseThrow();
  private int writeCount;

  static ClusterConfiguration createConfiguration() {
    return createConfiguration(1, TIMEOUT);
  }

  static ClusterConfiguration createConfiguration(int shardCount, Duration progressTimeout) {
    ClusterConfiguration base = ClusterConfiguration.DEFAULT.withSize(5, shardCount);
    NodeTuning defaults = base.tuning();
    NodeTuning tuning =
        new NodeTuning(
            new RaftSettings(10_000_000, 500_000_000, 4 << 10, 16 << 10, 8 << 10, 32 << 20),
            new LogSettings(8 << 10, 32 << 10).withSectorBytes(8),
            defaults.stateStore(),
            defaults.failureDetection(),
            defaults.shard(),
            new RepairSettings(
                2,
                4 << 10,
                4,
                Duration.ofMillis(500),
                TIMEOUT,
                progressTimeout,
                /* absenceTimeout= */ Duration.ofSeconds(1),
                RepairSettings.DEFAULT.spaceRetryDelay()),
            defaults.requestLimits(),
            /* maxReplayBytes= */ 16 << 10);
    return new ClusterConfiguration(
        base.loopCounts(),
        shardCount,
        5,
        base.networkLatency(),
        base.diskLatency(),
        base.rowCacheBytes(),
        tuning.withMembership(MembershipSettings.DEFAULT.withSnapshotRate(32 << 10)));
  }

  @BeforeEach
  void startSnapshot() {
    writeValues(KEY_COUNT, Duration.ZERO);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(3));
    receiver.wipeDisk();
    receiver.start();
    cluster.getScheduler().advanceTime(Duration.ofSeconds(3));
    assertThat(cluster.getServerEventCount("repairs_finished")).isZero();
  }

  /** The writes during the snapshot exceed the log that a replica retains for itself. */
  @Test
  void needsOneSnapshotAlthoughLeadersChangeUnderLoad() {
    long electionCount = cluster.getServerEventCount("elections_won");
    for (int pauseCount = 0; pauseCount < 4; pauseCount++) {
      cluster.waitUntil("a leader", () -> cluster.findLeader(1).isPresent());
      cluster.findLeader(1).orElseThrow().getLoops().getFirst().pause(Duration.ofMillis(500));
      writeValues(40, Duration.ofMillis(40));
    }

    assertThat(cluster.getServerEventCount("elections_won") - electionCount).isGreaterThan(3);
    assertThat(receiver.isRecovered()).isTrue();
    new ReplicaComparator(cluster).waitForConvergence();
    assertThat(cluster.getServerEventCount("snapshots_installed")).isOne();
  }

  /** The round trip limits the receiver to little more than the write rate. */
  @Test
  void needsOneSnapshotAlthoughCatchUpTakesLongerThanIt() {
    receiver.getMachine().setNetworkDelayNanos(Duration.ofMillis(60).toNanos());

    writeValues(1400, Duration.ofMillis(17));

    new ReplicaComparator(cluster).waitForConvergence();
    assertThat(cluster.getServerEventCount("snapshots_installed")).isOne();
  }

  @Test
  void deletesAReplacedDatabaseEarlyOnlyIfTheSnapshotLacksSpace() {
    MemoryEngine engine = receiver.getDisk().engines().getFirst();
    engine.setHasPredecessor(true);
    cluster.getScheduler().advanceTime(Duration.ofMillis(1100));
    assertThat(engine.hasPredecessor()).isTrue();

    engine.setDiskSpace(new DiskSpace(200L << 20, 1200L << 20));
    cluster.waitUntil("the deletion", () -> !engine.hasPredecessor());

    assertThat(cluster.getServerEventCount("repairs_finished")).isZero();
  }

  @Test
  void keepsAReplacedDatabaseOnAFullDiskAfterTheSourceOfTheRepairIsLost() {
    MemoryEngine engine = receiver.getDisk().engines().getFirst();
    engine.setHasPredecessor(true);
    cluster.getNodes().stream()
        .filter(node -> !node.equals(receiver))
        .forEach(SimulatedNode::cutPower);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(2));

    engine.setDiskSpace(new DiskSpace(200L << 20, 1200L << 20));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));

    assertThat(engine.hasPredecessor()).isTrue();
  }

  @Test
  void storesNoChunkUntilTheSpaceOfDeletedRangesHasReturned() {
    MemoryEngine engine = receiver.getDisk().engines().getFirst();
    engine.setReclaimingRanges(true);
    cluster.getScheduler().advanceTime(Duration.ofMillis(100));
    int rowCount = engine.listKeys(KeySpace.ROWS).size();
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));
    assertThat(engine.listKeys(KeySpace.ROWS)).hasSize(rowCount);

    engine.setReclaimingRanges(false);

    cluster.waitUntil("the recovery", receiver::isRecovered);
  }

  @Test
  void needsOneSnapshotAlthoughItsSenderIsLost() {
    sender.loseMachine();

    cluster.waitUntil("the recovery", receiver::isRecovered);

    assertThat(cluster.getServerEventCount("snapshots_installed")).isOne();
  }

  @Test
  void retainsNoLogForTheRepair() {
    writeValues(200, Duration.ofMillis(2));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(2));

    assertThat(cluster.getServerEventCount("repairs_finished")).isZero();
    for (SimulatedNode node : cluster.getNodes()) {
      assertThat(LogSpaceTest.measureBytes(node.getDisk().logDirectories().getFirst()))
          .as("the log of %s", node)
          .isLessThan(200 * VALUE_BYTES);
    }
    cluster.waitUntil("the recovery", receiver::isRecovered);
    new ReplicaComparator(cluster).waitForConvergence();
  }

  private void writeValues(int count, Duration interval) {
    for (int index = 0; index < count; index++) {
      byte[] value = new byte[VALUE_BYTES];
      random.nextBytes(value);
      Transaction transaction = database.beginTransaction();
      transaction.put(Key.of("key" + writeCount++ % KEY_COUNT), value);
      cluster.waitForResult(transaction.commitAsync());
      cluster.getScheduler().advanceTime(interval);
    }
  }
}
