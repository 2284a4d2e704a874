package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.SessionToken;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.server.replica.RepairSettings;
import io.intervalkv.simulation.check.ReplicaComparator;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.Trace;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Races whose order of frames is chosen by the test. The protocol observer checks each of them. */
class ScriptedRaceTest extends ScriptedClusterFixture {
  @Test
  void rejectsPrepareThatArrivesAfterRecovery() {
    FrameRule prepares = holdPrepares(2);
    CompletableFuture<CommitResult> result = beginWriteOfBothKeys().commitAsync();
    cluster.waitUntil(
        "a rejection by recovery", () -> cluster.getServerEventCount("recovery_rejections") == 1);
    prepares.releaseFrames();

    assertThat(cluster.waitForResult(result).getStatus()).isEqualTo(CommitResult.Status.ABORTED);
    assertThat(readWriteVersionsInNewSession()).containsExactly(0L, 0L);
  }

  @Test
  void reportsVersionOfRecoveryAfterLostVote() {
    FrameRule votes = holdVotes(2);
    CompletableFuture<CommitResult> result = beginWriteOfBothKeys().commitAsync();
    cluster.waitUntil(
        "a commit by recovery",
        () ->
            cluster.getServerEventCount("resolutions") > 0 && cluster.getUndecidedVoteCount() == 0);
    assertThat(result).isNotDone();
    votes.remove();

    long version = ((CommitResult.Committed) cluster.waitForResult(result)).version();
    assertThat(readWriteVersionsInNewSession()).containsExactly(version, version);
  }

  @Test
  void servesAcknowledgedCommitAfterClientAndLeaderLosePower() {
    cluster
        .getNetwork()
        .holdFrames(
            frame ->
                frame.source().equals(client.getMachine())
                    && frame.isRequest(Request.Decide.class));
    long version =
        ((CommitResult.Committed) cluster.waitForResult(beginWriteOfBothKeys().commitAsync()))
            .version();
    client.cutPower();
    cluster.findLeader(1).orElseThrow().cutPower();

    assertThat(readWriteVersionsInNewSession()).containsExactly(version, version);
    assertThat(cluster.getServerEventCount("restored_votes")).isPositive();
  }

  @Test
  void keepsAcknowledgedCommitWhileResolversTimeOut() {
    FrameRule requests =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.isRequest(Request.Decide.class)
                        || frame.isRequest(Request.Resolve.class));
    long version =
        ((CommitResult.Committed) cluster.waitForResult(beginWriteOfBothKeys().commitAsync()))
            .version();
    cluster.waitUntil("repeated resolutions", () -> cluster.getServerEventCount("resolutions") > 4);
    requests.remove();

