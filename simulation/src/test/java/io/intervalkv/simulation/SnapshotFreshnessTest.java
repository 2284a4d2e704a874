package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.ReadView;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.SnapshotFreshness;
import io.intervalkv.client.SnapshotTransaction;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.network.Partition;
import io.intervalkv.simulation.runtime.Machine;
import io.intervalkv.simulation.runtime.Releases;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Nine nodes form three disjoint groups with two shards each. Sessions exchange no token. The
 * clocks of a group that is cut off from the others can gain time, which no node detects.
 */
class SnapshotFreshnessTest {
  private static final int SHARD_COUNT = 6;
  private static final byte[] SORT = {1};

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          ClusterConfiguration.DEFAULT
              .withSize(9, SHARD_COUNT)
              .withLatency(Duration.ofNanos(200_000)));
  private final Database writer = connectSession(cluster.startClient());
  private final Database reader = connectSession(cluster.startClient());

  /** Its group hosts the metadata shard. */
  private final int nearShardId = findShardId(0, /* isInGroup= */ true);

  private final int farShardId = findShardId(0, /* isInGroup= */ false);
  private final Key nearKey = ScriptedClusterFixture.findKey(writer, nearShardId);
  private final Key farKey = ScriptedClusterFixture.findKey(writer, farShardId);
  private int requestCount;

  enum Change {
    OVERWRITE,
    INSERT,
    DELETE,
    ADD
  }

  @ParameterizedTest
  @EnumSource
  void includesACommitOfAGroupWhoseClocksAreAhead(Change change) {
    if (change != Change.INSERT) {
      commitChange(transaction -> transaction.putCounter(farKey, 1));
    }
    advanceFarClocks();
    commitChange(
        transaction -> {
          switch (change) {
            case OVERWRITE, INSERT -> transaction.putCounter(farKey, 2);
            case DELETE -> transaction.delete(farKey);
            case ADD -> transaction.add(farKey, 1, 0, 2);
          }
        });
    List<Long> expected = change == Change.DELETE ? List.of() : List.of(2L);

    SnapshotTransaction unchecked = beginSnapshot(SnapshotFreshness.FIRST_READ);
    assertThat(readCounter(unchecked, farKey, false)).isNotEqualTo(expected);
    SnapshotTransaction snapshot = beginSnapshot(SnapshotFreshness.SESSION_START);
    assertThat(readCounter(snapshot, farKey, false)).isEqualTo(expected);
    assertThat(readCounter(snapshot, farKey, true)).isEqualTo(expected);
    ReadView pin = cluster.waitForResult(reader.pinSnapshotAsync(Duration.ofMinutes(1)));
    assertThat(readCounter(pin, farKey, false)).isEqualTo(expected);
  }

  @Test
  void includesThatCommitAfterItsLeaderHasRestarted() {
    advanceFarClocks();
    commitChange(transaction -> transaction.putCounter(farKey, 2));
    SimulatedNode leader = cluster.findLeader(farShardId).orElseThrow();
    leader.cutPower();
    leader.start();

    SnapshotTransaction snapshot = beginSnapshot(SnapshotFreshness.SESSION_START);

    assertThat(readCounter(snapshot, farKey, false)).containsExactly(2L);
  }

  @Test
  void tellsASessionOfFormat6ToAskAllShards() {
    SimulatedClient client = startOldClient();
    Request read = new Request.Read(0, Request.Read.LATEST, List.of(nearKey));

    Optional<Reply> reply =
        cluster.waitForResult(client.sendRequest(writer.getClusterMap(), nearShardId, read));

    assertThat(((Reply.ReadReply) reply.orElseThrow()).isVersionInDoubt()).isTrue();
  }

  @Test
  void includesThatCommitOverConnectionsOfFormat6() {
    Database oldReader = connectSession(startOldClient());
    advanceFarClocks();
    commitChange(transaction -> transaction.putCounter(farKey, 2));

    SnapshotTransaction snapshot = oldReader.beginSnapshotTransaction();
    cluster.waitForResult(snapshot.getAsync(nearKey));

    assertThat(readCounter(snapshot, farKey, false)).containsExactly(2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsBelowALaterWriteWhileAnotherGroupIsDown(boolean isScan) {
    Key key = nearKey.withSort(SORT);
    commitChange(transaction -> transaction.putCounter(key, 1));
    listGroup(farShardId).forEach(SimulatedNode::kill);
    beginSnapshot(SnapshotFreshness.SESSION_START);
    cluster.getScheduler().advanceTime(Duration.ofMillis(500));

    long startNanos = cluster.getScheduler().getNowNanos();
    SnapshotTransaction snapshot = beginSnapshot(SnapshotFreshness.SESSION_START);
    long durationNanos = cluster.getScheduler().getNowNanos() - startNanos;
    commitChange(transaction -> transaction.putCounter(key, 2));

    assertThat(readCounter(snapshot, key, isScan)).containsExactly(1L);
    assertThat(durationNanos).isLessThan(Duration.ofMillis(110).toNanos());
  }

  /** The silent shard has selected the version, and its decision arrives after the query. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsInsteadOfOmittingACommitWithASilentShard(boolean isScan) {
    Key key = nearKey.withSort(SORT);
    // A first report of the near leader would delay the commit's result until after its recovery.
    cluster.waitForResult(writer.beginTransaction().getAsync(nearKey));
    advanceFarClocks();
    // The far group alone must have the high version, which this read promises.
    Database farSession = connectSession(cluster.startClient());
    cluster.waitForResult(farSession.beginTransaction().getAsync(farKey));
    FrameRule decisions =
        cluster.getNetwork().holdFrames(frame -> frame.isRequest(Request.Decide.class));
    commitChange(
        transaction -> {
          transaction.putCounter(key, 2);
          transaction.putCounter(farKey, 2);
        });
    listGroup(farShardId).forEach(SimulatedNode::kill);
    SnapshotTransaction snapshot =
        reader.beginSnapshotTransaction(
            TransactionOptions.DEFAULT.withTimeout(Duration.ofMillis(100)));
    cluster.waitForResult(snapshot.getAsync(nearKey));
    decisions.releaseFrames();
    cluster.getScheduler().advanceTime(Duration.ofMillis(10));

    assertThatThrownBy(() -> readCounter(snapshot, key, isScan))
        .hasRootCauseInstanceOf(DatabaseUnavailableException.class)
        .rootCause()
        .hasMessageContaining("cannot order a write");
    assertThat(cluster.getServerEventCount("reads_with_uncovered_version")).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "no message tells the second group about the first commit",
      withExceptions = AssertionError.class)
  void ordersCommitsOfGroupsThatCannotReachEachOther() {
    advanceFarClocks();
    commitChange(transaction -> transaction.putCounter(farKey, 1));

    Transaction transaction = reader.beginTransaction();
    transaction.putCounter(nearKey, 1);
    cluster.waitForResult(transaction.commitAsync());

    assertThat(reader.getSessionToken().version())
        .isGreaterThan(writer.getSessionToken().version());
  }

  @Test
  void sharesTheRoundsOfACollectorAmongSessions() {
    List<Database> sessions =
        Stream.generate(() -> connectSession(cluster.startClient())).limit(60).toList();
    sessions.forEach(
        session -> cluster.waitForResult(session.beginSnapshotTransaction().getAsync(nearKey)));
    cluster
        .getNetwork()
        .addObserver(
            frame -> requestCount += frame.isRequest(Request.GetFreshVersion.class) ? 1 : 0);

    List<CompletableFuture<Optional<byte[]>>> reads =
        sessions.stream()
            .map(session -> session.beginSnapshotTransaction().getAsync(nearKey))
            .toList();
    reads.forEach(cluster::waitForResult);

    assertThat(requestCount).isBetween(SHARD_COUNT, sessions.size() * SHARD_COUNT / 2);
  }

  private SimulatedClient startOldClient() {
    cluster.setReleaseSelector(() -> Releases.OLD);
    return cluster.startClient();
  }

  private Database connectSession(SimulatedClient client) {
    return cluster.waitForResult(client.connect(DatabaseOptions.DEFAULT));
  }

  private List<SimulatedNode> listGroup(int shardId) {
    return cluster.getNodes().stream()
        .filter(node -> node.getReplicas().stream().anyMatch(status -> status.shardId() == shardId))
        .toList();
  }

  private int findShardId(int groupShardId, boolean isInGroup) {
    return IntStream.rangeClosed(1, SHARD_COUNT)
        .filter(shardId -> listGroup(shardId).equals(listGroup(groupShardId)) == isInGroup)
        .findFirst()
        .orElseThrow();
  }

  private void advanceFarClocks() {
    List<Machine> group = listGroup(farShardId).stream().map(SimulatedNode::getMachine).toList();
    List<Machine> others =
        cluster.getNodes().stream()
            .map(SimulatedNode::getMachine)
            .filter(machine -> !group.contains(machine))
            .toList();
    cluster.getNetwork().addPartition(new Partition(group, others, true, true));
    group.forEach(machine -> machine.advanceClocks(2_000_000));
    cluster.getScheduler().advanceTime(Duration.ofMillis(100));
  }

  private void commitChange(Consumer<Transaction> change) {
    Transaction transaction = writer.beginTransaction();
    change.accept(transaction);
    assertThat(cluster.waitForResult(transaction.commitAsync()))
        .isInstanceOf(CommitResult.Committed.class);
  }

  /** Returns a snapshot whose version a read in the near group has selected. */
  private SnapshotTransaction beginSnapshot(SnapshotFreshness freshness) {
    SnapshotTransaction snapshot =
        reader.beginSnapshotTransaction(TransactionOptions.DEFAULT, freshness);
    cluster.waitForResult(snapshot.getAsync(nearKey));
    return snapshot;
  }

  private List<Long> readCounter(ReadView view, Key key, boolean isScan) {
    return (isScan
            ? cluster.waitForResult(view.scanAsync(ScanQuery.of(key.withSort(new byte[0])))).rows()
            : cluster.waitForResult(view.getAllVersionedAsync(List.of(key))))
        .stream().flatMap(row -> row.counter().stream().boxed()).toList();
  }
}
