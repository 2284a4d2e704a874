package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.RestoreInProgressException;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.client.SnapshotTooOldException;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.tooling.RestoreRefusedException;
import io.intervalkv.client.tooling.RestoreRun;
import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RestoreRecord;
import io.intervalkv.protocol.message.RestoreRecord.Phase;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.network.Partition;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Orders of a restore's steps and an application's requests that random runs seldom reach. */
class RestoreRaceTest extends ScriptedClusterFixture {
  private final SimulatedClient restoreClient = cluster.startClient();
  private final Database restoreSession =
      cluster.waitForResult(restoreClient.connect(DatabaseOptions.DEFAULT));
  private final RestoreRun run = ToolAccess.getAccess(restoreSession).createRestoreRun();

  @Test
  void refusesConnectedSessionUntilKilledRestoreIsResumedAndComplete() {
    assertThat(cluster.waitForResult(database.beginTransaction().getAsync(keys.get(0)))).isEmpty();
    cluster.waitForResult(beginWriting(run));
    writeKey(restoreSession, keys.get(0));
    assertApplicationRefused();

    restoreClient.kill();
    cluster.getNodes().forEach(SimulatedNode::cutPower);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilHealthy();
    assertApplicationRefused();
    cluster.findLeader(1).orElseThrow().kill();
    assertApplicationRefused();

    Database secondSession = connect();
    RestoreRun secondRun = ToolAccess.getAccess(secondSession).createRestoreRun();
    assertFailure(beginWriting(secondRun), RestoreRefusedException.class, "--resume");
    assertFailure(
        secondRun.beginWriting("other", "/backup", true),
        RestoreRefusedException.class,
        "whose input was");
    cluster.waitForResult(resumeWriting(secondRun));
    writeKey(secondSession, keys.get(1));
    assertApplicationRefused();
    cluster.waitForResult(secondRun.unlockCluster());

    assertThat(readWriteVersionsInNewSession()).doesNotContain(0L);
    assertThat(writeKey(database, keys.get(0))).isInstanceOf(CommitResult.Committed.class);
  }

  @Test
  void locksNoShardOfAClusterWithRows() {
    writeKey(database, keys.get(1));
    FrameRule locks = holdPhase(Phase.CHECKING);

    assertFailure(beginWriting(run), RestoreRefusedException.class, "not empty");

    assertThat(locks.getHeldFrames()).isEmpty();
  }

  @Test
  void findsUndecidedCommitBetweenFirstCheckAndLock() {
    FrameRule locks = holdPhase(Phase.CHECKING);
    CompletableFuture<RestoreRecord> start = beginWriting(run);
    waitForFrame(locks);
    cluster
        .getNetwork()
        .holdFrames(
            frame ->
                frame.isRequest(Request.Decide.class)
                    && frame.source().equals(client.getMachine()));
    assertThat(cluster.waitForResult(beginWriteOfBothKeys().commitAsync()))
        .isInstanceOf(CommitResult.Committed.class);
    assertThat(cluster.getUndecidedVoteCount()).isPositive();

    locks.releaseFrames();

    assertFailure(start, RestoreRefusedException.class, "not empty");
    assertThat(readWriteVersionsInNewSession()).doesNotContain(0L);
  }

  @Test
  void abortsAttemptsThatWaitOrLackAVoteAtTheLock() {
    FrameRule locks = holdPhase(Phase.CHECKING);
    CompletableFuture<RestoreRecord> start = beginWriting(run);
    waitForFrame(locks);
    FrameRule prepares = holdPrepares(2);
    CompletableFuture<CommitResult> halfVotedCommit = beginWriteOfBothKeys().commitAsync();
    cluster.waitUntil("a vote", () -> cluster.getUndecidedVoteCount() > 0);
    CompletableFuture<CommitResult> waitingCommit = startWrite(database, keys.get(0));
    cluster.waitUntil("a wait", () -> cluster.getServerEventCount("prepare_waits") > 0);

    locks.releaseFrames();
    cluster.waitForResult(start);
    prepares.releaseFrames();

    assertAborted(cluster.waitForResult(waitingCommit), AbortReason.RESTORE_IN_PROGRESS);
    assertAborted(cluster.waitForResult(halfVotedCommit), AbortReason.RESTORE_IN_PROGRESS);
    cluster.waitForResult(run.unlockCluster());
    assertThat(readWriteVersionsInNewSession()).containsOnly(0L);
  }

