package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.raft.RaftMessage;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.network.FrameRule;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transfers the leadership of shard 1 in each phase of a transaction. */
class TransferPhaseTest extends ScriptedClusterFixture {
  private static final Duration SHORT_DELAY = Duration.ofMillis(20);

  private final Key key = keys.getFirst();
  private final SimulatedNode source = cluster.findLeader(1).orElseThrow();

  /** What happens to the {@link PeerFrame.Handover}. */
  enum Delivery {
    TIMELY,
    LOST,
    LATE
  }

  /** The transaction must commit below a version that is older than the shard's max version. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitsBelowMaxVersionOnlyWithInheritedReadVersions(boolean isInherited) {
    cluster.getNetwork().holdFrames(frame -> !isInherited && isHandover(frame));
    Database other = connectSession();
    Transaction transaction = database.beginTransaction();
    cluster.waitForResult(transaction.getAsync(keys.getLast()));
    commitWrite(other, keys.getLast());
    commitWrite(other, key.withSort(VALUE));

    transferLeadership();
    transaction.put(key, VALUE);

    assertThat(cluster.waitForResult(transaction.commitAsync()).getStatus())
        .isEqualTo(isInherited ? CommitResult.Status.COMMITTED : CommitResult.Status.ABORTED);
  }

  /** As above, but a read has been promised a later version, so the transaction must abort. */
  @ParameterizedTest
  @CsvSource({
    "TIMELY, get",
    "TIMELY, getForUpdate",
    "TIMELY, scan",
    "TIMELY, enumerate",
    "LOST, get",
    "LATE, get"
  })
  void keepsPromiseOfRead(Delivery delivery, String readKind) {
    FrameRule handovers =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    (delivery == Delivery.LOST || delivery == Delivery.LATE) && isHandover(frame));
    Database other = connectSession();
    Transaction transaction = database.beginTransaction();
    cluster.waitForResult(transaction.getAsync(keys.getLast()));
    commitWrite(other, keys.getLast());
    if (delivery == Delivery.LATE) {
      transferLeadership();
    }
    Transaction reader = other.beginTransaction();
    CompletableFuture<?> read =
        switch (readKind) {
          case "get" -> reader.getAsync(key);
          case "getForUpdate" -> reader.getForUpdateAsync(key);
          case "enumerate" ->
              other
                  .pinSnapshotAsync(Duration.ofMinutes(1))
                  .thenCompose(snapshot -> snapshot.visitRowsAsync(key.getNamespace(), 1, _ -> {}));
          default -> reader.scanAsync(ScanQuery.of(key));
        };
    cluster.waitForResult(read);

    if (delivery == Delivery.LATE) {
      handovers.releaseFrames();
      reelectLeader();
    } else {
      transferLeadership();
    }
    transaction.put(key, VALUE);

