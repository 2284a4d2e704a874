package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.network.Partition;
import io.intervalkv.transport.Handshake;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three groups fails. Sessions that have not seen that write one of its keys unread. */
class GroupOutageTest {
  private static final byte[] VALUE = {1};

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT.withSize(9, 9));
  private final Database database = connectSession();
  private final ClusterMap map = database.getClusterMap();
  private final Key healthyKey = ScriptedClusterFixture.findKey(database, 5);
  private final Key failedKey = ScriptedClusterFixture.findKey(database, 9);
  private final List<SimulatedNode> failedNodes = listHosts(9);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsNoKeyHalfASecondAfterTheLossOfAMajority(boolean isPaused) {
    cluster.waitForResult(database.beginTransaction().getAsync(failedKey));
    failedNodes
        .subList(0, 2)
        .forEach(isPaused ? node -> node.pause(Duration.ofMinutes(1)) : SimulatedNode::kill);
    advanceMillis(500);

    assertCommitHoldsNoKey(failedKey);
  }

  /** The group of shard 1 has the metadata shard too, which is the root of the watermark tree. */
  @ParameterizedTest
  @ValueSource(ints = {1, 9})
  void holdsNoKeyAfterTheLossOfAllReplicas(int shardId) {
    listHosts(shardId).forEach(SimulatedNode::kill);
    advanceMillis(7000);

    assertCommitHoldsNoKey(ScriptedClusterFixture.findKey(database, shardId));
  }

  @Test
  void learnsAnUnreportedOutageFromItsFirstUndecidedVote() {
    FrameRule _ =
        cluster.getNetwork().holdFrames(frame -> frame.purpose() == Handshake.Purpose.GOSSIP);
    Database otherSession = connectSession();
    failedNodes.forEach(SimulatedNode::kill);
    var _ = commitPuts(otherSession, healthyKey.withSort(VALUE), failedKey);
    advanceMillis(800);

    assertCommitHoldsNoKey(failedKey);
  }

  @Test
  void waitsForTheShardInsteadOfRepeatingTheBody() {
    failedNodes.subList(0, 2).forEach(SimulatedNode::kill);
    advanceMillis(3000);
    AtomicInteger attemptCount = new AtomicInteger();
    var call =
        database.runTransactionAsync(
            transaction -> {
              attemptCount.incrementAndGet();
              transaction.put(healthyKey, VALUE);
              transaction.put(failedKey, VALUE);
              return CompletableFuture.completedFuture(true);
            });
    advanceMillis(6000);
    assertThat(attemptCount).hasValueLessThanOrEqualTo(2);

    failedNodes.subList(0, 2).forEach(SimulatedNode::start);
    cluster.waitUntil("a leader of shard 9", () -> cluster.findLeader(9).isPresent());
    advanceMillis(1000);

    assertThat(call).isCompletedWithValue(true);
    assertThat(cluster.waitForResult(commitPuts(connectSession(), healthyKey, failedKey)))
        .isInstanceOf(CommitResult.Committed.class);
  }

  @Test
  void commitsAfterOneProbeIfTheOutageHasEnded() {
    failedNodes.subList(0, 2).forEach(node -> node.pause(Duration.ofSeconds(3)));
    advanceMillis(6000);

    var commit = commitPuts(database, healthyKey, failedKey);
    advanceMillis(100);

    assertThat(commit.getNow(null)).isInstanceOf(CommitResult.Committed.class);
    assertThat(cluster.getServerEventCount("outage_probes")).isPositive();
  }

  @Test
  void commitsAcrossAPartitionBetweenGroupsThatTheClientBothReaches() {
    cluster
        .getNetwork()
        .addPartition(
            new Partition(
                failedNodes.stream().map(SimulatedNode::getMachine).toList(),
                cluster.getNodes().stream()
                    .filter(node -> !failedNodes.contains(node))
                    .map(SimulatedNode::getMachine)
                    .toList(),
                /* isSymmetric= */ true,
                /* isLossy= */ true));
    advanceMillis(7000);
    assertThat(cluster.waitForResult(commitPuts(database, healthyKey, failedKey)))
        .isInstanceOf(CommitResult.Aborted.class);

    for (int index = 0; index < 3; index++) {
      advanceMillis(2000);
      assertThat(cluster.waitForResult(commitPuts(database, healthyKey, failedKey)))
          .isInstanceOf(CommitResult.Committed.class);
    }
  }

  @Test
  void boundsTheReportsOfANodeAndEndsThemWithTheOutage() {
    AtomicInteger reportCount = new AtomicInteger();
    SimulatedNode observedNode = listHosts(5).getFirst();
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (frame.source().equals(observedNode.getMachine())
                  && frame.message().toString().matches(".*suspectedShardIds=\\[\\d.*")) {
                reportCount.incrementAndGet();
              }
            });
    failedNodes.getFirst().kill();
    advanceMillis(10_000);
    assertThat(reportCount).as("the reports while the group has a majority").hasValue(0);

    failedNodes.get(1).pause(Duration.ofSeconds(20));
    advanceMillis(30_000);
    assertThat(reportCount.getAndSet(0)).isBetween(1, 40);

    advanceMillis(10_000);
    assertThat(reportCount).hasValue(0);
  }

  private void assertCommitHoldsNoKey(Key unavailableKey) {
    int voteCount = cluster.getUndecidedVoteCount();
    var commit = commitPuts(database, healthyKey, unavailableKey);
    advanceMillis(3000);

    assertThat(commit.getNow(null))
        .isInstanceOfSatisfying(
            CommitResult.Aborted.class,
            aborted -> assertThat(aborted.reason()).isEqualTo(AbortReason.SHARD_UNAVAILABLE));
    assertThat(cluster.getUndecidedVoteCount()).isEqualTo(voteCount);
    assertThat(cluster.waitForResult(commitPuts(database, healthyKey)))
        .isInstanceOf(CommitResult.Committed.class);
  }

  private static CompletableFuture<CommitResult> commitPuts(Database session, Key... keys) {
    Transaction transaction = session.beginTransaction();
    Stream.of(keys).forEach(key -> transaction.put(key, VALUE));
    return transaction.commitAsync();
  }

  private List<SimulatedNode> listHosts(int shardId) {
    ShardInfo shard = map.getShard(shardId);
    return shard.replicas().stream()
        .map(endpoint -> cluster.getNodes().get(Endpoints.getNodeId(endpoint) - 1))
        .toList();
  }

  private void advanceMillis(long millis) {
    cluster.getScheduler().advanceTime(Duration.ofMillis(millis));
  }

  private Database connectSession() {
    return cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
  }
}
