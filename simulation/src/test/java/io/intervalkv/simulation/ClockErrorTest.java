package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SessionToken;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.runtime.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One wrong clock of a node or a client, or one invalid token. */
class ClockErrorTest extends ScriptedClusterFixture {
  private static final long HOUR_MICROS = 3_600_000_000L;

  enum TokenUse {
    READ,
    BLIND_WRITE,
    SNAPSHOT,
    LATER_TRANSACTION,
    PINNED_READ,
    ENUMERATION
  }

  private final Key key = keys.getFirst();

  @Test
  void followsNoJumpOfBothClocksOfOneNode() {
    cluster.findLeader(1).orElseThrow().getMachine().advanceClocks(25 * HOUR_MICROS);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(8));

    keys.forEach(this::assertCurrentCommitVersion);
  }

  @Test
  void commitsInOrderAfterABriefJumpOfMostClocks() {
    List<Machine> machines =
        cluster.getNodes().stream().skip(1).map(SimulatedNode::getMachine).toList();
    machines.forEach(machine -> machine.setClockOffsetMicros(45_000_000));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(8));
    machines.forEach(machine -> machine.setClockOffsetMicros(0));

    List<Long> versions = new ArrayList<>();
    for (int index = 0; index < 37; index++) {
      Database session =
          cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
      CommitResult result = commitPut(session.beginTransaction(), keys.get(index % 2));
      versions.add(((CommitResult.Committed) result).version());
      session.close();
      cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
    }

    assertThat(versions).isSorted();
    keys.forEach(this::assertCurrentCommitVersion);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 700, 1400})
  void followsNoSlewOfOneNode(int delayMillis) {
    Machine machine = cluster.findLeader(1).orElseThrow().getMachine();
    machine.setClockOffsetMicros(-300_000);
    cluster.getScheduler().advanceTime(Duration.ofMillis(4000 + delayMillis));
    for (int step = 0; step < 300; step++) {
      cluster.getScheduler().advanceTime(Duration.ofMillis(12));
      machine.slewClocks(1000);
    }

    keys.forEach(this::assertCurrentCommitVersion);
  }

  /** No message tells this from a loss on the other nodes, so the cluster time follows it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 700, 1400})
  void commitsInOrderWhileOneRawClockRunsFast(int delayMillis) {
    Machine machine = cluster.findLeader(1).orElseThrow().getMachine();
    machine.setClockOffsetMicros(-300_000);
    cluster.getScheduler().advanceTime(Duration.ofMillis(4000 + delayMillis));
    List<Database> sessions =
        List.of(
            database,
            cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT)));
    List<Long> versions = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      cluster.getScheduler().advanceTime(Duration.ofMillis(12));
      machine.advanceClocks(1000);
      if (commitPut(sessions.get(step % 2).beginTransaction(), keys.get(step % 2))
          instanceof CommitResult.Committed committed) {
        versions.add(committed.version());
      }
    }
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));

    assertThat(versions).isSorted().hasSizeGreaterThan(270);
    assertThat(cluster.getNodes()).noneMatch(SimulatedNode::isLeadingWithTimeInDoubt);
    assertThat(commitPut(database.beginTransaction(), key))
        .isInstanceOfSatisfying(
            CommitResult.Committed.class,
            result ->
                assertThat(result.version() - getTrueMicros())
                    .isBetween(0L, 300_000 + 2 * Limits.MAX_TIME_UNCERTAINTY_MICROS));
  }

  @ParameterizedTest
  @EnumSource
  void keepsVersionsCurrentAfterInvalidToken(TokenUse use) {
    useInvalidToken(use, 8_000_000);
    assertCurrentCommitVersion(key);
    useInvalidToken(use, 500_000);
    assertCurrentCommitVersion(key);
  }

  @ParameterizedTest
  @EnumSource
  void keepsVersionsCurrentAfterInvalidTokenWhileOneShardIsSilent(TokenUse use) {
    holdRequests(2);
    useInvalidToken(use, 8_000_000);
    assertCurrentCommitVersion(key);
    useInvalidToken(use, 15_000_000);
    assertCurrentCommitVersion(key);
  }

  @ParameterizedTest
  @CsvSource({"1", "-1000"})
  void answersOutcomeOfClientWithWrongClockThatReachedNoMajority(long offsetHours) {
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().getFirst().start();
    cluster.getScheduler().advanceTime(Duration.ofSeconds(2));
    SimulatedClient otherClient = cluster.startClient();
    otherClient.getMachine().setClockOffsetMicros(offsetHours * HOUR_MICROS);
    Transaction transaction =
        cluster.waitForResult(otherClient.connect(DatabaseOptions.DEFAULT)).beginTransaction();
    assertThat(commitPut(transaction, key)).isInstanceOf(CommitResult.Unknown.class);
    assertThat(transaction.getId().attemptId().creationMicros())
        .isGreaterThan(getTrueMicros() - HOUR_MICROS);
    cluster.getNodes().stream().skip(1).forEach(SimulatedNode::start);
    cluster.waitUntilHealthy();

    assertThat(cluster.waitForResult(database.getOutcomeAsync(transaction.getId())))
        .isInstanceOf(CommitResult.Aborted.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsFirstBlindWriteAfterSuspension(boolean isWallClockStopped) {
    assertCurrentCommitVersion(key);
    cluster.getNodes().forEach(node -> node.getMachine().setClockOffsetMicros(27 * HOUR_MICROS));
    client.getMachine().setClockOffsetMicros(isWallClockStopped ? 0 : 27 * HOUR_MICROS);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(isWallClockStopped ? 15 : 5));

    assertThat(commitPut(database.beginTransaction(), key))
        .isInstanceOf(CommitResult.Committed.class);
  }

  /** The cluster time then continues near the last version, and so omits most of the outage. */
  @Test
  void withholdsAFutureVersionAfterABriefRestartOfAllNodes() {
    cluster.getNodes().forEach(node -> node.getMachine().setClockOffsetMicros(-5_000_000));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(2));
    Database otherSession =
        cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
    commitPut(database.beginTransaction(), key);
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getScheduler().advanceTime(Duration.ofMillis(300));
    cluster.getNodes().forEach(SimulatedNode::start);
    long restartVersion = commitVersion(otherSession, key);
    createFutureToken(restartVersion + 100_000);

    long futureVersion = commitVersion(database, findKey(3).withSort(VALUE));

    assertThat(futureVersion).isGreaterThan(restartVersion + 100_000);
    assertThat(commitVersion(otherSession, key)).isGreaterThan(futureVersion);
  }

  private long commitVersion(Database session, Key writtenKey) {
    return ((CommitResult.Committed) commitPut(session.beginTransaction(), writtenKey)).version();
  }

  private static SimulatedCluster drainNodeWithWrongClock() {
    SimulatedCluster fourNodes =
        SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT.withSize(4, 3));
    SimulatedNode node = fourNodes.getNodes().getFirst();
    node.getMachine().setClockOffsetMicros(60_000_000);
    ClusterMap map = fourNodes.findLatestMap().orElseThrow();
    Request.SetNodeState drain =
        new Request.SetNodeState(node.findMember(map).orElseThrow().nodeId(), NodeState.DRAINING);
    fourNodes.waitForResult(
        fourNodes.startClient().sendMembershipRequest(map, drain, Duration.ofSeconds(5)));
    fourNodes.waitUntil("the drain", () -> node.getReplicas().isEmpty());
    return fourNodes;
  }

  @Test
  void reportsClockOffsetOfDrainedNode() {
    SimulatedCluster fourNodes = drainNodeWithWrongClock();
    fourNodes.getScheduler().advanceTime(Duration.ofSeconds(30));
    Database session =
        fourNodes.waitForResult(fourNodes.startClient().connect(DatabaseOptions.DEFAULT));

    assertThat(fourNodes.waitForResult(session.getClusterStatusAsync()).nodes())
        .map(report -> Math.round(report.status().loops().getFirst().clockOffsetMicros() / 1e6))
        .containsExactlyInAnyOrder(60L, 0L, 0L, 0L);
  }

  @Test
  void commitsInSessionsThatConnectToDrainedNodeWithWrongClock() {
    SimulatedCluster fourNodes = drainNodeWithWrongClock();
    for (int index = 0; index < 20; index++) {
      Transaction transaction =
          fourNodes
              .waitForResult(fourNodes.startClient().connect(DatabaseOptions.DEFAULT))
              .beginTransaction();
      transaction.put(Key.of("key" + index), VALUE);
      assertThat(fourNodes.waitForResult(transaction.commitAsync()))
          .isInstanceOf(CommitResult.Committed.class);
    }
  }

  private void holdRequests(int shardId) {
    cluster.getNetwork().holdFrames(frame -> frame.hasShard(shardId));
  }

  private void useInvalidToken(TokenUse use, long leadMicros) {
    Database session =
        cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
    SessionToken token =
        new SessionToken(session.getSessionToken().clusterId(), getTrueMicros() + leadMicros);
    TransactionOptions options = TransactionOptions.DEFAULT.withSessionToken(token);
    PinnedSnapshot snapshot =
        session.openSnapshot(new SnapshotToken(token.clusterId(), 1, token.version()));
    CompletableFuture<?> result =
        switch (use) {
          case READ -> session.beginTransaction(options).getAsync(key);
          case BLIND_WRITE -> {
            Transaction transaction = session.beginTransaction(options);
            transaction.put(key, VALUE);
            yield transaction.commitAsync();
          }
          case SNAPSHOT -> session.beginSnapshotTransaction(options).getAsync(key);
          case LATER_TRANSACTION -> {
            session.beginTransaction(options).rollback();
            yield session.beginTransaction().getAsync(key);
          }
          case PINNED_READ -> snapshot.getAllVersionedAsync(List.of(key));
          case ENUMERATION ->
              snapshot.readPageAsync(snapshot.createCursors(key.getNamespace()).getFirst(), 1);
        };
    cluster.waitUntil("the call with the token", result::isDone);
  }

  /** A snapshot that begins after the acknowledgement would miss a later version. */
  private void assertCurrentCommitVersion(Key writtenKey) {
    assertThat(commitPut(database.beginTransaction(), writtenKey))
        .isInstanceOfSatisfying(
            CommitResult.Committed.class,
            result ->
                assertThat(result.version() - getTrueMicros())
                    .isBetween(-2 * Limits.MAX_VERSION_LEAD_MICROS, 0L));
  }

  private long getTrueMicros() {
    return client.getMachine().getWallClockMicros();
  }

  private CommitResult commitPut(Transaction transaction, Key writtenKey) {
    transaction.put(writtenKey, VALUE);
    return cluster.waitForResult(transaction.commitAsync());
  }
}