    assertThat(readWriteVersionsInNewSession()).containsExactly(version, version);
  }

  @Test
  void holdsKeyForReaderThatVotedBelowAbortedWriter() {
    Key contendedKey = keys.getFirst();
    Transaction reader = database.beginTransaction();
    long readVersion =
        cluster
            .waitForResult(reader.getAllVersionedAsync(List.of(contendedKey)))
            .getFirst()
            .validThrough();
    reader.put(findKey(3), VALUE);
    FrameRule prepares =
        cluster
            .getNetwork()
            .holdFrames(frame -> frame.isRequest(Request.Prepare.class) && !frame.hasShard(1));

    // The token gives the first writer a lower bound that is far above the second writer's.
    SessionToken token = createFutureToken(readVersion + 5_000_000);
    Transaction firstWriter =
        cluster
            .waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT))
            .beginTransaction(TransactionOptions.DEFAULT.withSessionToken(token));
    keys.forEach(key -> firstWriter.put(key, VALUE));
    CompletableFuture<CommitResult> firstResult = firstWriter.commitAsync();
    waitForReply("reply.Prepare.Vote");
    CompletableFuture<CommitResult> readerResult = reader.commitAsync();
    waitForReply("reply.Prepare.BoundedVote");
    assertThat(cluster.waitForResult(database.getOutcomeAsync(firstWriter.getId())).getStatus())
        .isEqualTo(CommitResult.Status.ABORTED);

    Transaction secondWriter = database.beginTransaction();
    secondWriter.put(contendedKey, VALUE);
    CompletableFuture<CommitResult> secondResult = secondWriter.commitAsync();
    // The session withholds that version until after the reader's recovery would have begun.
    cluster.waitUntil(
        "the second writer's commit", () -> database.getSessionToken().version() > token.version());
    prepares.releaseFrames();
    long secondVersion = waitForCommitVersion(secondResult);
    assertThat(secondVersion).as("above the reader's interval").isGreaterThan(token.version());
    assertThat(waitForCommitVersion(readerResult)).isLessThan(secondVersion);
    assertThat(cluster.waitForResult(firstResult).getStatus())
        .isEqualTo(CommitResult.Status.ABORTED);
  }

  /** Keeps each transaction that includes shard 2 undecided. */
  private FrameRule holdRequestsToSecondShard() {
    return cluster
        .getNetwork()
        .holdFrames(
            frame ->
                frame.hasShard(2)
                    && (frame.isRequest(Request.Prepare.class)
                        || frame.isRequest(Request.Resolve.class)));
  }

  private long waitForCommitVersion(CompletableFuture<CommitResult> result) {
    return ((CommitResult.Committed) cluster.waitForResult(result)).version();
  }

  @Test
  void ordersReaderBelowUndecidedAddThatPrecedesCommittedOne() {
    Key counter = keys.getFirst();
    Transaction creator = database.beginTransaction();
    creator.putCounter(counter, 0);
    waitForCommitVersion(creator.commitAsync());
    Transaction reader = database.beginTransaction();
    cluster.waitForResult(reader.getCounterAsync(counter));
    reader.put(findKey(3), VALUE);

    FrameRule requests = holdRequestsToSecondShard();
    Transaction slowAdder = database.beginTransaction();
    slowAdder.add(counter, 1, 0, 10);
    slowAdder.put(keys.getLast(), VALUE);
    CompletableFuture<CommitResult> slowResult = slowAdder.commitAsync();
    cluster.getScheduler().advanceTime(Duration.ofMillis(20));
    Transaction fastAdder = database.beginTransaction();
    fastAdder.add(counter, 1, 0, 10);
    long fastVersion = waitForCommitVersion(fastAdder.commitAsync());
    long readerVersion = waitForCommitVersion(reader.commitAsync());
    requests.deliverFrames(frame -> frame.isRequest(Request.Prepare.class));

    assertThat(waitForCommitVersion(slowResult)).isStrictlyBetween(readerVersion, fastVersion);
  }

  @Test
  void holdsScannedRangeAcrossLeaderChange() {
    Transaction scanner = database.beginTransaction();
    assertThat(cluster.waitForResult(scanner.scanAsync(ScanQuery.of(keys.getFirst()))).rows())
        .isEmpty();
    scanner.put(keys.getLast(), VALUE);
    holdRequestsToSecondShard();
    CompletableFuture<CommitResult> scannerResult = scanner.commitAsync();
    waitForReply("reply.Prepare.Vote");
    cluster.findLeader(1).orElseThrow().kill();
    cluster.waitUntil("a restored vote", () -> cluster.getServerEventCount("restored_votes") > 0);

    Key insertedKey = keys.getFirst().withSort(VALUE);
    Transaction inserter = database.beginTransaction();
    inserter.put(insertedKey, VALUE);
    assertThat(cluster.waitForResult(inserter.commitAsync()))
        .isEqualTo(new CommitResult.Aborted(AbortReason.WRITE_CONFLICT, insertedKey, ""));
    assertThat(scannerResult).isNotDone();
  }

  @Test
  void withholdsClusterMapThatOnlyOneDiskHolds() {
    SimulatedCluster forming =
        new SimulatedCluster(new Scheduler(1, new Trace(null)), ClusterConfiguration.DEFAULT);
    SimulatedNode founder = forming.getNodes().getFirst();
    FrameRule reports =
        forming
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.source().equals(founder.getMachine())
                        && frame.message().getClass().getSimpleName().equals("FormationReport"));
    forming.getNodes().forEach(SimulatedNode::start);
    CompletableFuture<Long> _ = forming.initializeCluster();
    forming.waitUntil("the founder to create a cluster", () -> !founder.getReplicas().isEmpty());
    CompletableFuture<Database> session = forming.startClient().connect(DatabaseOptions.DEFAULT);
    forming.getScheduler().advanceTime(Duration.ofSeconds(1));
    assertThat(session).isNotDone();

    founder.wipeDisk();
    reports.remove();
    founder.start();
    Transaction transaction = forming.waitForResult(session).beginTransaction();
    transaction.put(keys.getFirst(), VALUE);
    assertThat(forming.waitForResult(transaction.commitAsync()).getStatus())
        .isEqualTo(CommitResult.Status.COMMITTED);
  }

  private void waitForReply(String counterName) {
    cluster.waitUntil(
        counterName, () -> cluster.getScheduler().getTrace().getCount(counterName) > 0);
  }

  @Test
  void retainsLogDuringSnapshotTransfer() {
    SimulatedNode leader = cluster.findLeader(1).orElseThrow();
    SimulatedNode follower =
        cluster.getNodes().stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();
    follower.wipeDisk();
    writeBeyondLogRetention();
    cluster.getScheduler().advanceTime(RepairSettings.DEFAULT.absenceTimeout());
    writeBeyondLogRetention();
    Set<Long> queryIds = new TreeSet<>();
    FrameRule chunks =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    (frame.message() instanceof PeerFrame.RepairData data && data.shardId() == 1)
                        || frame.message() instanceof PeerFrame.RepairStatus);
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (frame.message() instanceof PeerFrame.RepairRequest request
                  && request.shardId() == 1
                  && request.query().isSnapshotQuery()) {
                queryIds.add(request.queryId());
              }
            });
    follower.start();
    cluster.waitUntil("a snapshot query", () -> !queryIds.isEmpty());
    writeBeyondLogRetention();
    chunks.releaseFrames();

    new ReplicaComparator(cluster).waitForConvergence();
    assertThat(queryIds).hasSize(1);
  }

  private void writeBeyondLogRetention() {
    for (int index = 0; index < 10; index++) {
      cluster.waitForResult(
          database.runTransactionAsync(
              transaction -> {
                transaction.put(keys.getFirst(), new byte[200_000]);
                return CompletableFuture.completedFuture(true);
              }));
    }
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));
  }
}
