package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.ChangeFeeds;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.runtime.Releases;
import io.intervalkv.storage.engine.DiskSpace;
import io.intervalkv.storage.engine.KeySpace;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One key is overwritten until its versions exceed the disk of one node. Times are simulated. */
class SmallDiskTest extends ScriptedClusterFixture {
  private static final Duration DAY = Duration.ofDays(1);
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(250);
  private static final int VALUE_BYTES = 256 << 10;
  private static final long DISK_BYTES = 256L << 20;

  /** The free space of {@link #smallNode} without rows. */
  private static final long CAPACITY_BYTES = 60L << 20;

  private static final int WRITE_COUNT = (int) (CAPACITY_BYTES / VALUE_BYTES) + 16;

  private final SimulatedNode smallNode = cluster.findLeader(1).orElseThrow();
  private final byte[] value = new byte[VALUE_BYTES];

  @Test
  void keepsAPinAndCatchesUpAfterItsRelease() {
    verifyPinAndCatchUp();
  }

  private void verifyPinAndCatchUp() {
    PinnedSnapshot snapshot = cluster.waitForResult(database.pinSnapshotAsync(DAY));
    overwriteKey(WRITE_COUNT);
    advanceTime(Duration.ofMinutes(1));
    assertThat(cluster.waitForResult(snapshot.getAsync(keys.getFirst()))).isEmpty();
    assertThat(getStatus().getToleratedFailureCount()).isZero();

    cluster.waitForResult(snapshot.releaseAsync());
    advanceTime(Duration.ofMinutes(2));
    assertThat(getStatus().isHealthy()).isTrue();
  }

  @Test
  void keepsAFeedAndCatchesUpAfterItsDeletion() {
    ChangeFeeds feeds = database.getFeeds();
    cluster.waitForResult(feeds.createFeedAsync(Key.DEFAULT_NAMESPACE, DAY));
    overwriteKey(WRITE_COUNT);
    advanceTime(Duration.ofMinutes(3));
    assertThat(cluster.waitForResult(feeds.listFeedsAsync()).getFirst().sizeBytes())
        .isGreaterThan(CAPACITY_BYTES);
    assertThat(cluster.getServerEventCount("snapshots_installed")).isZero();

    cluster.waitForResult(feeds.deleteFeedAsync(Key.DEFAULT_NAMESPACE));
    advanceTime(Duration.ofMinutes(2));
    assertThat(getStatus().isHealthy()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void commitsWithTheSmallDiskAfterTheLossOfAnotherNode(int otherNodeIndex) {
    cluster.waitForResult(database.pinSnapshotAsync(DAY));
    overwriteKey(2 * WRITE_COUNT);

    getOtherNode(otherNodeIndex).kill();
    advanceTime(Duration.ofSeconds(5));
    assertThat(getStatus().getLeaderlessShardIds()).isEmpty();
    assertLastValue();

    advanceTime(Duration.ofMinutes(1));
    assertThat(getStatus().pins()).isEmpty();
    overwriteKey(2);
    assertLastValue();
  }

  @Test
  void admitsARestartedNodeBesideTheSmallDisk() {
    PinnedSnapshot snapshot = cluster.waitForResult(database.pinSnapshotAsync(DAY));
    overwriteKey(2 * WRITE_COUNT);

    getOtherNode(0).kill();
    getOtherNode(0).start();
    advanceTime(Duration.ofSeconds(10));
    assertThat(getOtherNode(0).isRecovered()).isTrue();
    overwriteKey(WRITE_COUNT);
    assertThat(cluster.waitForResult(snapshot.getAsync(keys.getFirst()))).isEmpty();

    cluster.waitForResult(snapshot.releaseAsync());
    advanceTime(Duration.ofMinutes(2));
    assertThat(getStatus().isHealthy()).isTrue();
  }

  @Test
  void catchesUpAfterARestartWithTheSmallDisk() {
    PinnedSnapshot snapshot = cluster.waitForResult(database.pinSnapshotAsync(DAY));
    overwriteKey(2 * WRITE_COUNT);

    smallNode.kill();
    smallNode.start();
    advanceTime(Duration.ofSeconds(20));

    cluster.waitForResult(snapshot.releaseAsync());
    advanceTime(Duration.ofMinutes(2));
    assertThat(getStatus().isHealthy()).isTrue();
  }

  @Test
  @ExpectedToFail(value = "format 6 has no waiver", withExceptions = AssertionError.class)
  void keepsSpaceBesideAPinBeforeTheFinalization() {
    SmallDiskTest oldFormatTest =
        new SmallDiskTest() {
          @Override
          SimulatedCluster startCluster() {
            return SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT, Releases.OLD);
          }
        };
    oldFormatTest.verifyPinAndCatchUp();
  }

  @Test
  void staysCurrentOnAnAlmostFullDiskWithoutAPinOrAFeed() {
    smallNode.getDisk().engines().getFirst().setDiskSpace(new DiskSpace(20L << 20, DISK_BYTES));
    for (int index = 0; index < WRITE_COUNT; index++) {
      commitValue(index);
      cluster.getScheduler().advanceTime(WRITE_INTERVAL);
    }

    assertThat(cluster.getServerEventCount("append_suspensions")).isZero();
    assertThat(getStatus().getToleratedFailureCount()).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "the replica drops the entry of its admission",
      withExceptions = AssertionError.class)
  void votesAfterARestartBesideAPin() {
    cluster.waitForResult(database.pinSnapshotAsync(DAY));
    overwriteKey(2 * WRITE_COUNT);
    smallNode.kill();
    smallNode.start();
    advanceTime(Duration.ofSeconds(25));

    getOtherNode(0).kill();
    advanceTime(Duration.ofSeconds(10));
    assertThat(cluster.findLeader(1)).isPresent();
  }

  private SimulatedNode getOtherNode(int index) {
    return cluster.getNodes().stream().filter(node -> !node.equals(smallNode)).toList().get(index);
  }

  private void assertLastValue() {
    assertThat(cluster.waitForResult(database.beginTransaction().getAsync(keys.getFirst())))
        .contains(value);
  }

  private void overwriteKey(int writeCount) {
    for (int index = 0; index < writeCount; index++) {
      commitValue(index);
      advanceTime(WRITE_INTERVAL);
    }
  }

  private void commitValue(int index) {
    Arrays.fill(value, (byte) index);
    Transaction transaction = database.beginTransaction();
    transaction.put(keys.getFirst(), value.clone());
    cluster.waitForResult(transaction.commitAsync());
  }

  /** Lets the free space follow the rows, and fails where a real disk would return ENOSPC. */
  private void advanceTime(Duration duration) {
    for (long step = 0; step < duration.dividedBy(WRITE_INTERVAL); step++) {
      cluster.getScheduler().advanceTime(WRITE_INTERVAL);
      long freeBytes = CAPACITY_BYTES - countRowBytes();
      assertThat(freeBytes).as("the free bytes of %s", smallNode).isPositive();
      smallNode.getDisk().engines().getFirst().setDiskSpace(new DiskSpace(freeBytes, DISK_BYTES));
    }
  }

  private long countRowBytes() {
    byte[] endKey = new byte[32];
    Arrays.fill(endKey, (byte) 0xff);
    return smallNode
        .getDisk()
        .engines()
        .getFirst()
        .estimateStoredBytes(KeySpace.LARGE_ROWS, new byte[0], endKey);
  }

  private ClusterStatus getStatus() {
    return cluster.waitForResult(database.getClusterStatusAsync());
  }
}
