package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.Change;
import io.intervalkv.client.ChangeFeeds;
import io.intervalkv.client.ChangePage;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.FeedCursor;
import io.intervalkv.client.SnapshotTransaction;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.Partition;
import io.intervalkv.simulation.runtime.Machine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Feeds on two replica groups whose times differ. The far group has no replica of shard 0. */
class FeedTimeTest {
  private static final String NAMESPACE = Key.DEFAULT_NAMESPACE;
  private static final Duration DAY = Duration.ofDays(1);

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT.withSize(6, 2));
  private final Database writer = connect();
  private final Database reader = connect();
  private final ChangeFeeds feeds = connect().getFeeds();
  private final List<SimulatedNode> nearNodes = listNodes(ClusterMap.METADATA_SHARD_ID);
  private final int farShardId = listNodes(1).stream().anyMatch(nearNodes::contains) ? 2 : 1;
  private final List<SimulatedNode> farNodes = listNodes(farShardId);
  private final Key farKey = ScriptedClusterFixture.findKey(writer, farShardId);
  private final Key nearKey = ScriptedClusterFixture.findKey(writer, 3 - farShardId);

  @Test
  void hasACommitAfterItsCreationOnAShardWhoseTimeIsBehind() {
    delayTimeOfFarNodes(Duration.ofSeconds(3));
    commitWrite(reader, nearKey);
    cluster.waitForResult(feeds.createFeedAsync(NAMESPACE, DAY));

    long version = commitWrite(writer, farKey);

    assertThat(readChanges(cluster.waitForResult(feeds.createCursorAsync(NAMESPACE))))
        .map(Change::version)
        .containsExactly(version);
  }

  @Test
  void hasACommitAfterACursorThatStartsAtADroppedChangeOfAnotherShard() {
    cluster.waitForResult(feeds.createFeedAsync(NAMESPACE, Duration.ofSeconds(2)));
    delayTimeOfFarNodes(Duration.ofSeconds(7));
    commitWrite(reader, nearKey);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(4));
    FeedCursor cursor = cluster.waitForResult(feeds.createCursorAsync(NAMESPACE));

    commitWrite(writer, farKey);

    assertThat(readChanges(cursor)).map(Change::key).containsExactly(farKey);
  }

  @Test
  void movesNoVersionAheadForACursorThatStartsInTheFuture() {
    cluster.waitForResult(feeds.createFeedAsync(NAMESPACE, DAY));
    long startVersion = commitWrite(writer, farKey);
    CompletableFuture<FeedCursor> cursor =
        feeds.createCursorAsync(NAMESPACE, startVersion + 5_000_000);
    CompletableFuture<FeedCursor> distantCursor = feeds.createCursorAsync(NAMESPACE, 1L << 60);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));

    assertThat(commitWrite(writer, farKey)).isLessThan(startVersion + 2_000_000);
    assertThat(readChanges(cluster.waitForResult(cursor))).isEmpty();
    cluster.waitUntil("the call has ended", distantCursor::isDone);
    assertThatThrownBy(distantCursor::get)
        .cause()
        .isInstanceOf(DatabaseUnavailableException.class)
        .hasMessageContaining("ahead of the cluster time");
  }

  @Test
  void deliversAChangeOnlyOnceItsVersionHasPassed() {
    cluster.waitForResult(feeds.createFeedAsync(NAMESPACE, DAY));
    for (Machine far : listMachines(farNodes)) {
      for (Machine near : listMachines(nearNodes)) {
        far.setOneWayDelayNanos(near, 40_000_000);
        near.setOneWayDelayNanos(far, 40_000_000);
      }
    }
    // The samples from before the delay become useless.
    cluster.getScheduler().advanceTime(Duration.ofMinutes(3));
    FeedCursor cursor = cluster.waitForResult(feeds.createCursorAsync(NAMESPACE));

    CompletableFuture<CommitResult> _ = startWrite(writer, farKey);
    List<Change> changes = List.of();
    while (changes.isEmpty()) {
      changes = readChanges(cursor);
    }
    long version = changes.getFirst().version();
    SnapshotTransaction snapshot = reader.beginSnapshotTransaction();
    CompletableFuture<?> firstRead = snapshot.getAsync(nearKey);

    assertThat(commitWrite(reader, nearKey)).isGreaterThan(version);
    cluster.waitForResult(firstRead);
    assertThat(cluster.waitForResult(snapshot.getAsync(farKey))).isPresent();
  }

  /** The restarted leaders continue from their logged time, because they get no sample. */
  private void delayTimeOfFarNodes(Duration delay) {
    cluster.getScheduler().advanceTime(Duration.ofSeconds(3));
    cluster
        .getNetwork()
        .addPartition(new Partition(listMachines(farNodes), listMachines(nearNodes), true, true));
    farNodes.forEach(SimulatedNode::kill);
    cluster.getScheduler().advanceTime(delay);
    farNodes.forEach(SimulatedNode::start);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
  }

  private static CompletableFuture<CommitResult> startWrite(Database session, Key key) {
    Transaction transaction = session.beginTransaction();
    transaction.put(key, new byte[1]);
    return transaction.commitAsync();
  }

  /** Returns the commit version, once the shard has applied the decision. */
  private long commitWrite(Database session, Key key) {
    CommitResult result = cluster.waitForResult(startWrite(session, key));
    cluster.getScheduler().advanceTime(Duration.ofMillis(200));
    return ((CommitResult.Committed) result).version();
  }

  private List<Change> readChanges(FeedCursor cursor) {
    CompletableFuture<ChangePage> page =
        feeds.readChangesAsync(cursor, ChangeFeeds.DEFAULT_PAGE_BYTES);
    return cluster.waitForResult(page).changes();
  }

  private Database connect() {
    return cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
  }

  private List<SimulatedNode> listNodes(int shardId) {
    return cluster.getNodes().stream()
        .filter(node -> node.getReplicas().stream().anyMatch(status -> status.shardId() == shardId))
        .toList();
  }

  private static List<Machine> listMachines(List<SimulatedNode> nodes) {
    return nodes.stream().map(SimulatedNode::getMachine).toList();
  }
}
