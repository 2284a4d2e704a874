package io.intervalkv.server.shard;

import static io.intervalkv.server.shard.ShardHarness.OTHER_SHARD_ID;
import static io.intervalkv.server.shard.ShardHarness.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.DecisionFunction;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.loop.ParticipantMonitor;
import io.intervalkv.server.shard.ShardHarness.Call;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The other shard answers no request, unless a test does that. */
class UnavailableParticipantTest {
  private static final int BUDGET_BYTES = 100_000;
  private static final byte[] VALUE = TaggedValues.encodeByteString(new byte[] {1});
  private static final byte[] LARGE_VALUE = TaggedValues.encodeByteString(new byte[33_000]);

  private final ShardHarness shard = new ShardHarness();

  @BeforeEach
  void limitMemory() {
    shard.participantMonitor = new ParticipantMonitor(shard.loop, BUDGET_BYTES);
    shard.changeLeader();
  }

  @Test
  void refusesOnlyVotesThatWouldWaitBeyondTheBudget() {
    for (int index = 0; index < 3; index++) {
      assertThat(prepareLargeValue().getState()).isInstanceOf(Vote.class);
      shard.advanceMillis(1000);
    }
    assertThat(prepareLargeValue().getAbortReason()).isEqualTo(AbortReason.SHARD_UNAVAILABLE);
    assertThat(commitLocally(createWrite(shard.createKey(), LARGE_VALUE)).getState())
        .isInstanceOf(Vote.class);

    shard.changeLeader();
    assertThat(prepareLargeValue().getAbortReason()).isEqualTo(AbortReason.SHARD_UNAVAILABLE);
    assertThat(shard.getUndecidedCount()).isEqualTo(3);

    shard.advanceMillis(20);
    rejectAsOtherShard();
    assertThat(shard.getUndecidedCount()).isZero();
    assertThat(shard.participantMonitor.canWaitFor(new int[] {OTHER_SHARD_ID}, 1, _ -> {}))
        .isTrue();
    shard.advanceMillis(1000);
    assertThat(prepareLargeValue().getState()).isInstanceOf(Vote.class);
    assertThat(shard.sentRequests).as("probes within the budget").isEmpty();
  }

  @Test
  void acceptsVotesBeyondTheBudgetWhileTheParticipantAnswers() {
    for (int index = 0; index < 8; index++) {
      Call prepare = prepareLargeValue();
      assertThat(prepare.reply == null)
          .as("is the first vote beyond the budget")
          .isEqualTo(index == 3);
      shard.sentRequests.forEach(sent -> sent.handler().handleReply(new Reply.VersionReply(1)));
      shard.sentRequests.clear();
      shard.advanceMillis(60);
      assertThat(prepare.getState()).isInstanceOf(Vote.class);
    }
  }

