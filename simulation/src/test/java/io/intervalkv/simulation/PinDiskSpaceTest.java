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
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PinDiskSpaceTest extends ScriptedClusterFixture {
  private static final Duration DAY = Duration.ofDays(1);
  private static final Duration BEYOND_RETENTION = Duration.ofSeconds(50);

  /** An idle node reserves a quarter of so small a disk. */
  private static final long DISK_BYTES = 400L << 20;

  private final List<SimulatedNode> majority = List.copyOf(cluster.getNodes().subList(0, 2));

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void keepsAPinWhileOneNodeIsLowOnSpace(int nodeIndex) {
    PinnedSnapshot snapshot = pinSnapshot(DAY);
    cluster.waitForResult(beginWriteOfBothKeys().commitAsync());
    setFreeBytes(cluster.getNodes().get(nodeIndex), DISK_BYTES / 10);
    advanceTime(BEYOND_RETENTION);

    assertThat(cluster.getServerEventCount("disk_space_reports")).isPositive();
    keys.forEach(key -> assertThat(cluster.waitForResult(snapshot.getAsync(key))).isEmpty());
  }

  @Test
  void endsAPinForOneDiskOnlyAfterALongAbsenceOfAnotherNode() {
    PinnedSnapshot snapshot = pinSnapshot(DAY);
    setFreeBytes(cluster.getNodes().getFirst(), DISK_BYTES / 5);
    advanceTime(BEYOND_RETENTION);
    cluster.getNodes().getLast().kill();
    advanceTime(Duration.ofSeconds(15));
    assertThat(cluster.waitForResult(snapshot.getAsync(keys.getFirst()))).isEmpty();

    advanceTime(Duration.ofSeconds(15));
    assertTooOld(snapshot.getAsync(keys.getFirst()), "the disk of node 1 was almost full");
  }

  @Test
  void keepsAPinThroughABriefShortageDuringAnOutage() {
    PinnedSnapshot snapshot = pinSnapshot(DAY);
    cluster.getNodes().getLast().kill();
    for (int shortageIndex = 0; shortageIndex < 2; shortageIndex++) {
      advanceTime(BEYOND_RETENTION);
      setFreeBytes(cluster.getNodes().getFirst(), DISK_BYTES / 10);
      advanceTime(Duration.ofSeconds(3));
      setFreeBytes(cluster.getNodes().getFirst(), DISK_BYTES);
    }
    advanceTime(Duration.ofSeconds(10));

    assertThat(cluster.waitForResult(snapshot.getAsync(keys.getFirst()))).isEmpty();
  }

  @Test
  void endsAnOldPinWhenOnlyTheFollowersAreLowOnSpace() {
    PinnedSnapshot oldSnapshot = pinSnapshot(DAY);
    cluster.waitForResult(beginWriteOfBothKeys().commitAsync());
    advanceTime(BEYOND_RETENTION);
    PinnedSnapshot newSnapshot = pinSnapshot(DAY);
    assertThat(listPinIds())
        .containsExactly(oldSnapshot.getToken().pinId(), newSnapshot.getToken().pinId());
    assertThat(cluster.waitForResult(oldSnapshot.getAsync(keys.getFirst()))).isEmpty();

    List<SimulatedNode> followers = new ArrayList<>(cluster.getNodes());
    followers.remove(cluster.findLeader(1).orElseThrow());
    followers.forEach(follower -> setFreeBytes(follower, DISK_BYTES / 5));
    advanceTime(Duration.ofSeconds(10));
    followers.forEach(follower -> setFreeBytes(follower, DISK_BYTES));

    assertThat(listPinIds()).containsExactly(newSnapshot.getToken().pinId());
    cluster.findLeader(1).orElseThrow().kill();
    cluster.getNodes().stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::start);
    advanceTime(BEYOND_RETENTION);
    assertTooOld(oldSnapshot.renewAsync(DAY), describeShortages(followers));
    assertTooOld(oldSnapshot.getAsync(keys.getFirst()), describeShortages(followers));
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
    duplicates.subList(0, 2).forEach(node -> setFreeBytes(node, DISK_BYTES / 10));
    advanceTime(Duration.ofSeconds(15));

    assertTooOld(snapshot.getAsync(keys.getFirst()), describeShortages(majority));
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
    majority.forEach(node -> setFreeBytes(node, DISK_BYTES / 5));
    advanceTime(Duration.ofSeconds(3));
    majority.forEach(node -> setFreeBytes(node, DISK_BYTES));
    advanceTime(BEYOND_RETENTION);

    assertTooOld(snapshot.getAsync(keys.getFirst()), describeShortages(majority));
    assertTooOld(snapshot.renewAsync(DAY), describeShortages(majority));
  }

  @Test
  void shortensTheVersionRetentionBelowHalfOfTheReserve() {
    PinnedSnapshot snapshot = pinSnapshot(DAY);
    majority.forEach(node -> setFreeBytes(node, DISK_BYTES / 10));
    advanceTime(Duration.ofSeconds(10));

    assertTooOld(snapshot.getAsync(keys.getFirst()), describeShortages(majority));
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

  /** Returns a pattern for the cause that names one of {@code nodes}. */
  private String describeShortages(List<SimulatedNode> nodes) {
    return nodes.stream()
        .map(
            node ->
                "the disk of node " + (cluster.getNodes().indexOf(node) + 1) + " was almost full")
        .collect(Collectors.joining("|"));
  }

  private void assertTooOld(CompletableFuture<?> result, String expectedPattern) {
    cluster.waitUntil("the call has ended", result::isDone);
    assertThatThrownBy(result::get)
        .cause()
        .isInstanceOf(SnapshotTooOldException.class)
        .hasMessageFindingMatch(expectedPattern);
  }

  private static void setFreeBytes(SimulatedNode node, long freeBytes) {
    node.getDisk()
        .engines()
        .forEach(engine -> engine.setDiskSpace(new DiskSpace(freeBytes, DISK_BYTES)));
  }
}
