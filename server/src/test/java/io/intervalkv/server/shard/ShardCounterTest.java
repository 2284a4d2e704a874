package io.intervalkv.server.shard;

import static io.intervalkv.server.shard.ShardHarness.createRead;
import static io.intervalkv.server.shard.ShardHarness.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.server.shard.ShardHarness.Call;
import org.junit.jupiter.api.Test;

class ShardCounterTest {
  private final ShardHarness shard = new ShardHarness();
  private final Key key = shard.createKey();
  private final long putVersion = shard.commitWrite(key, TaggedValues.encodeCounter(100));

  private Call prepareAdd(AttemptId id, long delta) {
    return shard.sendPrepare(id, new KeyAccess(key, new CounterAdd(delta, 0, Long.MAX_VALUE)));
  }

  private AttemptId voteAdd(long delta) {
    AttemptId id = shard.createHomeId();
    assertThat(prepareAdd(id, delta).getState()).isInstanceOf(Vote.class);
    return id;
  }

  private static long getCounter(Call read) {
    return TaggedValues.decodeCounter(read.getResult().value());
  }

  @Test
  void keepsAddsThatCommitOutOfOrderOrShareVersion() {
    AttemptId first = voteAdd(-1);
    AttemptId second = voteAdd(-10);
    AttemptId third = voteAdd(-20);
    shard.sendDecision(first, new Committed(putVersion + 50));
    shard.changeLeader();
    shard.sendDecision(second, new Committed(putVersion + 20));
    shard.sendDecision(third, new Committed(putVersion + 50));
    assertThat(getCounter(shard.readAtVersion(key, putVersion + 19))).isEqualTo(100);
    assertThat(getCounter(shard.readAtVersion(key, putVersion + 20))).isEqualTo(90);
    assertThat(getCounter(shard.readAtVersion(key, putVersion + 50))).isEqualTo(69);
    shard.advanceMillis(45_000);
    shard.changeLeader();
    assertThat(getCounter(shard.readLatest(key))).isEqualTo(69);
  }

  @Test
  void waitsWhileBoundDependsOnUndecidedAdds() {
    AttemptId first = voteAdd(-60);
    AttemptId second = shard.createHomeId();
    Call secondAdd = prepareAdd(second, -60);
    assertThat(secondAdd.reply).isNull();
    shard.sendDecision(first, Aborted.UNSPECIFIED);
    Call thirdAdd = prepareAdd(shard.createHomeId(), -60);
    assertThat(thirdAdd.reply).isNull();
    shard.sendDecision(second, new Committed(secondAdd.getVote().lower()));
    assertThat(thirdAdd.getState()).isEqualTo(new Aborted(AbortReason.COUNTER_CHECK_FAILED, key));
  }

  @Test
  void queuesLaterAddsBehindOneThatWaitsForItsBound() {
    AttemptId first = voteAdd(-60);
    Call largeAdd = prepareAdd(shard.createHomeId(), -60);
    Call laterAdd = prepareAdd(shard.createHomeId(), -1);
    assertThat(laterAdd.reply).isNull();
    shard.sendDecision(first, Aborted.UNSPECIFIED);
    assertThat(largeAdd.getState()).isInstanceOf(Vote.class);
    assertThat(laterAdd.getState()).isInstanceOf(Vote.class);
  }

  @Test
  void protectsBoundOfUndecidedAdd() {
    voteAdd(-100);
    Call unboundedAdd =
        shard.sendPrepare(
            shard.createHomeId(),
            new KeyAccess(key, new CounterAdd(-1, Long.MIN_VALUE, Long.MAX_VALUE)));
    shard.advanceMillis(30);
    assertThat(unboundedAdd.getAbortReason()).isEqualTo(AbortReason.WRITE_CONFLICT);
  }

  @Test
  void rejectsOverflowAndKeysThatAreNoCounters() {
    assertThat(prepareAdd(shard.createHomeId(), Long.MAX_VALUE).getAbortReason())
        .isEqualTo(AbortReason.COUNTER_CHECK_FAILED);
    shard.commitWrite(key, TaggedValues.encodeByteString(new byte[8]));
    assertThat(prepareAdd(shard.createHomeId(), 1).getAbortReason())
        .isEqualTo(AbortReason.COUNTER_CHECK_FAILED);
    shard.commitWrite(key, null);
    assertThat(prepareAdd(shard.createHomeId(), 1).getAbortReason())
        .isEqualTo(AbortReason.COUNTER_CHECK_FAILED);
  }

  @Test
  void boundsReaderBelowUndecidedAddThatMayPrecedeCommittedOne() {
    AttemptId slow = shard.createHomeId();
    long lower =
        shard
            .sendPrepare(slow, putVersion + 10, new KeyAccess(key, new CounterAdd(1, 0, 1000)))
            .getVote()
            .lower();
    shard.sendDecision(voteAdd(-1), new Committed(putVersion + 50));
    Call read = shard.sendPrepare(shard.createHomeId(), createRead(key, putVersion));
    shard.advanceMillis(30);
    assertThat(read.getVote().upper()).isEqualTo(lower - 1);
  }

  @Test
  void latestReadIncludesAcknowledgedAddAboveItsBarrier() {
    AttemptId acknowledged = voteAdd(-1);
    Call read = shard.readLatest(key);
    AttemptId later = voteAdd(-10);
    shard.sendDecision(acknowledged, new Committed(shard.getClusterMicros() + 500));
    assertThat(read.reply).isNull();
    shard.sendDecision(later, new Committed(shard.getClusterMicros() + 100));
    assertThat(getCounter(read)).isEqualTo(89);
  }

  @Test
  void keepsCounterValueOfReadWhenNextLeaderLosesTheDecision() {
    AttemptId first = voteAdd(-1);
    Call read = shard.readLatest(key);
    shard.isCommitting = false;
    shard.sendDecision(first, new Committed(shard.getClusterMicros() + 500));
    shard.changeLeader();
    long laterLower = prepareAdd(shard.createHomeId(), -10).getVote().lower();
    assertThat(laterLower).isLessThan(shard.getClusterMicros() + 500);
    assertThat(read.reply).isNull();
  }

  @Test
  void streamOfAddsDoesNotStarvePut() {
    AttemptId first = voteAdd(-1);
    Call put =
        shard.sendPrepare(shard.createHomeId(), createWrite(key, TaggedValues.encodeCounter(5)));
    Call laterAdd = prepareAdd(shard.createHomeId(), -1);
    shard.sendDecision(first, new Committed(putVersion + 50));
    assertThat(put.getVote().lower()).isEqualTo(putVersion + 51);
    assertThat(laterAdd.reply).isNull();
  }
}
