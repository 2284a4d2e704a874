package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.SessionToken;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.network.Partition;
import io.intervalkv.simulation.runtime.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that have broken similar databases. */
class ReportedFaultTest extends ScriptedClusterFixture {
  private final Key key = keys.getFirst();

  private Database connectNewSession() {
    return cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
  }

  private VersionedValue readKey(Transaction transaction, Key readKey) {
    return cluster.waitForResult(transaction.getAllVersionedAsync(List.of(readKey))).getFirst();
  }

  private long commitWrite(Database session) {
    return cluster
        .waitForResult(
            session.runTransactionForResultAsync(
                TransactionOptions.DEFAULT,
                transaction -> {
                  transaction.put(key, VALUE);
                  return CompletableFuture.completedFuture(true);
                }))
        .commitVersion()
        .orElseThrow();
  }

  private void waitForNewLeader(SimulatedNode oldLeader) {
    cluster.waitUntil(
        "a new leader",
        () -> cluster.findLeader(1).filter(leader -> !leader.equals(oldLeader)).isPresent());
  }

  @Test
  void writesAboveReadAfterTwoLeaderChanges() {
    // The token puts the promise ahead of the clocks, which would otherwise keep it by themselves.
    SessionToken token = createFutureToken(commitWrite(database) + 8_000_000);
    long validThrough =
        readKey(database.beginTransaction(TransactionOptions.DEFAULT.withSessionToken(token)), key)
            .validThrough();
    for (int changeCount = 0; changeCount < 2; changeCount++) {
      SimulatedNode leader = cluster.findLeader(1).orElseThrow();
      leader.kill();
      waitForNewLeader(leader);
      leader.start();
      cluster.waitUntilHealthy();
    }
    assertThat(commitWrite(connectNewSession())).isGreaterThan(validThrough);
  }

  @Test
  void commitsAtMostOneOfTwoInsertsThatCheckedEachOther() {
    List<Transaction> transactions =
        List.of(database.beginTransaction(), connectNewSession().beginTransaction());
    for (int index = 0; index < 2; index++) {
      assertThat(readKey(transactions.get(index), keys.get(index)).value()).isEmpty();
      transactions.get(index).put(keys.get(1 - index), VALUE);
    }
    assertThat(
            transactions.stream().map(Transaction::commitAsync).toList().stream()
                .map(result -> cluster.waitForResult(result).getStatus()))
        .contains(CommitResult.Status.ABORTED);
  }

