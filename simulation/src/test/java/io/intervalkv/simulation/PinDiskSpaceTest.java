package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SnapshotTooOldException;
import io.intervalkv.client.status.PinDetails;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.storage.engine.DiskSpace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PinDiskSpaceTest extends ScriptedClusterFixture {
  private static final Duration DAY = Duration.ofDays(1);
  private static final Duration BEYOND_RETENTION = Duration.ofSeconds(50);

  /** An idle node reserves a quarter of so small a disk. */
  private static final long DISK_BYTES = 400L << 20;

  @Test
  void endsAnOldPinWhenOnlyAFollowerIsLowOnSpace() {
    PinnedSnapshot oldSnapshot = pinSnapshot(DAY);
    cluster.waitForResult(beginWriteOfBothKeys().commitAsync());
    advanceTime(BEYOND_RETENTION);
    PinnedSnapshot newSnapshot = pinSnapshot(DAY);
    assertThat(listPinIds())
        .containsExactly(oldSnapshot.getToken().pinId(), newSnapshot.getToken().pinId());
    assertThat(cluster.waitForResult(oldSnapshot.getAsync(keys.getFirst()))).isEmpty();

    SimulatedNode follower = cluster.getNodes().get(2);
    cluster.waitForResult(follower.drainLeaderships());
    assertThat(cluster.findLeader(1)).isPresent().get().isNotSameAs(follower);
    setFreeBytes(follower, DISK_BYTES / 5);
    advanceTime(Duration.ofSeconds(10));
    setFreeBytes(follower, DISK_BYTES);

    assertThat(listPinIds()).containsExactly(newSnapshot.getToken().pinId());
    cluster.findLeader(1).orElseThrow().kill();
    cluster.getNodes().stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::start);
    advanceTime(BEYOND_RETENTION);
    assertTooOld(oldSnapshot.renewAsync(DAY), "the disk of node 3 was almost full");
    assertTooOld(oldSnapshot.getAsync(keys.getFirst()), "the disk of node 3 was almost full");
    assertThat(listPinIds()).containsExactly(newSnapshot.getToken().pinId());
    assertThat(cluster.waitForResult(newSnapshot.getAsync(keys.getFirst()))).contains(VALUE);
  }

  /** The check for early expiry excuses a pin only if this count has risen. */
  @Test
  void countsAPinThatASecondProcessOfANodeHasEnded() {
    PinnedSnapshot snapshot = pinSnapshot(DAY);
    List<SimulatedNode> duplicates = new ArrayList<>();
    for (SimulatedNode node : cluster.getNodes()) {
      node.loseMachine();
      duplicates.add(cluster.startDuplicate(node, node.getDisk().copyBlocks()));
    }
    setFreeBytes(duplicates.getFirst(), DISK_BYTES / 10);
    advanceTime(Duration.ofSeconds(15));

    assertTooOld(snapshot.getAsync(keys.getFirst()), "the disk of node 1 was almost full");
    assertThat(cluster.getServerEventCount(CounterNames.PINS_ENDED_FOR_DISK_SPACE)).isPositive();
  }

  @Test
  void keepsAPinWhenOnlyTheEmptyTargetOfAMoveIsLowOnSpace() {
    cluster.waitForResult(beginWriteOfBothKeys().commitAsync());
    PinnedSnapshot snapshot = pinSnapshot(DAY);
    advanceTime(BEYOND_RETENTION);

    setFreeBytes(cluster.addNode("zone1", 1), DISK_BYTES / 5);
    advanceTime(BEYOND_RETENTION);

    assertThat(cluster.findLatestMap().orElseThrow().listHostedShards(cluster.getNodes().size()))
        .isEmpty();
    assertThat(cluster.getServerEventCount("disk_space_reports")).isZero();
    keys.forEach(key -> assertThat(cluster.waitForResult(snapshot.getAsync(key))).contains(VALUE));
  }

  @Test
  void namesTheNodeForAPinThatReachedTheShardsAtDifferentTimes() {
    FrameRule requests =
        cluster
            .getNetwork()
            .holdFrames(frame -> frame.isRequest(Request.Pin.class) && frame.hasShard(2));
    CompletableFuture<PinnedSnapshot> creation = database.pinSnapshotAsync(DAY);
    advanceTime(Duration.ofSeconds(8));
    requests.releaseFrames();
    PinnedSnapshot snapshot = cluster.waitForResult(creation);

    // The shortage ends while the part of shard 1 is older than 40 s, but the token is not.
    advanceTime(Duration.ofSeconds(29));
    setFreeBytes(cluster.getNodes().getFirst(), DISK_BYTES / 5);
    advanceTime(Duration.ofSeconds(3));
    setFreeBytes(cluster.getNodes().getFirst(), DISK_BYTES);
    advanceTime(BEYOND_RETENTION);

    assertTooOld(snapshot.getAsync(keys.getFirst()), "the disk of node 1 was almost full");
    assertTooOld(snapshot.renewAsync(DAY), "the disk of node 1 was almost full");
  }

  @Test
  void shortensTheVersionRetentionBelowHalfOfTheReserve() {
    PinnedSnapshot snapshot = pinSnapshot(DAY);
    setFreeBytes(cluster.getNodes().getFirst(), DISK_BYTES / 10);
    advanceTime(Duration.ofSeconds(10));

    assertTooOld(snapshot.getAsync(keys.getFirst()), "the disk of node 1 was almost full");
    assertThat(listPinIds()).isEmpty();
    cluster.waitForResult(beginWriteOfBothKeys().commitAsync());
    assertThat(readWriteVersionsInNewSession())
        .allMatch(version -> version > snapshot.getToken().version());
  }

  @Test
  void neverRenewsAReleasedPinWhoseVersionIsStillReadable() {
    PinnedSnapshot olderSnapshot = pinSnapshot(DAY);
    PinnedSnapshot snapshot = pinSnapshot(DAY);
    cluster.waitForResult(snapshot.releaseAsync());

    assertTooOld(snapshot.renewAsync(DAY), "was released");
    assertThat(listPinIds()).containsExactly(olderSnapshot.getToken().pinId());
  }

  @Test
  void renewsAnExpiredPinUntilItsVersionIsCollected() {
    PinnedSnapshot snapshot = pinSnapshot(Duration.ofSeconds(1));
    advanceTime(Duration.ofSeconds(10));
    assertThat(listPinIds()).isEmpty();

    cluster.waitForResult(snapshot.renewAsync(Duration.ofSeconds(5)));
    assertThat(listPinIds()).containsExactly(snapshot.getToken().pinId());
    advanceTime(BEYOND_RETENTION);
    assertTooOld(snapshot.renewAsync(DAY), "has expired");
  }

  private PinnedSnapshot pinSnapshot(Duration duration) {
    return cluster.waitForResult(database.pinSnapshotAsync(duration));
  }

  private List<Long> listPinIds() {
    return cluster.waitForResult(database.getClusterStatusAsync()).pins().stream()
        .map(PinDetails::pinId)
        .toList();
  }

  private void advanceTime(Duration duration) {
    cluster.getScheduler().advanceTime(duration);
  }

  private void assertTooOld(CompletableFuture<?> result, String expectedCause) {
    cluster.waitUntil("the call has ended", result::isDone);
    assertThatThrownBy(result::get)
        .cause()
        .isInstanceOf(SnapshotTooOldException.class)
        .hasMessageContaining(expectedCause);
  }

  private static void setFreeBytes(SimulatedNode node, long freeBytes) {
    node.getDisk()
        .engines()
        .forEach(engine -> engine.setDiskSpace(new DiskSpace(freeBytes, DISK_BYTES)));
  }
}