  @Test
  void admitsOneOfTwoSimultaneousRestores() {
    FrameRule locks = holdPhase(Phase.CHECKING);
    CompletableFuture<RestoreRecord> start = beginWriting(run);
    waitForFrame(locks);
    RestoreRun secondRun = ToolAccess.getAccess(connect()).createRestoreRun();
    cluster.waitForResult(beginWriting(secondRun));
    cluster.waitForResult(secondRun.unlockCluster());

    locks.releaseFrames();

    assertFailure(start, RestoreRefusedException.class, "another process");
    assertThat(writeKey(database, keys.get(0))).isInstanceOf(CommitResult.Committed.class);
  }

  @Test
  void refusesWritesOfReplacedRunAlsoAfterCompletion() {
    cluster.waitForResult(beginWriting(run));
    RestoreRun secondRun = ToolAccess.getAccess(connect()).createRestoreRun();
    cluster.waitForResult(resumeWriting(secondRun));

    assertAborted(writeKey(restoreSession, keys.get(1)), AbortReason.RESTORE_IN_PROGRESS);
    assertFailure(run.unlockCluster(), RestoreRefusedException.class, "another process");
    cluster.waitForResult(secondRun.unlockCluster());
    assertAborted(writeKey(restoreSession, keys.get(1)), AbortReason.RESTORE_IN_PROGRESS);
  }

  @Test
  void unlocksRemainingShardsOfCompleteRestoreWithoutDeletingRows() {
    cluster.waitForResult(beginWriting(run));
    keys.forEach(key -> writeKey(restoreSession, key));
    FrameRule unlocks =
        cluster
            .getNetwork()
            .holdFrames(frame -> hasPhase(frame, Phase.COMPLETE) && frame.hasShard(2));
    var _ = run.unlockCluster();
    waitForFrame(unlocks);
    restoreClient.kill();
    unlocks.remove();
    assertAborted(writeKey(database, keys.get(1)), AbortReason.RESTORE_IN_PROGRESS);

    assertThat(
            cluster
                .waitForResult(ToolAccess.getAccess(connect()).createRestoreRun().beginDeleting())
                .phase())
        .isEqualTo(Phase.COMPLETE);

    assertThat(readWriteVersionsInNewSession()).doesNotContain(0L);
  }

  @Test
  void reportsCompletionToAnotherMachineOnlyAfterAllShardsAreUnlocked() {
    cluster.waitForResult(beginWriting(run));
    RestoreRun joinedRun = ToolAccess.getAccess(connect()).createRestoreRun();
    cluster.waitForResult(joinedRun.joinWriting("backup"));
    FrameRule unlocks =
        cluster
            .getNetwork()
            .holdFrames(frame -> hasPhase(frame, Phase.COMPLETE) && frame.hasShard(2));
    var _ = run.unlockCluster();
    waitForFrame(unlocks);
    restoreClient.kill();
    unlocks.remove();

    assertThat(cluster.waitForResult(joinedRun.joinWriting("backup")).phase())
        .isEqualTo(Phase.COMPLETE);

    assertThat(writeKey(database, keys.get(1))).isInstanceOf(CommitResult.Committed.class);
  }