    assertThat(cluster.waitForResult(transaction.commitAsync()).getStatus())
        .isEqualTo(CommitResult.Status.ABORTED);
  }

  @Test
  void commitsReadOfVersionThatWasOverwrittenBeforeTransfer() {
    Database other = connectSession();
    commitWrite(other, key);
    Transaction transaction = database.beginTransaction();
    cluster.waitForResult(transaction.getAsync(key));
    commitWrite(other, key);

    transferLeadership();
    transaction.put(keys.getLast(), VALUE);

    verifyCommitted(transaction.commitAsync());
  }

  @Test
  void doesNotResolveInheritedVoteOfLiveClient() {
    FrameRule prepares = holdPrepares(2);
    CompletableFuture<CommitResult> commit = beginWriteOfBothKeys().commitAsync();

    transferLeadership();
    cluster.getScheduler().advanceTime(Duration.ofMillis(100));
    prepares.releaseFrames();

    verifyCommitted(commit);
    assertThat(cluster.getServerEventCount("restored_votes")).isEqualTo(1);
  }

  @Test
  void resolvesInheritedVoteOfDeadClientAtItsOriginalDeadline() {
    holdVotes(2);
    var _ = beginWriteOfBothKeys().commitAsync();
    cluster.getScheduler().advanceTime(Duration.ofMillis(300));
    client.cutPower();

    transferLeadership();
    assertThat(cluster.getUndecidedVoteCount()).isPositive();
    cluster.getScheduler().advanceTime(Duration.ofMillis(240));

    assertThat(cluster.getUndecidedVoteCount()).isZero();
  }

  @Test
  void forwardsDecisionToSuccessor() {
    FrameRule decisions =
        cluster.getNetwork().holdFrames(frame -> frame.isRequest(Request.Decide.class));
    verifyCommitted(beginWriteOfBothKeys().commitAsync());

    transferLeadership();
    decisions.releaseFrames();
    cluster.getScheduler().advanceTime(Duration.ofMillis(50));

    assertThat(cluster.getUndecidedVoteCount()).isZero();
    assertThat(cluster.getServerEventCount("resolutions")).isZero();
  }

  @Test
  void keepsIntentAndOrderOfItsQueue() {
    SimulatedClient firstClient = cluster.startClient();
    Database firstSession = cluster.waitForResult(firstClient.connect(DatabaseOptions.DEFAULT));
    Database secondSession = connectSession();
    List.of(database, firstSession, secondSession).forEach(session -> commitWrite(session, key));
    FrameRule acks =
        cluster.getNetwork().holdFrames(frame -> frame.message() instanceof PeerFrame.TransferAck);
    var _ = source.drainLeaderships();
    cluster.getScheduler().advanceTime(Duration.ofMillis(50));
    Transaction owner = database.beginTransaction();
    cluster.waitForResult(owner.getForUpdateAsync(key));
    CompletableFuture<?> firstRead = firstSession.beginTransaction().getForUpdateAsync(key);
    cluster.waitUntil("a waiter", () -> cluster.getServerEventCount("intent_waits") == 1);
    cluster.getNetwork().holdFrames(frame -> frame.source().equals(firstClient.getMachine()));

    acks.releaseFrames();
    waitForSuccessor();
    CompletableFuture<?> secondRead = secondSession.beginTransaction().getForUpdateAsync(key);
    cluster.waitUntil("a second waiter", () -> cluster.getServerEventCount("intent_waits") == 2);
    owner.put(key, VALUE);
    verifyCommitted(owner.commitAsync());
    cluster.getScheduler().advanceTime(SHORT_DELAY);

    assertThat(firstRead).isNotDone();
    assertThat(secondRead).as("the read behind the inherited waiter").isNotDone();
  }

  /** One key was written, and the other is only read while the transfer is prepared. */
  @Test
  void servesKeysInUseWithoutItsDisk() {
    Key absentKey = key.withSort(VALUE);
    commitWrite(database, key);
    var _ = source.drainLeaderships();
    cluster.getScheduler().advanceTime(Duration.ofMillis(10));
    cluster.waitForResult(database.beginTransaction().getAsync(absentKey));
    waitForSuccessor();

    cluster.findLeader(1).orElseThrow().getMachine().setDiskLatencyNanos(TimeUnit.HOURS.toNanos(1));
    CompletableFuture<?> read = database.beginTransaction().getAllAsync(List.of(key, absentKey));
    cluster.getScheduler().advanceTime(SHORT_DELAY);

    assertThat(read).isCompleted();
  }

  private static boolean isHandover(Frame frame) {
    return frame.message() instanceof PeerFrame.Handover;
  }

  private Database connectSession() {
    return cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
  }

  private void commitWrite(Database session, Key writtenKey) {
    Transaction transaction = session.beginTransaction();
    transaction.put(writtenKey, VALUE);
    verifyCommitted(transaction.commitAsync());
  }

  private void verifyCommitted(CompletableFuture<CommitResult> commit) {
    assertThat(cluster.waitForResult(commit).getStatus()).isEqualTo(CommitResult.Status.COMMITTED);
  }

  private void transferLeadership() {
    var _ = source.drainLeaderships();
    waitForSuccessor();
  }

  private void reelectLeader() {
    SimulatedNode leader = cluster.findLeader(1).orElseThrow();
    FrameRule responses =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.target().equals(leader.getMachine())
                        && frame.message() instanceof PeerFrame.RaftFrame);
    cluster
        .getNetwork()
        .holdFrames(
            frame ->
                !frame.source().equals(leader.getMachine())
                    && frame.message() instanceof PeerFrame.RaftFrame raftFrame
                    && raftFrame.shardId() == 1
                    && raftFrame.message() instanceof RaftMessage.VoteRequest);
    cluster.waitUntil("the leader to step down", () -> cluster.findLeader(1).isEmpty());
    responses.remove();
    waitForSuccessor();
  }

  private void waitForSuccessor() {
    cluster.waitUntil(
        "a successor",
        () -> cluster.findLeader(1).filter(node -> !node.equals(source)).isPresent());
  }
}
