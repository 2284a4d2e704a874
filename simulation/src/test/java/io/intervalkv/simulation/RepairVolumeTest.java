package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.server.metadata.MembershipSettings;
import io.intervalkv.server.node.NodeTuning;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.simulation.check.ReplicaComparator;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.Partition;
import io.intervalkv.storage.engine.DiskSpace;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bytes that one of three replicas receives to catch up. Times are simulated. */
class RepairVolumeTest {
  private static final int VALUE_BYTES = 4 << 10;
  private static final int KEY_COUNT = 2000;
  private static final long SHARD_BYTES = (long) KEY_COUNT * VALUE_BYTES;
  private static final int MISSED_KEY_COUNT = 100;
  private static final Duration ABSENCE_TIMEOUT = Duration.ofSeconds(10);

  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, createConfiguration());
  private final Database database =
      cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedNode leader = cluster.findLeader(1).orElseThrow();
  private final List<SimulatedNode> followers =
      cluster.getNodes().stream().filter(node -> !node.equals(leader)).toList();
  private final SimulatedNode receiver = followers.getFirst();
  private long repairBytes;

  private static ClusterConfiguration createConfiguration() {
    ClusterConfiguration base = ClusterConfiguration.DEFAULT.withSize(3, 1);
    NodeTuning small = SnapshotProgressTest.createConfiguration().tuning();
    NodeTuning tuning =
        new NodeTuning(
            small.raft(),
            small.log(),
            small.stateStore(),
            small.failureDetection(),
            small.shard(),
            small.repair().withLogRetention(ABSENCE_TIMEOUT, ABSENCE_TIMEOUT),
            small.requestLimits(),
            small.maxReplayBytes());
    return new ClusterConfiguration(
        base.loopCounts(),
        1,
        3,
        base.networkLatency(),
        base.diskLatency(),
        base.rowCacheBytes(),
        tuning.withMembership(MembershipSettings.DEFAULT.withSnapshotRate(1 << 20)));
  }

  @BeforeEach
  void loadShard() {
    writeValues(KEY_COUNT);
    advanceTime(Duration.ofSeconds(1));
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (frame.message() instanceof PeerFrame.RepairData) {
                repairBytes += frame.bytes().length;
              }
            });
  }

  @Test
  void replaysTheLogAfterAShortAbsence() {
    missWrites();

    restartReceiver();

    assertThat(repairBytes).isZero();
  }

  /** The catch-up of 4 MiB takes 4 s at the limited rate. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pacesACatchUpOnlyIfTheQuorumDoesNotNeedIt(boolean isNeeded) {
    long startIndex = getAppliedIndex(leader);
    Partition partition =
        new Partition(
            List.of(receiver.getMachine()),
            List.of(leader.getMachine(), followers.getLast().getMachine()),
            /* isSymmetric= */ true,
            /* isLossy= */ true);
    cluster.getNetwork().addPartition(partition);
    writeValues(KEY_COUNT / 2);
    cluster.getNetwork().removePartition(partition);
    cluster.waitUntil("the catch-up", () -> getAppliedIndex(receiver) > startIndex + 10);
    if (isNeeded) {
      followers.getLast().cutPower();
    }
    long index = getAppliedIndex(leader);

    advanceTime(Duration.ofSeconds(2));

    assertThat(getAppliedIndex(receiver) >= index).isEqualTo(isNeeded);
    assertThat(repairBytes).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void receivesOnlyWhatItMissedWithoutTheLog(boolean isSpaceLow) {
    if (isSpaceLow) {
      leader.getDisk().engines().getFirst().setDiskSpace(new DiskSpace(200L << 20, 1200L << 20));
      advanceTime(Duration.ofSeconds(2));
    }
    missWrites();
    advanceTime(isSpaceLow ? Duration.ZERO : ABSENCE_TIMEOUT);

    restartReceiver();

    long missedBytes = (long) MISSED_KEY_COUNT * VALUE_BYTES;
    assertThat(repairBytes).isBetween(missedBytes * 9 / 10, missedBytes * 12 / 10);
  }

  @Test
  void resumesACopyThatIsInterruptedThreeTimes() {
    receiver.wipeDisk();
    receiver.start();

    for (SimulatedNode node : List.of(receiver, followers.getLast(), receiver)) {
      long minBytes = repairBytes + SHARD_BYTES / 4;
      cluster.waitUntil("a quarter of the copy", () -> repairBytes > minBytes);
      node.cutPower();
      advanceTime(Duration.ofSeconds(1));
      node.start();
    }

    waitForConvergence();
    assertThat(repairBytes).isBetween(SHARD_BYTES, SHARD_BYTES * 13 / 10);
  }

  /** The commits exceed the log that a replica retains for itself. */
  @Test
  void losesNoCommitOfTheLeaderAndTheReceiverWithTheDiskOfTheLeader() {
    receiver.cutPower();
    writeValues(KEY_COUNT);
    advanceTime(ABSENCE_TIMEOUT);
    receiver.start();
    cluster.waitUntil("the repair", () -> repairBytes > SHARD_BYTES / 8);
    followers.getLast().cutPower();

    byte[] value = writeValues(MISSED_KEY_COUNT);
    assertThat(repairBytes).as("the repair is unfinished").isLessThan(SHARD_BYTES);
    leader.wipeDisk();
    receiver.cutPower();
    receiver.start();
    advanceTime(ABSENCE_TIMEOUT);
    followers.getLast().start();
    leader.start();

    waitForConvergence();
    Key lastKey = Key.of("key" + (MISSED_KEY_COUNT - 1));
    assertThat(cluster.waitForResult(database.beginTransaction().getAsync(lastKey)))
        .contains(value);
  }

  /** The unsecured log must leave 75 MiB, and the repair has yet to write about 7 MiB. */
  @ParameterizedTest
  @CsvSource({"79,false", "90,true"})
  void commitsWithTheReceiverOnlyIfItsLogLeavesSpaceForTheRepair(
      long freeMebibytes, boolean isCommitted) {
    advanceTime(ABSENCE_TIMEOUT);
    receiver.wipeDisk();
    receiver
        .getDisk()
        .engines()
        .getFirst()
        .setDiskSpace(new DiskSpace(freeMebibytes << 20, 400L << 20));
    receiver.start();
    cluster.waitUntil("the repair", () -> repairBytes > SHARD_BYTES / 8);
    followers.getLast().cutPower();
    // The leader refuses writes once it has noticed the failure.
    advanceTime(Duration.ofMillis(300));

    Transaction transaction = database.beginTransaction();
    transaction.put(Key.of("key0"), new byte[1]);
    var result = transaction.commitAsync();
    advanceTime(Duration.ofSeconds(1));

    assertThat(result.isDone()).isEqualTo(isCommitted);
    cluster.waitUntil("the end of the repair", () -> repairBytes >= SHARD_BYTES - VALUE_BYTES);
    advanceTime(Duration.ofSeconds(2));
    writeValues(1);
    assertThat(getAppliedIndex(receiver))
        .isPositive()
        .isCloseTo(getAppliedIndex(leader), within(2L));
  }

  private void missWrites() {
    receiver.cutPower();
    writeValues(MISSED_KEY_COUNT);
    advanceTime(Duration.ofSeconds(2));
  }

  private void restartReceiver() {
    advanceTime(Duration.ofSeconds(1));
    receiver.start();
    waitForConvergence();
  }

  private void waitForConvergence() {
    cluster.waitUntilHealthy();
    new ReplicaComparator(cluster).waitForConvergence();
  }

  private static long getAppliedIndex(SimulatedNode node) {
    return node.getReplicas().stream()
        .filter(replica -> replica.shardId() == 1)
        .mapToLong(ReplicaStatus::appliedIndex)
        .sum();
  }

  private void advanceTime(Duration duration) {
    cluster.getScheduler().advanceTime(duration);
  }

  /** Overwrites the first {@code count} keys, and returns the last value. */
  private byte[] writeValues(int count) {
    byte[] value = {};
    for (int index = 0; index < count; index++) {
      value = new byte[VALUE_BYTES];
      random.nextBytes(value);
      Transaction transaction = database.beginTransaction();
      transaction.put(Key.of("key" + index), value);
      cluster.waitForResult(transaction.commitAsync());
    }
    return value;
  }
}
