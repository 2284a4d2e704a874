package io.intervalkv.server.shard;

import static io.intervalkv.server.shard.ShardHarness.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.DecisionFunction;
import io.intervalkv.protocol.DeferredReads;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.shard.ShardHarness.Call;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client of each attempt dies after its first round, and then the shard's leader changes. */
class DeferredReadsRecoveryTest {
  private static final long OTHER_SHARD_BIT = 0b10;

  private final ShardHarness shard = new ShardHarness();
  private final AttemptId id = shard.createHomeId();
  private final long sessionVersion = shard.getClusterMicros();

  private Call sendPrepare(AttemptId attemptId, long validThrough, long participantBits) {
    return shard.sendRequest(
        new Request.Prepare(
            attemptId,
            DecisionFunction.DEFERRING_VERSION,
            new int[] {1, ShardHarness.OTHER_SHARD_ID},
            sessionVersion,
            attemptId.creationMicros(),
            1,
            0,
            List.of(createWrite(shard.createKey(), TaggedValues.encodeByteString(new byte[1]))),
            List.of(),
            IntentClaim.NO_OWNER,
            TransactionTag.NONE,
            new DeferredReads(validThrough, participantBits)));
  }

  private void startRecovery(long validThrough) {
    shard.advanceMillis(1);
    assertThat(sendPrepare(id, validThrough, OTHER_SHARD_BIT).getVote().lower())
        .isEqualTo(sessionVersion + 1);
    shard.changeLeader();
    shard.advanceMillis(50);
  }

  private ParticipantState getState() {
    return shard.sendRequest(new Request.Resolve(id)).getState();
  }

  @Test
  void commitsWithinTheReadsWithoutAskingTheirShard() {
    startRecovery(sessionVersion + 1);
    assertThat(shard.sentRequests).noneMatch(sent -> sent.request() instanceof Request.Resolve);
    assertThat(getState()).isEqualTo(new Committed(sessionVersion + 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void adoptsTheDeferredStateIfTheVoteStartsAboveTheReads(boolean hasVoted) {
    startRecovery(sessionVersion);
    assertThat(getState()).isInstanceOf(Vote.class);

    ShardHarness.SentRequest sent = shard.sentRequests.removeFirst();
    assertThat(sent.request()).isEqualTo(new Request.Resolve(id));
    sent.handler()
        .handleReply(
            new Reply.StateReply(
                hasVoted
                    ? new Vote(1, Vote.UNBOUNDED, sessionVersion + 7)
                    : new Aborted(AbortReason.ABORTED_BY_RECOVERY, null)));
    shard.runPendingTasks();
    assertThat(getState())
        .isEqualTo(hasVoted ? new Committed(sessionVersion + 7) : Aborted.UNSPECIFIED);
  }

  @Test
  void refusesToDeferItselfTheHomeShardOrAnUnknownParticipant() {
    assertThat(
            List.of(
                sendPrepare(id, sessionVersion, 0b01),
                sendPrepare(shard.createForeignId(), sessionVersion, OTHER_SHARD_BIT),
                sendPrepare(id, sessionVersion, 0b100)))
        .allMatch(
            call ->
                call.reply instanceof Reply.Failure failure
                    && failure.code() == ErrorCode.INVALID_REQUEST);
  }
}