  @Test
  void servesNoStaleValueFromLeaderThatWasPausedDuringRead() {
    SimulatedNode oldLeader = cluster.findLeader(1).orElseThrow();
    SimulatedClient readerClient = cluster.startClient();
    Database reader = cluster.waitForResult(readerClient.connect(DatabaseOptions.DEFAULT));
    readKey(reader.beginTransaction(), key);
    List<Machine> otherNodes =
        cluster.getNodes().stream()
            .filter(node -> !node.equals(oldLeader))
            .map(SimulatedNode::getMachine)
            .toList();
    // The old leader hears only from the reader, and the reader only from it.
    Partition partition =
        new Partition(
            List.of(oldLeader.getMachine(), readerClient.getMachine()), otherNodes, true, false);
    oldLeader.getLoops().forEach(loop -> loop.pause(Duration.ofSeconds(2)));
    cluster.getNetwork().addPartition(partition);
    waitForNewLeader(oldLeader);
    long version = commitWrite(database);

    CompletableFuture<List<VersionedValue>> read =
        reader.beginTransaction().getAllVersionedAsync(List.of(key));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(3));
    assertThat(read).isNotDone();
    cluster.getNetwork().removePartition(partition);
    assertThat(cluster.waitForResult(read).getFirst().writeVersion()).isEqualTo(version);
  }

  @Test
  void keepsAbortWhenPrepareArrivesAfterItsRecordIsForgotten() {
    FrameRule prepares = holdPrepares(2);
    CompletableFuture<CommitResult> result = beginWriteOfBothKeys().commitAsync();
    expireRecordsOfSecondShard(/* isLeaderKilled= */ true);
    assertThat(cluster.getServerEventCount("recovery_rejections")).isEqualTo(1);
    prepares.releaseFrames();
    cluster.waitUntil("a forgotten id", () -> cluster.getServerEventCount("forgotten_ids") > 0);

    assertThat(cluster.waitForResult(result).getStatus())
        .isNotEqualTo(CommitResult.Status.COMMITTED);
    assertThat(readWriteVersionsInNewSession()).containsExactly(0L, 0L);
  }

  /** The late request is a client's duplicate prepare, or that of a slow resolver. */
  @ParameterizedTest
  @ValueSource(classes = {Request.Prepare.class, Request.Resolve.class})
  void rejectsNoLateRequestForCommittedIdThatIsForgotten(Class<? extends Request> lateRequestType) {
    FrameRule votes = holdVotes(2);
    Transaction transaction = beginWriteOfBothKeys();
    CompletableFuture<CommitResult> result = transaction.commitAsync();
    cluster.waitUntil("the vote of shard 2", () -> !votes.getHeldFrames().isEmpty());
    FrameRule lateRequests =
        cluster
            .getNetwork()
            .holdFrames(frame -> frame.isRequest(lateRequestType) && frame.hasShard(2));
    // A kill would discard the held requests of a resolver on the leader's own node.
    expireRecordsOfSecondShard(/* isLeaderKilled= */ lateRequestType == Request.Prepare.class);
    votes.remove();
    lateRequests.releaseFrames();
    if (lateRequestType == Request.Resolve.class) {
      // On some seeds, no held request reaches the present leader.
      Request copy = new Request.Resolve(transaction.getId().attemptId());
      assertThat(
              cluster.waitForResult(
                  client.sendRequest(cluster.findLatestMap().orElseThrow(), 2, copy)))
          .contains(new Reply.StateReply(new ParticipantState.Forgotten()));
    }
    cluster.waitUntil("a forgotten id", () -> cluster.getServerEventCount("forgotten_ids") > 0);

    assertThat(cluster.waitForResult(result).getStatus()).isNotEqualTo(CommitResult.Status.ABORTED);
    assertThat(readWriteVersionsInNewSession()).doesNotContain(0L);
  }

  private void expireRecordsOfSecondShard(boolean isLeaderKilled) {
    // Longer than the prepare retention plus the creation time that one range deletion covers.
    cluster.getScheduler().advanceTime(Duration.ofSeconds(100));
    // The next leader has only the records that are in the store.
    SimulatedNode formerLeader = cluster.findLeader(2).orElseThrow();
    if (isLeaderKilled) {
      formerLeader.kill();
    } else {
      cluster.waitForResult(formerLeader.drainLeaderships());
    }
    cluster.waitUntil(
        "another leader", () -> !cluster.findLeader(2).orElse(formerLeader).equals(formerLeader));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));
  }

  @Test
  void runsBodyOnceWhenRepliesAreLostAndNextCallsFail() {
    FrameRule replies =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.reply() instanceof Reply.StateReply
                        && frame.target().equals(client.getMachine()));
    AtomicInteger runCount = new AtomicInteger();
    CompletableFuture<Integer> result =
        database.runTransactionAsync(
            transaction -> {
              keys.forEach(writtenKey -> transaction.put(writtenKey, VALUE));
              return CompletableFuture.completedFuture(runCount.incrementAndGet());
            });
    cluster.waitUntil("both votes", () -> replies.getHeldFrames().size() >= 2);
    cluster.getNodes().forEach(SimulatedNode::kill);
    replies.remove();
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));
    cluster.getNodes().forEach(SimulatedNode::start);

    assertThat(cluster.waitForResult(result)).isEqualTo(1);
    assertThat(readWriteVersionsInNewSession()).doesNotContain(0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readsAcknowledgedCommitBeforeItsDecisionArrives(boolean isSameSession) {
    Database reader = isSameSession ? database : connectNewSession();
    cluster
        .getNetwork()
        .holdFrames(
            frame ->
                frame.source().equals(client.getMachine())
                    && frame.isRequest(Request.Decide.class));
    long version = commitWrite(database);
    assertThat(readKey(reader.beginTransaction(), key).writeVersion()).isEqualTo(version);
  }

  /** Bit {@code shardId - 1} of a mask selects the shards that receive the request. */
  @ParameterizedTest
  @CsvSource({
    "0,0,false",
    "1,0,false",
    "2,0,false",
    "3,0,false",
    "3,1,false",
    "3,2,false",
    "1,0,true",
    "2,0,true",
    "3,0,true",
    "3,1,true",
    "3,2,true"
  })
  void reachesOneOutcomeAfterClientDies(
      int prepareMask, int decisionMask, boolean isResolverKilled) {
    cluster
        .getNetwork()
        .holdFrames(
            frame ->
                frame.source().equals(client.getMachine())
                    && (frame.isRequest(Request.Prepare.class)
                        || frame.isRequest(Request.Decide.class))
                    && ((frame.isRequest(Request.Prepare.class) ? prepareMask : decisionMask)
                            & (frame.hasShard(1) ? 1 : 2))
                        == 0);
    CompletableFuture<CommitResult> result = beginWriteOfBothKeys().commitAsync();
    cluster.getScheduler().advanceTime(Duration.ofMillis(50));
    assertThat(result.isDone()).isEqualTo(prepareMask == 3);
    client.cutPower();
    if (isResolverKilled) {
      cluster.waitUntil("a resolver", () -> cluster.getServerEventCount("resolutions") > 0);
      cluster.findLeader((prepareMask & ~decisionMask) == 2 ? 2 : 1).orElseThrow().cutPower();
    }

    long expectedVersion = result.isDone() ? ((CommitResult.Committed) result.join()).version() : 0;
    assertThat(readWriteVersionsInNewSession()).containsExactly(expectedVersion, expectedVersion);
    assertThat(commitWrite(connectNewSession())).isGreaterThan(expectedVersion);
  }

  @Test
  void decidesAbandonedVotesOnKeysThatNobodyTouches() {
    // An idle session sends only 16 commits without reads at once.
    List<Database> sessions =
        Stream.generate(() -> cluster.waitForResult(client.connect(DatabaseOptions.DEFAULT)))
            .limit(20)
            .toList();
    holdPrepares(2);
    List<CompletableFuture<CommitResult>> results = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      Transaction transaction = sessions.get(index % sessions.size()).beginTransaction();
      for (Key partition : keys) {
        transaction.put(partition.withSort(new byte[] {(byte) index}), VALUE);
      }
      results.add(transaction.commitAsync());
    }
    cluster.waitUntil("all votes on three replicas", () -> cluster.getUndecidedVoteCount() == 600);
    client.cutPower();
    cluster.waitUntil("no undecided vote", () -> cluster.getUndecidedVoteCount() == 0);
    assertThat(results).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void collectsGarbageAfterOneClockJumpsEightHours() {
    long firstVersion = commitWrite(database);
    SimulatedNode leader = cluster.findLeader(1).orElseThrow();
    leader.getMachine().setClockOffsetMicros(Duration.ofHours(8).toMillis() * 1000);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(5));
    long secondVersion = commitWrite(database);
    leader.getMachine().setClockOffsetMicros(0);
    leader.kill();
    leader.start();
    cluster.waitUntilHealthy();
    assertThat(commitWrite(database))
        .isGreaterThan(secondVersion)
        .isLessThan(firstVersion + 60_000_000);

    cluster.getScheduler().advanceTime(Duration.ofSeconds(50));
    // A key without a row is valid from the garbage collection version.
    assertThat(readKey(database.beginTransaction(), key.withSort(VALUE)).validFrom())
        .isGreaterThan(secondVersion);
  }

  @Test
  void commitsAcrossReplicaSetsAfterTheClocksOfOneWereAhead() {
    SimulatedCluster twoSets =
        SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT.withSize(6, 2));
    List<SimulatedNode> firstSet =
        twoSets.getNodes().stream()
            .filter(node -> node.getReplicas().stream().anyMatch(replica -> replica.shardId() == 1))
            .toList();
    for (long offsetMicros : new long[] {Duration.ofHours(8).toMillis() * 1000, 0}) {
      firstSet.forEach(node -> node.getMachine().setClockOffsetMicros(offsetMicros));
      twoSets.getScheduler().advanceTime(Duration.ofSeconds(5));
    }
    Transaction transaction =
        twoSets
            .waitForResult(twoSets.startClient().connect(DatabaseOptions.DEFAULT))
            .beginTransaction();
    for (int index = 0; index < 20; index++) {
      transaction.put(Key.of("key" + index), VALUE);
    }
    assertThat(twoSets.waitForResult(transaction.commitAsync()).getStatus())
        .isEqualTo(CommitResult.Status.COMMITTED);
  }

  @Test
  void keepsVersionsCurrentAfterBriefClockError() {
    cluster.getScheduler().advanceTime(Duration.ofMillis(300));
    long firstVersion = commitWrite(database);
    cluster.getNodes().forEach(node -> node.getMachine().setClockOffsetMicros(3_600_000_000L));
    cluster.getScheduler().advanceTime(Duration.ofMillis(50));
    readKey(database.beginTransaction(), key);
    cluster.getNodes().forEach(node -> node.getMachine().setClockOffsetMicros(0));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(6));
    Database session = connectNewSession();
    readKey(session.beginTransaction(), key);
    assertThat(commitWrite(session)).isBetween(firstVersion + 6_000_000, firstVersion + 7_000_000);
    assertThat(readKey(session.beginTransaction(), keys.getLast()).value()).isEmpty();
  }

  @Test
  void acceptsOnOtherShardsTheVersionsOfLongClockError() {
    cluster.getScheduler().advanceTime(Duration.ofMillis(300));
    long firstVersion = commitWrite(database);
    cluster.getNodes().forEach(node -> node.getMachine().setClockOffsetMicros(3_600_000_000L));
    // The cluster time follows the wall clocks only after an error of 30 s.
    cluster.getScheduler().advanceTime(Duration.ofSeconds(40));
    readKey(database.beginTransaction(), key);
    cluster.getNodes().forEach(node -> node.getMachine().setClockOffsetMicros(0));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(6));
    Database session = connectNewSession();
    readKey(session.beginTransaction(), key);
    assertThat(commitWrite(session)).isGreaterThan(firstVersion + 3_000_000_000L);
    assertThat(readKey(session.beginTransaction(), keys.getLast()).value()).isEmpty();
  }

  @Test
  void refusesFarFutureTokenWithoutEffectOnLaterVersions() {
    long version = commitWrite(database);
    TransactionOptions options =
        TransactionOptions.DEFAULT.withSessionToken(
            new SessionToken(database.getSessionToken().clusterId(), 2 * version));
    assertThatThrownBy(() -> readKey(database.beginTransaction(options), key))
        .hasMessageContaining("too far ahead");
    Transaction writer = database.beginTransaction(options);
    writer.put(key, VALUE);
    assertThat(cluster.waitForResult(writer.commitAsync()).getStatus())
        .isEqualTo(CommitResult.Status.ABORTED);
    assertThat(commitWrite(database)).isBetween(version + 1, version + 60_000_000);
  }
}