  @Test
  void admitsNoVoteBeyondTheBudgetForAParticipantThatWasNeverAsked() {
    List<Call> prepares = Stream.generate(this::prepareLargeValue).limit(10).toList();
    shard.advanceMillis(300);

    assertThat(shard.getUndecidedCount()).isEqualTo(3);
    assertThat(prepares.subList(3, 10))
        .allMatch(prepare -> prepare.getAbortReason() == AbortReason.SHARD_UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void admitsAVoteThatAloneExceedsTheBudgetOnlyAfterAReply(boolean hasReply) {
    byte[] value = TaggedValues.encodeByteString(new byte[10 * BUDGET_BYTES]);
    Key key = shard.createKey();
    Call prepare = shard.sendPrepare(shard.createHomeId(), createWrite(key, value));
    shard.advanceMillis(950);
    assertThat(prepare.reply).isNull();
    if (hasReply) {
      shard.sentRequests.getFirst().handler().handleReply(new Reply.VersionReply(1));
    }
    shard.advanceMillis(100);

    assertThat(prepare.getState()).isInstanceOf(hasReply ? Vote.class : Aborted.class);
    assertThat(shard.getUndecidedCount()).isEqualTo(hasReply ? 1 : 0);
  }

  @Test
  void logsNoVoteForAPrepareThatAResolverHasRejectedDuringItsProbe() {
    AttemptId id = shard.createHomeId();
    Key key = shard.createKey();
    Call prepare =
        shard.sendPrepare(
            id, createWrite(key, TaggedValues.encodeByteString(new byte[10 * BUDGET_BYTES])));
    shard.sendRequest(new Request.Resolve(id));
    shard.sentRequests.getFirst().handler().handleReply(new Reply.VersionReply(1));
    shard.advanceMillis(300);

    assertThat(prepare.getState()).isInstanceOf(Aborted.class);
    assertThat(shard.getUndecidedCount()).isZero();
    assertThat(commitLocally(createWrite(key, VALUE)).getState()).isInstanceOf(Vote.class);
  }

  @Test
  void boundsCommittedAddsAboveAnUndecidedOne() {
    Key key = shard.createKey();
    Key otherKey = shard.createKey();
    shard.commitWrite(key, TaggedValues.encodeCounter(0));
    shard.commitWrite(otherKey, TaggedValues.encodeCounter(0));
    shard.sendPrepare(shard.createHomeId(), createIncrement(key));
    shard.advanceMillis(1000);
    int commitCount = 0;
    for (int index = 0; index < 1000; index++) {
      commitCount += commitLocally(createIncrement(key)).getState() instanceof Vote ? 1 : 0;
      assertThat(commitLocally(createIncrement(otherKey)).getState()).isInstanceOf(Vote.class);
    }
    assertThat(commitCount).isBetween(100, BUDGET_BYTES / 256);

    rejectAsOtherShard();
    assertThat(commitLocally(createIncrement(key)).getState()).isInstanceOf(Vote.class);
    assertThat(TaggedValues.decodeCounter(shard.readLatest(key).getResult().value()))
        .isEqualTo(commitCount + 1);
  }

  @Test
  void waitsForOneOfManyStalledWriters() {
    Key counter = shard.createKey();
    shard.commitWrite(counter, TaggedValues.encodeCounter(0));
    Key partition = shard.createKey();
    shard.commitWrite(partition.withSort(new byte[] {1}), VALUE);
    List<AttemptId> ids = Stream.generate(shard::createHomeId).limit(20).toList();
    long version = 0;
    for (int index = 0; index < ids.size(); index++) {
      Key key = partition.withSort(new byte[] {(byte) (100 - index)});
      version =
          shard
              .sendPrepare(ids.get(index), createIncrement(counter), createWrite(key, VALUE))
              .getVote()
              .lower();
    }
    shard.advanceMillis(1000);

    ScanRange range = new ScanRange(partition, new byte[0], null);
    long scanVersion = shard.readLatest(shard.createKey()).getResult().validThrough();
    Call shortScan = shard.sendRequest(new Request.Scan(0, scanVersion, range, 1, false, null));
    List<Call> reads =
        List.of(
            shard.readLatest(counter),
            shard.sendRequest(new Request.Scan(0, Request.Read.LATEST, range, 2, false, null)),
            shard.sendRequest(new Request.Enumerate(version, partition, true, 100, true)));
    shard.advanceMillis(1100);
    assertThat(shortScan.getPage().rows()).hasSize(1);
    for (Call read : reads) {
      assertThat(read.getErrorCode()).isEqualTo(ErrorCode.WAIT_EXPIRED);
      assertThat(read.keyWaitCount).isOne();
    }

    Call read = shard.readLatest(counter);
    for (AttemptId id : ids) {
      shard.sendDecision(id, new Committed(version));
    }
    assertThat(read.getErrorCode())
        .as("a read that has skipped writers")
        .isEqualTo(ErrorCode.WAIT_EXPIRED);
    assertThat(TaggedValues.decodeCounter(shard.readLatest(counter).getResult().value()))
        .isEqualTo(ids.size());
  }

  @Test
  void forgetsTheSilenceOfAParticipantThatIsNoLongerAsked() {
    ParticipantMonitor monitor = shard.participantMonitor;
    monitor.addUndecidedBytes(2 * BUDGET_BYTES);
    int[] shardIds = {OTHER_SHARD_ID};
    monitor.recordRequest(OTHER_SHARD_ID);
    shard.advanceMillis(2000);
    monitor.recordTimeout(OTHER_SHARD_ID);
    assertThat(monitor.canWaitFor(shardIds, 1, monitor::recordRequest)).isFalse();
    monitor.recordTimeout(OTHER_SHARD_ID);

    shard.advanceMillis(1000);
    assertThat(monitor.canWaitFor(shardIds, 1, monitor::recordRequest)).isTrue();
  }

  @Test
  void rejectsUnconfirmedPreparesUntilASuspectedParticipantReplies() {
    shard.participantMonitor.suspectShard(OTHER_SHARD_ID);
    Call firstPrepare = sendUnconfirmedPrepare();
    shard.advanceMillis(950);
    assertThat(firstPrepare.reply).isNull();
    shard.advanceMillis(100);
    assertThat(firstPrepare.getAbortReason()).isEqualTo(AbortReason.SHARD_UNAVAILABLE);
    assertThat(shard.sentRequests).hasSize(1);

    shard.sentRequests.getFirst().handler().handleTimeout("no reply");
    assertThat(sendUnconfirmedPrepare().getAbortReason()).isEqualTo(AbortReason.SHARD_UNAVAILABLE);
    assertThat(shard.getUndecidedCount()).isZero();

    shard.sentRequests.get(1).handler().handleReply(new Reply.VersionReply(1));
    assertThat(sendUnconfirmedPrepare().getState()).isInstanceOf(Vote.class);
  }

  private Call sendUnconfirmedPrepare() {
    return sendPrepare(
        shard.createHomeId(), createWrite(shard.createKey(), VALUE), 1, OTHER_SHARD_ID);
  }

  @Test
  void resolvesOtherVotesWhileManyWait() {
    shard.participantMonitor = new ParticipantMonitor(shard.loop, Long.MAX_VALUE);
    shard.changeLeader();
    for (int index = 0; index < 3000; index++) {
      shard.sendPrepare(shard.createHomeId(), createWrite(shard.createKey(), VALUE));
    }
    shard.advanceMillis(1000);
    Key key = shard.createKey();
    prepareLocally(shard.createHomeId(), createWrite(key, VALUE));
    shard.advanceMillis(600);

    assertThat(shard.getUndecidedCount()).isEqualTo(3000);
    assertThat(shard.sentRequests).hasSizeLessThanOrEqualTo(257);
    for (int round = 0; round < 20; round++) {
      rejectAsOtherShard();
      shard.advanceMillis(20);
    }
    assertThat(shard.getUndecidedCount()).isZero();
  }

  @Test
  void keepsSlotsOfASlowParticipantForVotesThatDoNotWaitForTheOutage() {
    shard.participantMonitor = new ParticipantMonitor(shard.loop, Long.MAX_VALUE);
    shard.changeLeader();
    for (int index = 0; index < 1000; index++) {
      sendPrepare(
          shard.createHomeId(), createWrite(shard.createKey(), VALUE), 1, OTHER_SHARD_ID, 3);
    }
    shard.advanceMillis(1000);
    shard.sentRequests.stream()
        .filter(sent -> sent.shardId() == OTHER_SHARD_ID)
        .forEach(
            sent ->
                sent.handler().handleReply(new Reply.StateReply(new Vote(1, Vote.UNBOUNDED, 1))));
    shard.advanceMillis(2000);

    AttemptId id = shard.createHomeId();
    Call prepare = shard.sendPrepare(id, createWrite(shard.createKey(), VALUE));
    assertThat(prepare.getState()).isInstanceOf(Vote.class);
    shard.advanceMillis(600);

    assertThat(shard.sentRequests).anyMatch(sent -> sent.request().equals(new Request.Resolve(id)));
  }

  @Test
  void collectsGarbageAboveAnUndecidedVoteAndCommitsItLater() {
    Key heldKey = shard.createKey();
    shard.commitWrite(heldKey, VALUE);
    AttemptId id = shard.createHomeId();
    long lower = shard.sendPrepare(id, createWrite(heldKey, LARGE_VALUE)).getVote().lower();
    Key key = shard.createKey();
    long version = shard.commitWrite(key, VALUE);
    shard.advanceMillis(50_000);
    assertThat(shard.readAtVersion(key, version).getErrorCode())
        .isEqualTo(ErrorCode.SNAPSHOT_TOO_OLD);

    Call read = shard.readAtVersion(heldKey, shard.getClusterMicros() - 30_000_000);
    assertThat(read.reply).isNull();
    shard.sendDecision(id, new Committed(lower));
    assertThat(read.getResult().value()).isEqualTo(LARGE_VALUE);
    shard.advanceMillis(5000);
    shard.changeLeader();
    assertThat(shard.readLatest(heldKey).getResult().value()).isEqualTo(LARGE_VALUE);
  }

  private Call prepareLargeValue() {
    return shard.sendPrepare(shard.createHomeId(), createWrite(shard.createKey(), LARGE_VALUE));
  }

  private static KeyAccess createIncrement(Key key) {
    return new KeyAccess(key, new CounterAdd(1, 0, Long.MAX_VALUE));
  }

  private Call prepareLocally(AttemptId id, KeyAccess access) {
    return sendPrepare(id, access, 1);
  }

  private Call sendPrepare(AttemptId id, KeyAccess access, int... participants) {
    return shard.sendRequest(
        new Request.Prepare(
            id,
            DecisionFunction.VERSION,
            participants,
            0,
            id.creationMicros(),
            1,
            0,
            List.of(access),
            List.of(),
            IntentClaim.NO_OWNER));
  }

  private Call commitLocally(KeyAccess access) {
    AttemptId id = shard.createHomeId();
    Call prepare = prepareLocally(id, access);
    if (prepare.getState() instanceof Vote vote) {
      shard.sendDecision(id, new Committed(vote.lower()));
    }
    return prepare;
  }

  private void rejectAsOtherShard() {
    for (ShardHarness.SentRequest sent : List.copyOf(shard.sentRequests)) {
      if (sent.handler() != null) {
        sent.handler().handleReply(new Reply.StateReply(Aborted.UNSPECIFIED));
      }
    }
    shard.runPendingTasks();
    shard.sentRequests.clear();
  }
}
