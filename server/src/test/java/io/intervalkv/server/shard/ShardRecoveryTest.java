package io.intervalkv.server.shard;

import static io.intervalkv.server.shard.ShardHarness.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Forgotten;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.shard.ShardHarness.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardRecoveryTest {
  private static final byte[] VALUE = TaggedValues.encodeByteString(new byte[] {1});

  private final ShardHarness shard = new ShardHarness();
  private final Key key = shard.createKey();
  private final KeyAccess write = createWrite(key, VALUE);

  private void answerResolver(ParticipantState state) {
    ShardHarness.SentRequest sent = shard.sentRequests.removeFirst();
    assertThat(sent.request()).isInstanceOf(Request.Resolve.class);
    sent.handler().handleReply(new Reply.StateReply(state));
    shard.runPendingTasks();
  }

  /** A client whose clock is wrong resolves each id that was refused for its creation time. */
  @Test
  void keepsRejectionsOfFutureIdsWithoutLookupsForPresentIds() {
    List<AttemptId> futureIds = new ArrayList<>();
    for (int index = 0; index < 2000; index++) {
      long leadMicros = TimeUnit.HOURS.toMicros(1 + index % 20);
      futureIds.add(new AttemptId(shard.getClusterMicros() + leadMicros, -1 - index, 0));
      shard.sendRequest(new Request.Resolve(futureIds.getLast()));
      shard.advanceMillis(1);
    }
    for (int term = 0; term < 2; term++) {
      shard.eventCounts.clear();
      for (int index = 0; index < 2000; index++) {
        shard.commitWrite(shard.createKey(), null);
      }
      assertThat(shard.eventCounts).doesNotContainKey("outcome_lookups");
      for (AttemptId id : futureIds) {
        assertThat(shard.sendRequest(new Request.Resolve(id)).getState())
            .isInstanceOf(ParticipantState.Aborted.class);
      }
      assertThat(shard.eventCounts).doesNotContainKey("recovery_rejections");
      shard.changeLeader();
    }
  }

  @Test
  void reportsNothingBeforeItsEntryCommits() {
    shard.isCommitting = false;
    AttemptId id = shard.createHomeId();
    List<Call> calls =
        List.of(
            shard.sendPrepare(id, write),
            shard.sendPrepare(id, write),
            shard.sendRequest(new Request.Resolve(id)),
            shard.sendRequest(new Request.Resolve(shard.createHomeId())));
    shard.advanceMillis(700);
    assertThat(calls).allMatch(call -> call.reply == null);
    assertThat(shard.sentRequests).isEmpty();
    shard.resumeCommitting();
    assertThat(calls.subList(0, 3))
        .allMatch(call -> call.getState().equals(calls.getFirst().getVote()));
    assertThat(calls.getLast().getAbortReason()).isEqualTo(AbortReason.ABORTED_BY_RECOVERY);
  }

  @Test
  void answersDuplicatePrepareWithVoteThenDecisionAcrossLeaders() {
    AttemptId id = shard.createForeignId();
    Vote vote = shard.sendPrepare(id, write).getVote();
    shard.advanceMillis(1);
    shard.changeLeader();
    assertThat(shard.sendPrepare(id, write).getState()).isEqualTo(vote);
    shard.sendDecision(id, new Committed(vote.lower()));
    shard.changeLeader();
    assertThat(shard.sendPrepare(id, write).getState()).isEqualTo(new Committed(vote.lower()));
  }

  @Test
  void neverVotesAfterResolverRejectsWaitingPrepare() {
    AttemptId holder = shard.createHomeId();
    shard.sendPrepare(holder, write);
    AttemptId id = shard.createHomeId();
    Call prepare = shard.sendPrepare(id, write);
    shard.sendRequest(new Request.Resolve(id));
    shard.sendDecision(holder, Aborted.UNSPECIFIED);
    assertThat(prepare.getAbortReason()).isEqualTo(AbortReason.ABORTED_BY_RECOVERY);
    assertThat(shard.getUndecidedCount()).isZero();
  }

  @Test
  void commitsAbandonedAttemptAtTheVersionOfItsVotes() {
    AttemptId id = shard.createHomeId();
    Vote vote = shard.sendPrepare(id, write).getVote();
    shard.advanceMillis(450);
    assertThat(shard.sentRequests).isEmpty();
    shard.advanceMillis(100);
    long otherLower = vote.preferredVersion() + 7;
    answerResolver(new Vote(otherLower, Vote.UNBOUNDED, otherLower + 5));
    assertThat(shard.sentRequests.getFirst().request())
        .isEqualTo(new Request.Decide(id, new Committed(otherLower), true));
    assertThat(shard.readLatest(key).getResult().writeVersion()).isEqualTo(otherLower);
  }

  @Test
  void resolvesEarlyWhenConnectionCloses() {
    shard.sendPrepare(shard.createHomeId(), write);
    shard.closeConnection();
    shard.advanceMillis(20);
    answerResolver(Aborted.UNSPECIFIED);
    assertThat(shard.getUndecidedCount()).isZero();
    assertThat(shard.readLatest(key).getResult().value()).isNull();
  }

  @Test
  void resolvesEarlyWhenVoteBlocksRead() {
    checkEarlyResolution();
  }

  private void checkEarlyResolution() {
    shard.sendPrepare(shard.createHomeId(), write);
    Call read = shard.readLatest(key);
    shard.advanceMillis(120);
    answerResolver(Aborted.UNSPECIFIED);
    assertThat(read.getResult().value()).isNull();
  }

  @Test
  void delaysResolutionOfBlockingVoteWhileAllClientsAreSlow() {
    for (int index = 0; index < 300; index++) {
      AttemptId id = shard.createHomeId();
      shard.sendPrepare(id, write);
      shard.advanceMillis(100);
      shard.sendDecision(id, Aborted.UNSPECIFIED);
    }
    shard.sentRequests.clear();

    shard.sendPrepare(shard.createHomeId(), write);
    shard.readLatest(key);
    shard.advanceMillis(280);
    assertThat(shard.eventCounts).doesNotContainKey("resolutions");
    shard.advanceMillis(40);
    assertThat(shard.eventCounts).containsEntry("resolutions", 1);
  }

  @ParameterizedTest
  @CsvSource({
    "400, 0, 500",
    "1000, 0, 2500",
    "1000, 2000, 1500",
    "9000, 0, 3500",
    "9000, 6000, 500"
  })
  void delaysResolutionAfterALateDecision(int decisionMillis, int idleMillis, int expectedMillis) {
    decideAfter(decisionMillis);
    shard.advanceMillis(idleMillis);

    shard.sendPrepare(shard.createHomeId(), write);

    shard.advanceMillis(expectedMillis - 20);
    assertThat(shard.eventCounts).doesNotContainKey("resolutions");
    shard.advanceMillis(60);
    assertThat(shard.eventCounts).containsEntry("resolutions", 1);
  }

  @Test
  void keepsResolvingBlockingVotesEarlyAfterALateDecision() {
    decideAfter(1000);
    checkEarlyResolution();
  }

  @Test
  void resolvesAnInheritedVoteAtOnceAfterALateDecisionOnlyIfItBlocks() {
    decideAfter(1000);
    shard.sendPrepare(shard.createHomeId(), write);

    shard.changeLeader();
    shard.advanceMillis(1000);
    assertThat(shard.eventCounts).doesNotContainKey("resolutions");
    shard.readLatest(key);
    shard.advanceMillis(20);

    assertThat(shard.eventCounts).containsEntry("resolutions", 1);
  }

  /** The other participant answers no resolver meanwhile. */
  private void decideAfter(int delayMillis) {
    AttemptId id = shard.createHomeId();
    shard.sendPrepare(id, write);
    shard.advanceMillis(delayMillis);
    shard.sendDecision(id, Aborted.UNSPECIFIED);
    shard.sentRequests.clear();
    shard.eventCounts.clear();
  }

  @Test
  void keepsResolvingBlockingVotesEarlyAfterManyDeadClients() {
    for (int index = 0; index < 100; index++) {
      shard.sentRequests.clear();
      checkEarlyResolution();
    }
  }

  @Test
  void stoppedLeaderIgnoresLateAnswerToItsResolver() {
    shard.sendPrepare(shard.createHomeId(), write);
    ScanRange range = new ScanRange(key, new byte[0], null);
    Call scan = shard.sendRequest(new Request.Scan(0, Request.Read.LATEST, range, 1, false, null));
    shard.advanceMillis(120);
    shard.beginSnapshotInstall();
    answerResolver(Aborted.UNSPECIFIED);
    assertThat(scan.reply).isNull();
    assertThat(shard.sentRequests).isEmpty();
  }

  @Test
  void decidesNothingFromTimeoutOrForgottenId() {
    shard.sendPrepare(shard.createHomeId(), write);
    shard.advanceMillis(600);
    shard.sentRequests.removeFirst().handler().handleTimeout("no leader");
    shard.advanceMillis(20);
    answerResolver(new Forgotten());
    assertThat(shard.getUndecidedCount()).isEqualTo(1);
  }

  @Test
  void outcomeQueryAbortsAttemptThatHasNotPrepared() {
    AttemptId id = shard.createHomeId();
    assertThat(shard.sendRequest(new Request.GetOutcome(id)).getState())
        .isInstanceOf(Aborted.class);
    shard.changeLeader();
    assertThat(shard.sendPrepare(id, write).getState()).isInstanceOf(Aborted.class);
  }

  @Test
  void outcomeQueryResolvesUndecidedVote() {
    AttemptId id = shard.createHomeId();
    Vote vote = shard.sendPrepare(id, write).getVote();
    Call query = shard.sendRequest(new Request.GetOutcome(id));
    answerResolver(vote);
    assertThat(query.getState()).isEqualTo(new Committed(vote.preferredVersion()));
  }

  @Test
  void reportsNoHorizonThatTheNextLeaderLacks() {
    AttemptId id = shard.createForeignId();
    shard.advanceMillis(ShardSettings.DEFAULT.prepareRetention().toMillis() - 1000);
    shard.isCommitting = false;
    shard.advanceMillis(3000);
    assertThat(shard.reportedResolvedMicros).isPositive().isLessThan(id.creationMicros());
    shard.resumeCommitting();
    shard.advanceMillis(3000);
    assertThat(shard.reportedResolvedMicros).isGreaterThan(id.creationMicros());
  }

  @Test
  void rejectsIdBelowThePrepareHorizon() {
    AttemptId id = shard.createForeignId();
    shard.advanceMillis(65_000);
    assertThat(shard.sendPrepare(id, write).getAbortReason())
        .isEqualTo(AbortReason.TRANSACTION_TOO_OLD);
  }

  @Test
  void neverRejectsForgottenId() {
    shard.isWatermarkAdvancing = true;
    AttemptId id = shard.createForeignId();
    shard.sendDecision(id, new Committed(shard.sendPrepare(id, write).getVote().lower()));
    shard.advanceMillis(200_000);
    shard.changeLeader();
    assertThat(shard.sendPrepare(id, write).getState()).isEqualTo(new Forgotten());
    assertThat(shard.sendRequest(new Request.Resolve(id)).getState()).isEqualTo(new Forgotten());
  }

  @Test
  void keepsRecordsThatAreYoungerThanUndecidedVote() {
    shard.isWatermarkAdvancing = true;
    shard.sendPrepare(shard.createHomeId(), createWrite(shard.createKey(), VALUE));
    AttemptId id = shard.createForeignId();
    Committed decision = new Committed(shard.sendPrepare(id, write).getVote().lower());
    shard.sendDecision(id, decision);
    shard.advanceMillis(200_000);
    shard.changeLeader();
    assertThat(shard.sendRequest(new Request.Resolve(id)).getState()).isEqualTo(decision);
  }
}
