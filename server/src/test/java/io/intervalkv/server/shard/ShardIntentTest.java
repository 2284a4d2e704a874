package io.intervalkv.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.message.ContendedKey;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.IntentClaim.ReadMode;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.shard.ShardHarness.Call;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardIntentTest {
  private static final byte[] VALUE = TaggedValues.encodeByteString(new byte[] {1});

  private final ShardHarness shard = new ShardHarness();
  private final Key key = shard.createKey();
  private final KeyAccess update = new KeyAccess(key, 0, true, VALUE);

  private IntentClaim createClaim() {
    return shard.createClaim(false, 1000);
  }

  private static IntentClaim changeReadMode(IntentClaim claim, ReadMode readMode) {
    return new IntentClaim(
        claim.ownerId(),
        claim.startMicros(),
        claim.isRenewed(),
        readMode,
        claim.isLongWait(),
        claim.maxWaitMicros(),
        claim.queueDelayMicros());
  }

  private IntentClaim createLongClaim(int queueDelayMicros) {
    IntentClaim claim = createClaim();
    return new IntentClaim(
        claim.ownerId(),
        claim.startMicros(),
        claim.isRenewed(),
        claim.readMode(),
        /* isLongWait= */ true,
        claim.maxWaitMicros(),
        queueDelayMicros);
  }

  /** Returns the claim of one plain key: a shared one if {@code isRenewed}, otherwise tentative. */
  private IntentClaim createPlainClaim(boolean isRenewed) {
    IntentClaim claim = createClaim();
    return new IntentClaim(
        claim.ownerId(),
        claim.startMicros(),
        isRenewed,
        claim.readMode(),
        /* isLongWait= */ false,
        isRenewed ? claim.maxWaitMicros() : 15_000,
        /* queueDelayMicros= */ 0,
        /* plainKeyCount= */ 1);
  }

  private ParticipantState.Vote prepareUpdate(IntentClaim claim) {
    return shard.sendPrepare(shard.createHomeId(), 0, List.of(), claim, update).getVote();
  }

  private void releaseIntents(IntentClaim claim) {
    shard.sendRequest(new Request.UpdateIntents(claim.ownerId(), true));
  }

  @Test
  void reportsWhatOtherReadsRequireOfTheOwnersWrite() {
    long promisedVersion = shard.readLatest(key).getResult().validThrough();
    shard.advanceMillis(1);
    IntentClaim claim = createClaim();

    Reply.ReadReply reply = (Reply.ReadReply) shard.readForUpdate(claim, key).reply;
    Call unclaimedRead = shard.readForUpdate(createPlainClaim(/* isRenewed= */ false), key);
    assertThat(reply.maxReaderVersion()).isEqualTo(promisedVersion);
    shard.advanceMillis(16);
    assertThat(((Reply.ReadReply) unclaimedRead.reply).maxReaderVersion())
        .isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void nextOwnerReadsWhatThePreviousOneCommits() {
    IntentClaim first = createClaim();
    shard.readForUpdate(first, key);
    Call secondRead = shard.readForUpdate(createClaim(), key);
    assertThat(shard.readLatest(key).reply).as("plain read").isNotNull();
    AttemptId id = shard.createHomeId();
    long lower = shard.sendPrepare(id, 0, List.of(), first, update).getVote().lower();
    assertThat(secondRead.reply).isNull();
    shard.sendDecision(id, new Committed(lower));
    assertThat(secondRead.getResult().writeVersion()).isEqualTo(lower);
    assertThat(shard.getContendedKeys()).containsExactly(new ContendedKey(key, 1));
  }

  @Test
  void answersGrantOnlyClaimAtThePreviousVoteAndKeepsItsIntent() {
    IntentClaim first = createClaim();
    IntentClaim second = createClaim();
    shard.readForUpdate(first, key);
    Call grant = shard.readForUpdate(changeReadMode(second, ReadMode.NEVER), key);
    Call thirdRead = shard.readForUpdate(createClaim(), key);
    assertThat(grant.reply).isNull();
    AttemptId id = shard.createHomeId();
    long lower = shard.sendPrepare(id, 0, List.of(), first, update).getVote().lower();
    assertThat(grant.reply).isEqualTo(new Reply.ReadReply(List.of()));
    Call secondRead = shard.readForUpdate(second, key);
    shard.sendDecision(id, new Committed(lower));
    assertThat(secondRead.getResult().writeVersion()).isEqualTo(lower);
    assertThat(thirdRead.reply).isNull();
  }

  @Test
  void omitsValuesOnlyAfterQueueingBehindUndecidedWriter() {
    IntentClaim first = changeReadMode(createClaim(), ReadMode.UNLESS_QUEUED);
    IntentClaim second = changeReadMode(createClaim(), ReadMode.UNLESS_QUEUED);
    assertThat(shard.readForUpdate(first, key).getResult().writeVersion()).isZero();
    Call secondRead = shard.readForUpdate(second, key);
    Call thirdRead =
        shard.readForUpdate(changeReadMode(createClaim(), ReadMode.UNLESS_QUEUED), key);
    releaseIntents(first);
    assertThat(secondRead.getResult().writeVersion()).isZero();
    prepareUpdate(second);
    assertThat(thirdRead.reply).isEqualTo(new Reply.ReadReply(List.of()));
  }

  @Test
  void admitsRepeatedReadOfQueuedOwner() {
    IntentClaim holder = createClaim();
    IntentClaim waiter = shard.createClaim(false, 1);
    shard.readForUpdate(holder, key);
    shard.readForUpdate(waiter, key);
    Call repeatedRead = shard.readForUpdate(waiter, key);
    assertThat(shard.readForUpdate(shard.createClaim(false, 1), key).reply)
        .isInstanceOf(Reply.KeyOverloaded.class);
    releaseIntents(holder);
    assertThat(repeatedRead.getResult().writeVersion()).isZero();
  }

  @Test
  void letsOwnerWriteBelowItsOwnPromiseButNotBelowOthers() {
    long earlierPromise = shard.readLatest(key).getResult().validThrough();
    IntentClaim owner = createClaim();
    shard.advanceMillis(1);
    long ownPromise = shard.readForUpdate(owner, key).getResult().validThrough();
    assertThat(prepareUpdate(owner).lower()).isEqualTo(earlierPromise + 1).isLessThan(ownPromise);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exemptsOnlyTheOwnerFromOnlyItsOwnPromiseAfterATransfer(boolean isOwnerWriting) {
    IntentClaim older = createClaim();
    IntentClaim owner = createClaim();
    shard.readForUpdate(owner, key);
    shard.advanceMillis(1);
    long foreignPromise = shard.readLatest(key).getResult().validThrough();
    shard.advanceMillis(1);
    long ownPromise = shard.readForUpdate(owner, key).getResult().validThrough();

    shard.transferLeadership();

    assertThat(ownPromise).isGreaterThan(foreignPromise);
    assertThat(prepareUpdate(isOwnerWriting ? owner : older).lower())
        .isEqualTo((isOwnerWriting ? foreignPromise : ownPromise) + 1);
  }

  @Test
  void keepsTheOtherReadersOfASharedIntentAfterATransfer() {
    IntentClaim holder = createPlainClaim(/* isRenewed= */ true);
    IntentClaim reader = createPlainClaim(/* isRenewed= */ true);
    shard.readForUpdate(holder, key);
    shard.readForUpdate(reader, key);

    shard.transferLeadership();
    releaseIntents(holder);

    Call writerRead = shard.readForUpdate(createClaim(), key);
    shard.advanceMillis(100);
    assertThat(writerRead.reply).isNull();
    releaseIntents(reader);
    shard.advanceMillis(1);
    assertThat(writerRead.reply).isInstanceOf(Reply.ReadReply.class);
  }

  @Test
  void bindsAReaderByThePromiseToTheExpiredHolderThatItReplacesInATransfer() {
    IntentClaim holder = createPlainClaim(/* isRenewed= */ true);
    IntentClaim reader = createPlainClaim(/* isRenewed= */ true);
    shard.readForUpdate(holder, key);
    shard.readForUpdate(reader, key);
    shard.advanceMillis(1);
    long holderPromise = shard.readForUpdate(holder, key).getResult().validThrough();
    shard.advanceMillis(200);
    shard.sendRequest(new Request.UpdateIntents(reader.ownerId(), false));
    shard.advanceMillis(100);

    shard.transferLeadership();

    assertThat(prepareUpdate(reader).lower()).isGreaterThan(holderPromise);
  }

  @Test
  void keepsTheExclusiveIntentOfARenewedClaimAfterATransfer() {
    shard.readForUpdate(shard.createClaim(/* isRenewed= */ true, 1000), key);

    shard.transferLeadership();

    assertThat(shard.readForUpdate(createPlainClaim(/* isRenewed= */ true), key).reply).isNull();
  }

  @Test
  void ordersOwnerAfterItsPlainReadBesideAnotherClaim() {
    IntentClaim owner = createClaim();
    shard.readForUpdate(owner, key);
    shard.advanceMillis(1);
    Call read =
        shard.sendRequest(
            new Request.Read(0, Request.Read.LATEST, List.of(shard.createKey(), key), owner, 1));

    long promise = ((Reply.ReadReply) read.reply).results().get(1).validThrough();
    assertThat(prepareUpdate(owner).lower()).isEqualTo(promise + 1);
  }

  @Test
  void ordersOwnerAfterReadDuringItsIntent() {
    IntentClaim owner = createClaim();
    shard.readForUpdate(owner, key);
    shard.advanceMillis(1);
    long promise = shard.readLatest(key).getResult().validThrough();
    shard.advanceMillis(1);
    shard.readForUpdate(owner, key);
    assertThat(prepareUpdate(owner).lower()).isEqualTo(promise + 1);
  }

  @Test
  void ordersOwnerAfterPromiseToPreviousOwner() {
    long promise = shard.readForUpdate(createClaim(), key).getResult().validThrough();
    shard.advanceMillis(31);
    IntentClaim owner = createClaim();
    shard.readForUpdate(owner, key);
    assertThat(prepareUpdate(owner).lower()).isEqualTo(promise + 1);
  }

  @Test
  void ordersOtherWriterAfterPromiseToOwner() {
    IntentClaim older = createClaim();
    long promise = shard.readForUpdate(createClaim(), key).getResult().validThrough();
    assertThat(prepareUpdate(older).lower()).isEqualTo(promise + 1);
  }

  @Test
  void boundsReaderOfClaimedKeySoThatOwnerDoesNotWait() {
    IntentClaim owner = createClaim();
    shard.readForUpdate(owner, key);
    shard.advanceMillis(1);
    long readerUpper =
        shard.sendPrepare(shard.createHomeId(), ShardHarness.createRead(key, 0)).getVote().upper();
    assertThat(readerUpper).isEqualTo(shard.getClusterMicros());
    assertThat(prepareUpdate(owner).lower()).isEqualTo(readerUpper + 1);
  }

  @Test
  void boundsReaderBelowWriterAtOnceIfKeyHasNextOwnerAndHoldsTheKey() {
    IntentClaim first = createClaim();
    IntentClaim second = createClaim();
    shard.readForUpdate(first, key);
    shard.readForUpdate(changeReadMode(second, ReadMode.NEVER), key);
    shard.advanceMillis(1);
    AttemptId writer = shard.createHomeId();
    long writerLower =
        shard
            .sendPrepare(writer, shard.getClusterMicros() - 1, List.of(), first, update)
            .getVote()
            .lower();
    Call read = shard.sendPrepare(shard.createHomeId(), ShardHarness.createRead(key, 0));
    assertThat(read.getVote().upper()).isEqualTo(writerLower - 1);
    shard.sendDecision(writer, Aborted.UNSPECIFIED);
    shard.readForUpdate(second, key);
    assertThat(prepareUpdate(second).lower()).isGreaterThanOrEqualTo(writerLower);
  }

  @Test
  void ordersWriterAfterBoundedReaderOfPreviousLeader() {
    shard.roundTripNanos = 2_000_000;
    IntentClaim owner = createClaim();
    long promise = shard.readForUpdate(owner, key).getResult().validThrough();
    long readerUpper =
        shard.sendPrepare(shard.createHomeId(), ShardHarness.createRead(key, 0)).getVote().upper();
    assertThat(readerUpper).isGreaterThan(promise);
    shard.changeLeader();
    assertThat(prepareUpdate(owner).lower()).isEqualTo(readerUpper + 1);
  }

  @Test
  void keepsWriterAfterBoundedReaderWithinMaxVersionLead() {
    shard.roundTripNanos = 200_000_000;
    IntentClaim owner = createClaim();
    shard.readForUpdate(owner, key);
    shard.sendPrepare(shard.createHomeId(), ShardHarness.createRead(key, 0));
    assertThat(prepareUpdate(owner).lower() - shard.getClusterMicros())
        .isBetween(Limits.MAX_VERSION_LEAD_MICROS / 2, Limits.MAX_VERSION_LEAD_MICROS);
  }

  @Test
  void extendsLeaseWhenDecisionsAreSlow() {
    for (int index = 0; index < 200; index++) {
      AttemptId id = shard.createHomeId();
      shard.sendPrepare(id, ShardHarness.createWrite(key, VALUE));
      shard.advanceMillis(15);
      shard.sendDecision(id, Aborted.UNSPECIFIED);
    }
    shard.readForUpdate(createClaim(), key);
    Call read = shard.readForUpdate(createClaim(), key);
    shard.advanceMillis(60);
    assertThat(read.reply).isNull();
    shard.advanceMillis(15);
    assertThat(read.reply).isInstanceOf(Reply.ReadReply.class);
  }

  @Test
  void servesOldestTransactionFirst() {
    IntentClaim holder = createClaim();
    IntentClaim older = createClaim();
    shard.readForUpdate(holder, key);
    Call youngerRead = shard.readForUpdate(createClaim(), key);
    Call olderRead = shard.readForUpdate(older, key);
    releaseIntents(holder);
    assertThat(olderRead.reply).isNotNull();
    assertThat(youngerRead.reply).isNull();
    releaseIntents(older);
    assertThat(youngerRead.reply).isNotNull();
  }

  @Test
  void servesDelayedClaimAfterThoseThatStartWithinItsDelay() {
    IntentClaim holder = createClaim();
    shard.readForUpdate(holder, key);
    Call delayedRead = shard.readForUpdate(createLongClaim(2000), key);
    IntentClaim early = createClaim();
    Call earlyRead = shard.readForUpdate(early, key);
    shard.advanceMillis(3);
    Call lateRead = shard.readForUpdate(createClaim(), key);
    releaseIntents(holder);
    assertThat(earlyRead.reply).isInstanceOf(Reply.ReadReply.class);
    assertThat(delayedRead.reply).isNull();
    releaseIntents(early);
    assertThat(delayedRead.reply).isInstanceOf(Reply.ReadReply.class);
    assertThat(lateRead.reply).isNull();
  }

  @Test
  void fullQueueRefusesItsLastWaiter() {
    shard.readForUpdate(shard.createClaim(true, 1000), key);
    Call delayedRead = shard.readForUpdate(createLongClaim(1_000_000), key);
    for (int index = 1; index < 256; index++) {
      shard.readForUpdate(createLongClaim(0), key);
    }
    assertThat(delayedRead.reply).isNull();
    assertThat(shard.readForUpdate(createLongClaim(0), key).reply).isNull();
    assertThat(delayedRead.reply).isInstanceOf(Reply.KeyOverloaded.class);
    assertThat(shard.readForUpdate(createLongClaim(0), key).reply)
        .isInstanceOf(Reply.KeyOverloaded.class);
  }

  @Test
  void repeatedRequestsDoNotFillQueue() {
    shard.readForUpdate(shard.createClaim(true, 1000), key);
    for (int index = 0; index < 120; index++) {
      IntentClaim claim = createLongClaim(0);
      for (int copyIndex = 0; copyIndex < 3; copyIndex++) {
        assertThat(shard.readForUpdate(claim, key).reply).isNull();
      }
    }
  }

  @Test
  void intentOfSilentClientExpires() {
    shard.readForUpdate(createClaim(), key);
    Call read = shard.readForUpdate(createClaim(), key);
    shard.advanceMillis(29);
    assertThat(read.reply).isNull();
    shard.advanceMillis(2);
    assertThat(read.reply).isInstanceOf(Reply.ReadReply.class);
  }

  @Test
  void intentFromTimeOfSlowNetworkExpiresSoon() {
    shard.roundTripNanos = 400_000_000;
    shard.readForUpdate(createClaim(), key);
    shard.roundTripNanos = 0;
    shard.advanceMillis(301);
    assertThat(shard.sendPrepare(shard.createHomeId(), update).getState())
        .isInstanceOf(ParticipantState.Vote.class);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 400_000_000})
  void renewedIntentEndsWithin300MillisOfTheLastProgress(long roundTripNanos) {
    shard.roundTripNanos = roundTripNanos;
    IntentClaim holder = shard.createClaim(true, 1000);
    shard.readForUpdate(holder, key);
    Call read = shard.readForUpdate(shard.createClaim(false, 5000), key);
    for (int renewal = 0; renewal < 10; renewal++) {
      shard.advanceMillis(50);
      shard.sendRequest(new Request.UpdateIntents(holder.ownerId(), false));
    }
    shard.advanceMillis(249);
    assertThat(read.reply).isNull();
    shard.advanceMillis(1);
    assertThat(read.reply).isInstanceOf(Reply.ReadReply.class);
  }

  @Test
  void olderTransactionEndsDeadlockAndWins() {
    Key otherKey = shard.createKey();
    IntentClaim older = shard.createClaim(true, 1000);
    IntentClaim younger = shard.createClaim(true, 1000);
    shard.readForUpdate(older, otherKey);
    shard.readForUpdate(younger, key);
    Call youngerRead = shard.readForUpdate(younger, otherKey);
    Call olderRead = shard.readForUpdate(older, key);
    shard.advanceMillis(16);
    assertThat(olderRead.reply).isInstanceOf(Reply.ReadReply.class);
    assertThat(youngerRead.reply).isNull();
    assertThat(shard.sendPrepare(shard.createHomeId(), 0, List.of(), younger, update).getState())
        .isEqualTo(new Aborted(AbortReason.WRITE_CONFLICT, key));
  }

  @Test
  void passesIntentEarlyOnlyIfOlderWaiterMayHoldOtherIntents() {
    IntentClaim oldest = createLongClaim(0);
    IntentClaim older = createClaim();
    shard.readForUpdate(shard.createClaim(true, 1000), key);
    Call oldestRead = shard.readForUpdate(oldest, key);
    shard.advanceMillis(40);
    assertThat(oldestRead.reply).isNull();
    shard.readForUpdate(older, key);
    shard.advanceMillis(30);
    assertThat(oldestRead.reply).isInstanceOf(Reply.ReadReply.class);
  }

  @Test
  void refusesAtOnceWhenQueueIsTooLongAndKeepsNoIntent() {
    Key otherKey = shard.createKey();
    for (int index = 0; index < 10; index++) {
      shard.readForUpdate(createClaim(), key);
    }
    Call refused = shard.readForUpdate(shard.createClaim(false, 5), otherKey, key);
    assertThat(((Reply.KeyOverloaded) refused.reply).key()).isEqualTo(key);
    assertThat(shard.readForUpdate(createClaim(), otherKey).reply)
        .isInstanceOf(Reply.ReadReply.class);
  }

  @Test
  void closedConnectionReleasesIntents() {
    shard.readForUpdate(createClaim(), key);
    shard.closeConnection();
    assertThat(shard.readForUpdate(createClaim(), key).reply).isInstanceOf(Reply.ReadReply.class);
  }

  @Test
  void readsWithoutTentativeIntentAfterBriefWaitOrBehindTwoWaiters() {
    shard.readForUpdate(shard.createClaim(true, 1000), key);
    Call firstRead = shard.readForUpdate(createPlainClaim(false), key);
    shard.advanceMillis(5);
    Call secondRead = shard.readForUpdate(createPlainClaim(false), key);
    assertThat(shard.readForUpdate(createPlainClaim(false), key).getResult()).isNotNull();
    shard.advanceMillis(9);
    assertThat(firstRead.reply).isNull();
    shard.advanceMillis(1);
    assertThat(firstRead.getResult().writeVersion()).isZero();
    assertThat(secondRead.reply).isNull();
    shard.advanceMillis(5);
    assertThat(secondRead.getResult().writeVersion()).isZero();
  }

  @Test
  void servesSharedClaimFirstUnlessOneHasJustHadTheKey() {
    List<IntentClaim> writers = List.of(createClaim(), createClaim(), createClaim());
    List<Call> writes = writers.stream().map(claim -> shard.readForUpdate(claim, key)).toList();
    IntentClaim reader = createPlainClaim(true);
    Call firstRead = shard.readForUpdate(reader, key);
    releaseIntents(writers.get(0));
    assertThat(firstRead.reply).isNotNull();
    assertThat(writes.get(1).reply).isNull();

    shard.advanceMillis(10);
    releaseIntents(reader);
    Call secondRead = shard.readForUpdate(createPlainClaim(true), key);
    releaseIntents(writers.get(1));
    assertThat(writes.get(2).reply).isNotNull();
    assertThat(secondRead.reply).isNull();
  }

  @Test
  void keepsTentativeClaimOutOfQueueOfWriters() {
    shard.readForUpdate(createClaim(), key);
    shard.readForUpdate(createClaim(), key);
    assertThat(shard.readForUpdate(createPlainClaim(false), key).reply).isNotNull();
  }

  @Test
  void acceptsYoungerWriteAbovePromiseToTentativeOwner() {
    long promisedVersion =
        shard.readForUpdate(createPlainClaim(false), key).getResult().validThrough();
    assertThat(prepareUpdate(createClaim()).lower()).isGreaterThan(promisedVersion);
  }

  @Test
  void boundsVoteOfOwnerThatOnlyReadsKeyWithWaiter() {
    IntentClaim reader = createPlainClaim(false);
    IntentClaim writer = createClaim();
    shard.readForUpdate(reader, key);
    shard.readForUpdate(writer, key);
    long upper =
        shard
            .sendPrepare(
                shard.createHomeId(), 0, List.of(), reader, ShardHarness.createRead(key, 0))
            .getVote()
            .upper();
    assertThat(upper).isLessThan(ParticipantState.Vote.UNBOUNDED);
    assertThat(prepareUpdate(writer).lower()).isGreaterThan(upper);
  }

  @Test
  void replicatesBarrierWhileReadWaitsForIntent() {
    IntentClaim first = createClaim();
    IntentClaim second = createClaim();
    shard.readForUpdate(first, key);
    Call secondRead = shard.readForUpdate(second, key);
    shard.isCommitting = false;
    Call thirdRead = shard.readForUpdate(createClaim(), key);
    releaseIntents(first);
    assertThat(secondRead.reply).isNotNull();
    releaseIntents(second);
    assertThat(thirdRead.reply).as("read without a committed barrier").isNull();
    shard.changeLeader();
    assertThat(prepareUpdate(createClaim()).lower())
        .isGreaterThan(secondRead.getResult().validThrough());
  }

  @Test
  void readsAddThatWasAcknowledgedBeforeItsWaitAndDecidedDuringIt() {
    shard.commitWrite(key, TaggedValues.encodeCounter(0));
    AttemptId id = shard.createHomeId();
    long version =
        shard.sendPrepare(id, new KeyAccess(key, new CounterAdd(1, 0, 9))).getVote().lower() + 5000;
    IntentClaim first = changeReadMode(createClaim(), ReadMode.NEVER);
    shard.readForUpdate(first, key);
    Call read = shard.readForUpdate(createClaim(), key);
    shard.isCommitting = false;
    shard.sendDecision(id, new Committed(version));
    releaseIntents(first);
    shard.resumeCommitting();
    assertThat(read.getResult().value()).isEqualTo(TaggedValues.encodeCounter(1));
  }

  @Test
  void passesSharedIntentToWriterAfterItsLastReader() {
    IntentClaim firstReader = createPlainClaim(true);
    shard.readForUpdate(firstReader, key);
    Call writerRead = shard.readForUpdate(createClaim(), key);
    IntentClaim secondReader = createPlainClaim(true);
    assertThat(shard.readForUpdate(secondReader, key).reply).isNotNull();
    releaseIntents(firstReader);
    shard.advanceMillis(100);
    assertThat(writerRead.reply).isNull();
    releaseIntents(secondReader);
    assertThat(writerRead.getResult().writeVersion()).isZero();
  }

  @Test
  void addsNoReaderToSharedIntentWhileWriterStarves() {
    IntentClaim firstReader = createPlainClaim(true);
    shard.readForUpdate(firstReader, key);
    Call writerRead = shard.readForUpdate(createLongClaim(0), key);
    shard.advanceMillis(200);
    shard.sendRequest(new Request.UpdateIntents(firstReader.ownerId(), false));
    shard.advanceMillis(100);
    Call lateRead = shard.readForUpdate(createPlainClaim(true), key);
    releaseIntents(firstReader);
    assertThat(writerRead.getResult().writeVersion()).isZero();
    assertThat(lateRead.reply).isNull();
  }
}
