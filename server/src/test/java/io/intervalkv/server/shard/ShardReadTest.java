package io.intervalkv.server.shard;

import static io.intervalkv.server.shard.ShardHarness.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.ReadResult;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.loop.CachedRow;
import io.intervalkv.server.loop.RowCache;
import io.intervalkv.server.shard.ShardHarness.Call;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardReadTest {
  private static final byte[] FIRST = TaggedValues.encodeByteString(new byte[] {1});
  private static final byte[] SECOND = TaggedValues.encodeByteString(new byte[] {2});

  private final ShardHarness shard = new ShardHarness();
  private final Key key = shard.createKey();

  @Test
  void preloadsRowsOfEarlierTermWithoutReplacingNewerOnes() {
    List<Key> keys = Stream.generate(shard::createKey).limit(600).toList();
    keys.forEach(storedKey -> shard.commitWrite(storedKey, FIRST));
    shard.changeLeader();
    shard.commitWrite(keys.getFirst(), SECOND);
    shard.advanceMillis(3000);

    // The first leader had the first id, and took the second when it stopped.
    long ownerId = 3;
    for (Key storedKey : keys.subList(1, keys.size())) {
      CachedRow row = new CachedRow(storedKey);
      shard.rowCache.loadRow(ownerId, row);
      shard.rowCache.copyValue(row);
      assertThat(row.getValue()).isEqualTo(FIRST);
    }
    assertThat(shard.readLatest(keys.getFirst()).getResult().value()).isEqualTo(SECOND);
  }

  @Test
  void answersOnlyAfterTheBarrierCommits() {
    long version = shard.commitWrite(key, FIRST);
    shard.isCommitting = false;
    Call read = shard.readLatest(key);
    assertThat(read.reply).isNull();
    shard.resumeCommitting();
    assertThat(read.getResult().value()).isEqualTo(FIRST);
    assertThat(read.getResult().writeVersion()).isEqualTo(version);
  }

  @Test
  void ordersWriterAfterReadWhoseBarrierIsUncommitted() {
    shard.advanceMillis(5);
    shard.isCommitting = false;
    Call read = shard.readLatest(key);
    Call write = shard.sendPrepare(shard.createHomeId(), createWrite(key, FIRST));
    shard.resumeCommitting();
    assertThat(write.getVote().lower()).isGreaterThan(read.getResult().validThrough());
  }

  @Test
  void keepsPromiseAcrossTwoLeaderChanges() {
    shard.advanceMillis(5);
    long validThrough = shard.readLatest(key).getResult().validThrough();
    shard.changeLeader();
    shard.changeLeader();
    assertThat(shard.sendPrepare(shard.createHomeId(), createWrite(key, FIRST)).getVote().lower())
        .isGreaterThan(validThrough);
  }

  @Test
  void keepsPromiseOfReadAboveMaxVersionAcrossLeaderChange() {
    long version = shard.getClusterMicros() + 1000;
    assertThat(shard.readAtVersion(key, version).getResult().validThrough()).isEqualTo(version);
    shard.changeLeader();
    assertThat(shard.sendPrepare(shard.createHomeId(), createWrite(key, FIRST)).getVote().lower())
        .isGreaterThan(version);
  }

  @Test
  void keepsPromiseAfterKeyIsEvicted() {
    shard.rowCache = new RowCache(0);
    shard.changeLeader();
    shard.advanceMillis(5);
    long validThrough = shard.readLatest(key).getResult().validThrough();
    assertThat(shard.sendPrepare(shard.createHomeId(), createWrite(key, FIRST)).getVote().lower())
        .isGreaterThan(validThrough);
  }

  @Test
  void waitsForUndecidedWriterAboveTheBarrier() {
    AttemptId id = shard.createHomeId();
    long lower =
        shard
            .sendPrepare(id, shard.getClusterMicros() + 1000, createWrite(key, FIRST))
            .getVote()
            .lower();
    Call read = shard.readLatest(key);
    assertThat(read.reply).isNull();
    shard.sendDecision(id, new Committed(lower));
    assertThat(read.getResult().value()).isEqualTo(FIRST);
    assertThat(read.getResult().validThrough()).isEqualTo(lower);
  }

  @Test
  void readAtVersionWaitsOnlyForWritersThatCanPrecedeIt() {
    AttemptId id = shard.createHomeId();
    long lower =
        shard.sendPrepare(id, shard.getClusterMicros(), createWrite(key, FIRST)).getVote().lower();
    assertThat(shard.readAtVersion(key, lower - 1).getResult().value()).isNull();
    Call read = shard.readAtVersion(key, lower);
    assertThat(read.reply).isNull();
    shard.sendDecision(id, new Committed(lower));
    assertThat(read.getResult().value()).isEqualTo(FIRST);
  }

  @Test
  void refusesReadThatStaysBlocked() {
    shard.sendPrepare(shard.createHomeId(), createWrite(key, FIRST));
    Call read = shard.readLatest(key);
    shard.advanceMillis(1100);
    assertThat(read.getErrorCode()).isEqualTo(ErrorCode.WAIT_EXPIRED);
    assertThat(((Reply.Failure) read.reply).message()).contains(key.toString());
  }

  @Test
  void readsSupersededRowUntilItIsCollected() {
    long firstVersion = shard.commitWrite(key, FIRST);
    shard.commitWrite(key, SECOND);
    assertThat(shard.readAtVersion(key, firstVersion).getResult().value()).isEqualTo(FIRST);
    shard.advanceMillis(45_000);
    assertThat(shard.readAtVersion(key, firstVersion).getErrorCode())
        .isEqualTo(ErrorCode.SNAPSHOT_TOO_OLD);
    shard.changeLeader();
    assertThat(shard.readLatest(key).getResult().value()).isEqualTo(SECOND);
  }

  @Test
  void reportsCollectedTombstoneAsNoRow() {
    shard.commitWrite(key, FIRST);
    long deleteVersion = shard.commitWrite(key, null);
    assertThat(shard.readLatest(key).getResult().writeVersion()).isEqualTo(deleteVersion);
    shard.advanceMillis(45_000);
    ReadResult result = shard.readLatest(key).getResult();
    assertThat(result.writeVersion()).isZero();
    assertThat(result.validFrom()).isGreaterThanOrEqualTo(deleteVersion);
  }

  @Test
  void returnsPrefixOfLargeValues() {
    byte[] value = TaggedValues.encodeByteString(new byte[Limits.MAX_VALUE_BYTES]);
    Key otherKey = shard.createKey();
    shard.commitWrite(key, value);
    shard.commitWrite(otherKey, value);
    Call read = shard.sendRequest(new Request.Read(0, Request.Read.LATEST, List.of(key, otherKey)));
    assertThat(((Reply.ReadReply) read.reply).results()).hasSize(1);
    assertThat(read.getResult().value()).hasSize(value.length);
  }

  @Test
  void refusesFutureVersionWithoutLastingEffect() {
    long futureVersion = shard.getClusterMicros() + TimeUnit.HOURS.toMicros(8);
    assertThat(shard.readAtVersion(key, futureVersion).getErrorCode())
        .isEqualTo(ErrorCode.FUTURE_VERSION);
    assertThat(
            shard
                .sendPrepare(shard.createHomeId(), futureVersion, createWrite(key, FIRST))
                .getAbortReason())
        .isEqualTo(AbortReason.FUTURE_VERSION);
    assertThat(shard.commitWrite(key, FIRST)).isEqualTo(shard.getClusterMicros());
  }
}