  @Test
  void keepsRowsOfApplicationWhenUncheckedRestoreIsAbandoned() {
    FrameRule locks =
        cluster
            .getNetwork()
            .holdFrames(frame -> hasPhase(frame, Phase.CHECKING) && frame.hasShard(2));
    var _ = beginWriting(run);
    waitForFrame(locks);
    assertThat(writeKey(database, keys.get(1))).isInstanceOf(CommitResult.Committed.class);

    assertThat(
            cluster
                .waitForResult(ToolAccess.getAccess(connect()).createRestoreRun().beginDeleting())
                .phase())
        .isEqualTo(Phase.NONE);

    locks.releaseFrames();
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));
    assertThat(readWriteVersionsInNewSession().get(1)).isPositive();
  }

  @Test
  void ordersNoReadOrCommitBetweenTheBatches() {
    Transaction earlyTransaction = database.beginTransaction();
    assertThat(cluster.waitForResult(earlyTransaction.getAsync(keys.get(1)))).isEmpty();
    cluster.waitForResult(beginWriting(run));
    long partialVersion =
        ((CommitResult.Committed) writeKey(restoreSession, keys.get(0))).version();
    writeKey(restoreSession, keys.get(1));
    cluster.waitForResult(run.unlockCluster());

    earlyTransaction.put(Key.of("booking"), VALUE);
    assertAborted(cluster.waitForResult(earlyTransaction.commitAsync()), AbortReason.STALE_READ);
    SnapshotToken token =
        new SnapshotToken(database.getClusterMap().getClusterId(), 1, partialVersion);
    assertFailure(
        database.openSnapshot(token).getAllVersionedAsync(keys),
        SnapshotTooOldException.class,
        "oldest readable");
  }

  @Test
  void keepsRunIdOfRelayedRequests() {
    cluster.waitForResult(beginWriting(run));
    SimulatedNode leader = cluster.findLeader(1).orElseThrow();
    cluster
        .getNetwork()
        .addPartition(
            new Partition(
                List.of(restoreClient.getMachine()), List.of(leader.getMachine()), true, true));

    assertThat(writeKey(restoreSession, keys.get(0))).isInstanceOf(CommitResult.Committed.class);

    assertThat(cluster.getServerEventCount("relayed_requests")).isPositive();
  }

  private void assertApplicationRefused() {
    for (Key key : keys) {
      for (CompletableFuture<?> call :
          List.of(
              database.beginTransaction().getAsync(key),
              database.beginSnapshotTransaction().getAsync(key),
              database.beginSnapshotTransaction().scanAsync(ScanQuery.of(key)),
              database.pinSnapshotAsync(Duration.ofMinutes(1)),
              database.runTransactionAsync(
                  transaction -> {
                    transaction.put(key, VALUE);
                    return CompletableFuture.completedFuture(true);
                  }))) {
        assertFailure(call, RestoreInProgressException.class, "until its restore is complete");
      }
    }
  }

  private void assertFailure(CompletableFuture<?> call, Class<?> type, String text) {
    assertThatThrownBy(() -> cluster.waitForResult(call))
        .cause()
        .isInstanceOf(type)
        .hasMessageContaining(text);
  }

  private static void assertAborted(CommitResult result, AbortReason expectedReason) {
    assertThat(result)
        .isInstanceOfSatisfying(
            CommitResult.Aborted.class,
            aborted -> assertThat(aborted.reason()).isEqualTo(expectedReason));
  }

  private Database connect() {
    return cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
  }

  private static CompletableFuture<RestoreRecord> beginWriting(RestoreRun restoreRun) {
    return restoreRun.beginWriting("backup", "/backup", /* isResumeAllowed= */ false);
  }

  private static CompletableFuture<RestoreRecord> resumeWriting(RestoreRun restoreRun) {
    return restoreRun.beginWriting("backup", "/backup", /* isResumeAllowed= */ true);
  }

  private CommitResult writeKey(Database session, Key key) {
    return cluster.waitForResult(startWrite(session, key));
  }

  private static CompletableFuture<CommitResult> startWrite(Database session, Key key) {
    Transaction transaction = session.beginTransaction();
    transaction.put(key, VALUE);
    return transaction.commitAsync();
  }

  private FrameRule holdPhase(Phase phase) {
    return cluster
        .getNetwork()
        .holdFrames(
            frame -> hasPhase(frame, phase) && frame.source().equals(restoreClient.getMachine()));
  }

  private static boolean hasPhase(Frame frame, Phase phase) {
    return frame.isRequest(Request.UpdateRestore.class)
        && ((Request.UpdateRestore) frame.request().request()).record().phase() == phase;
  }

  private void waitForFrame(FrameRule rule) {
    cluster.waitUntil("a held frame", () -> !rule.getHeldFrames().isEmpty());
  }
}
