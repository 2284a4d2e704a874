package io.intervalkv.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Forgotten;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.shard.ShardHarness.Call;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The client of the attempt {@link #id} sends no decision. */
class VoteCollectionTest {
  private static final byte[] VALUE = TaggedValues.encodeByteString(new byte[] {1});

  private final ShardHarness shard = new ShardHarness();
  private final Key key = shard.createKey();
  private final KeyAccess update = new KeyAccess(key, 0, true, VALUE);
  private final AttemptId id = shard.createHomeId();
  private final IntentClaim owner = shard.createClaim(false, 1000);
  private final long version = shard.getClusterMicros() + 1000;
  private final Vote otherVote = new Vote(version, Vote.UNBOUNDED, version);

  /** Returns a read that waits behind {@link #owner}. */
  private Call queueRead() {
    shard.readForUpdate(owner, key);
    return shard.readForUpdate(shard.createClaim(false, 1000), key);
  }

  private Call prepareOwner() {
    return shard.sendPrepare(id, 0, List.of(), owner, update);
  }

  private void answerQuery(ParticipantState state) {
    ShardHarness.SentRequest query = shard.voteQueries.removeFirst();
    assertThat(query.request()).isEqualTo(new Request.GetVote(id));
    query.handler().handleReply(new Reply.StateReply(state));
    shard.runPendingTasks();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void collectsOnlyOnceTheDecisionIsLate(boolean hasOtherVoted) {
    Call read = queueRead();
    prepareOwner();
    shard.advanceMillis(19);
    assertThat(shard.voteQueries).isEmpty();
    shard.advanceMillis(2);
    answerQuery(hasOtherVoted ? otherVote : Aborted.UNSPECIFIED);

    assertThat(read.getResult().writeVersion()).isEqualTo(hasOtherVoted ? version : 0);
    assertThat(shard.sentRequests).as("requests that could change an outcome").isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"100, 0", "200, 1"})
  void spacesTheCollectionsOfAShard(int pauseMillis, int expectedQueryCount) {
    queueRead();
    prepareOwner();
    shard.advanceMillis(21);
    answerQuery(Aborted.UNSPECIFIED);
    shard.advanceMillis(pauseMillis);

    Key otherKey = shard.createKey();
    IntentClaim otherOwner = shard.createClaim(false, 1000);
    shard.readForUpdate(otherOwner, otherKey);
    shard.readForUpdate(shard.createClaim(false, 1000), otherKey);
    shard.sendPrepare(
        shard.createHomeId(), 0, List.of(), otherOwner, new KeyAccess(otherKey, 0, true, VALUE));
    shard.advanceMillis(50);

    assertThat(shard.voteQueries).hasSize(expectedQueryCount);
  }

  /** A deposed leader votes on a delayed request that its successor has committed earlier. */
  @Test
  void adoptsNoDecisionBeforeItsOwnVoteHasCommitted() {
    Call read = queueRead();
    shard.isCommitting = false;
    prepareOwner();
    shard.advanceMillis(50);
    while (!shard.voteQueries.isEmpty()) {
      answerQuery(new ParticipantState.Committed(1));
    }
    assertThat(read.reply).isNull();

    shard.resumeCommitting();
    answerQuery(otherVote);
    assertThat(read.getResult().writeVersion()).isEqualTo(version);
  }

  @Test
  void leavesAMissingVoteToRecovery() {
    Call read = queueRead();
    prepareOwner();
    shard.advanceMillis(21);
    answerQuery(new Forgotten());
    shard.advanceMillis(150);

    assertThat(read.reply).isNull();
    assertThat(shard.voteQueries).isEmpty();
    assertThat(shard.sentRequests).anyMatch(sent -> sent.request().equals(new Request.Resolve(id)));
  }

  @Test
  void queryLeavesAnUnknownIdFreeToVote() {
    assertThat(shard.sendRequest(new Request.GetVote(id)).getState()).isEqualTo(new Forgotten());
    Vote vote = prepareOwner().getVote();

    assertThat(shard.sendRequest(new Request.GetVote(id)).getState()).isEqualTo(vote);
  }

  @Test
  void queryWaitsForARunningValidation() {
    AttemptId blockerId = shard.createHomeId();
    shard.sendPrepare(blockerId, ShardHarness.createWrite(key, VALUE));
    Call prepare = shard.sendPrepare(id, update);
    Call query = shard.sendRequest(new Request.GetVote(id));
    assertThat(query.reply).isNull();
    shard.sendDecision(blockerId, Aborted.UNSPECIFIED);

    assertThat(query.getVote()).isEqualTo(prepare.getVote());
  }

  @Test
  void rejectsFirstAttemptWithClaimsBehindAnUndecidedWriterAtOnce() {
    shard.sendPrepare(shard.createHomeId(), ShardHarness.createWrite(key, VALUE));

    assertThat(prepareOwner().getAbortReason()).isEqualTo(AbortReason.WRITE_CONFLICT);
  }
}
