package io.intervalkv.server.shard;

import static io.intervalkv.server.shard.ShardHarness.createRead;
import static io.intervalkv.server.shard.ShardHarness.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.DecisionFunction;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.loop.RowCache;
import io.intervalkv.server.shard.ShardHarness.Call;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardValidationTest {
  private static final byte[] VALUE = TaggedValues.encodeByteString(new byte[] {1});

  private final ShardHarness shard = new ShardHarness();
  private final Key key = shard.createKey();

  @Test
  void boundsOverwrittenReadBelowTheNextVersion() {
    long firstVersion = shard.commitWrite(key, VALUE);
    long secondVersion = shard.commitWrite(key, VALUE);
    shard.commitWrite(key, VALUE);
    ParticipantState.Vote vote =
        shard.sendPrepare(shard.createHomeId(), createRead(key, firstVersion)).getVote();
    assertThat(vote.lower()).isEqualTo(firstVersion + 1);
    assertThat(vote.upper()).isEqualTo(secondVersion - 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, RowCache.OLDER_VERSION_COUNT})
  void boundsOverwrittenReadBelowTheNextVersionAfterLeaderChange(int overwriteCount) {
    long observedVersion = shard.commitWrite(key, VALUE);
    long nextVersion = shard.commitWrite(key, null);
    for (int count = 1; count < overwriteCount; count++) {
      shard.commitWrite(key, VALUE);
    }
    shard.changeLeader();

    ParticipantState.Vote vote =
        shard.sendPrepare(shard.createHomeId(), createRead(key, observedVersion)).getVote();

    assertThat(vote.lower()).isEqualTo(observedVersion + 1);
    assertThat(vote.upper()).isEqualTo(nextVersion - 1);
  }

  @Test
  void rejectsReadOfAbsentKeyThatHasOverwrittenRowBelowGcVersionAfterLeaderChange() {
    shard.commitWrite(key, VALUE);
    shard.advanceMillis(45_000);
    shard.commitWrite(key, VALUE);
    shard.changeLeader();

    assertThat(shard.sendPrepare(shard.createHomeId(), createRead(key, 0)).getAbortReason())
        .isEqualTo(AbortReason.STALE_READ);
  }

  @Test
  void rejectsUncachedReadWhoseSuccessorIsNotApplied() {
    shard.rowCache = new RowCache(/* budgetBytes= */ 1);
    shard.changeLeader();
    long observedVersion = shard.commitWrite(key, VALUE);
    AttemptId writer = shard.createHomeId();
    long nextVersion = shard.sendPrepare(writer, createWrite(key, VALUE)).getVote().lower();
    shard.isCommitting = false;
    shard.sendDecision(writer, new Committed(nextVersion));

    Call read = shard.sendPrepare(shard.createHomeId(), createRead(key, observedVersion));
    shard.resumeCommitting();

    assertThat(read.getAbortReason()).isEqualTo(AbortReason.STALE_READ);
  }

  @Test
  void rejectsLostUpdateAndNamesTheKey() {
    long version = shard.commitWrite(key, VALUE);
    shard.commitWrite(key, VALUE);
    assertThat(
            shard
                .sendPrepare(shard.createHomeId(), new KeyAccess(key, version, true, VALUE))
                .getState())
        .isEqualTo(new Aborted(AbortReason.STALE_READ, key));
  }

  @Test
  void startsAboveTheSessionVersion() {
    long sessionVersion = shard.getClusterMicros() + 5;
    assertThat(
            shard
                .sendPrepare(shard.createHomeId(), sessionVersion, createRead(key, 0))
                .getVote()
                .lower())
        .isEqualTo(sessionVersion + 1);
  }

  @Test
  void ordersWriterAfterAllCommittedReaders() {
    long version = shard.commitWrite(key, VALUE);
    AttemptId firstReader = shard.createHomeId();
    AttemptId secondReader = shard.createHomeId();
    shard.sendPrepare(firstReader, createRead(key, version));
    shard.sendPrepare(secondReader, createRead(key, version));
    Call write = shard.sendPrepare(shard.createHomeId(), createWrite(key, VALUE));
    shard.sendDecision(firstReader, new Committed(version + 500));
    assertThat(write.reply).isNull();
    shard.sendDecision(secondReader, new Committed(version + 100));
    assertThat(write.getVote().lower()).isEqualTo(version + 501);
  }

  @Test
  void holdsReadThatIsBoundedByUndecidedWriter() {
    long version = shard.commitWrite(key, VALUE);
    AttemptId writer = shard.createHomeId();
    long writerLower =
        shard.sendPrepare(writer, version + 99, createWrite(key, VALUE)).getVote().lower();
    Call read = shard.sendPrepare(shard.createHomeId(), createRead(key, version));
    shard.advanceMillis(10);
    assertThat(read.getVote().upper()).isEqualTo(writerLower - 1);

    shard.sendDecision(writer, Aborted.UNSPECIFIED);
    Call secondWrite = shard.sendPrepare(shard.createHomeId(), createWrite(key, VALUE));
    assertThat(secondWrite.getVote().lower()).isEqualTo(read.getVote().upper() + 1);
  }

  @Test
  void letsOlderTransactionWaitLonger() {
    AttemptId older = shard.createHomeId();
    shard.advanceMillis(1);
    AttemptId holder = shard.createHomeId();
    shard.sendPrepare(holder, createWrite(key, VALUE));
    shard.advanceMillis(1);
    Call youngerWrite = shard.sendPrepare(shard.createHomeId(), createWrite(key, VALUE));
    Call olderWrite = shard.sendPrepare(older, createWrite(key, VALUE));
    shard.advanceMillis(20);
    assertThat(youngerWrite.getAbortReason()).isEqualTo(AbortReason.WRITE_CONFLICT);
    shard.sendDecision(holder, Aborted.UNSPECIFIED);
    assertThat(olderWrite.getState()).isInstanceOf(ParticipantState.Vote.class);
  }

  @Test
  void queuesReaderBehindWaitingWriter() {
    AttemptId holder = shard.createHomeId();
    shard.sendPrepare(holder, createRead(key, 0));
    Call write = shard.sendPrepare(shard.createHomeId(), createWrite(key, VALUE));
    Call read = shard.sendPrepare(shard.createHomeId(), createRead(key, 0));
    shard.sendDecision(holder, Aborted.UNSPECIFIED);
    assertThat(write.getState()).isInstanceOf(ParticipantState.Vote.class);
    assertThat(read.reply).isNull();
  }

  @Test
  void ordersReadOfAbsentKeyAfterCollectedWriteAndDelete() {
    shard.commitWrite(key, VALUE);
    long deleteVersion = shard.commitWrite(key, null);
    shard.advanceMillis(45_000);
    shard.changeLeader();
    assertThat(shard.sendPrepare(shard.createHomeId(), createRead(key, 0)).getVote().lower())
        .isGreaterThan(deleteVersion);
  }

  @Test
  void rejectsReadOfAbsentKeyThatHasRowBelowGcVersion() {
    shard.commitWrite(key, VALUE);
    shard.advanceMillis(45_000);
    assertThat(shard.sendPrepare(shard.createHomeId(), createRead(key, 0)).getAbortReason())
        .isEqualTo(AbortReason.STALE_READ);
  }

  @Test
  void commitsVoteThatIsOlderThanTheVersionRetention() {
    long version = shard.commitWrite(key, VALUE);
    AttemptId id = shard.createHomeId();
    long lower =
        shard.sendPrepare(id, createWrite(key, TaggedValues.encodeCounter(2))).getVote().lower();
    shard.advanceMillis(45_000);
    shard.sendDecision(id, new Committed(lower));
    assertThat(shard.readAtVersion(key, version).getErrorCode())
        .isEqualTo(ErrorCode.SNAPSHOT_TOO_OLD);
    assertThat(shard.readLatest(key).getResult().value()).isEqualTo(TaggedValues.encodeCounter(2));
  }

  @Test
  void keepsRowBelowAbortedVoteThatIsOlderThanTheVersionRetention() {
    shard.commitWrite(key, VALUE);
    AttemptId id = shard.createHomeId();
    shard.sendPrepare(id, createWrite(key, TaggedValues.encodeCounter(2)));
    shard.advanceMillis(45_000);
    shard.changeLeader();
    shard.sendDecision(id, Aborted.UNSPECIFIED);
    assertThat(shard.readLatest(key).getResult().value()).isEqualTo(VALUE);
  }

  @Test
  void restoresHoldsAfterLeaderChange() {
    Key writtenKey = shard.createKey();
    shard.sendPrepare(shard.createHomeId(), createRead(key, 0), createWrite(writtenKey, VALUE));
    shard.changeLeader();
    Call firstWrite = shard.sendPrepare(shard.createHomeId(), createWrite(key, VALUE));
    Call secondWrite = shard.sendPrepare(shard.createHomeId(), createWrite(writtenKey, VALUE));
    shard.advanceMillis(30);
    assertThat(firstWrite.getAbortReason()).isEqualTo(AbortReason.WRITE_CONFLICT);
    assertThat(secondWrite.getAbortReason()).isEqualTo(AbortReason.WRITE_CONFLICT);
  }

  @Test
  void ignoresDecisionOutsideTheInterval() {
    AttemptId id = shard.createHomeId();
    long lower = shard.sendPrepare(id, createWrite(key, VALUE)).getVote().lower();
    shard.sendDecision(id, new Committed(lower - 1));
    shard.sendDecision(id, new Committed(Long.MAX_VALUE));
    assertThat(shard.getUndecidedCount()).isEqualTo(1);
  }

  @Test
  void refusesInvalidRequestsWithoutVoting() {
    AttemptId id = shard.createHomeId();
    assertThat(shard.sendPrepare(id, createRead(key, 0), createWrite(key, VALUE)).getErrorCode())
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(
            shard
                .sendPrepare(
                    id,
                    createWrite(
                        key, TaggedValues.encodeByteString(new byte[Limits.MAX_VALUE_BYTES + 1])))
                .getErrorCode())
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    Request unknownParticipant =
        new Request.Prepare(
            id, DecisionFunction.VERSION, new int[] {1, 9}, 0, 0, 1, 0, List.of(), List.of(), 0);
    assertThat(shard.sendRequest(unknownParticipant).getErrorCode())
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    AttemptId futureId = new AttemptId(Long.MAX_VALUE, 1, 0);
    assertThat(shard.sendPrepare(futureId, createWrite(key, VALUE)).getErrorCode())
        .isEqualTo(ErrorCode.FUTURE_VERSION);
    assertThat(shard.getUndecidedCount()).isZero();
  }
}
