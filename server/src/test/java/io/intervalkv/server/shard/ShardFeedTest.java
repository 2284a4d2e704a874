package io.intervalkv.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.FeedLimits;
import io.intervalkv.protocol.FeedNamespaces;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.message.ChangedRow;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardFeedTest {
  private static final byte[] VALUE = TaggedValues.encodeByteString(new byte[] {1});
  private static final long RETENTION_MICROS = 10_000_000;

  private final ShardHarness shard = new ShardHarness();
  private final Key key = shard.createKey();
  private Reply.FeedStart start;

  @BeforeEach
  void createFeed() {
    updateFeed(RETENTION_MICROS);
    start = (Reply.FeedStart) shard.sendRequest(new Request.OpenFeed(FeedNamespaces.ALL, 0)).reply;
  }

  @Test
  void keepsItsRecordsAndItsPromiseAcrossARestart() {
    long version = shard.commitWrite(key, VALUE);
    shard.advanceMillis(2000);
    long watermark = ((Reply.FeedPage) readFeed(0).reply).watermark();

    shard.changeLeader();

    assertThat(watermark).isGreaterThan(version);
    assertThat(((Reply.FeedPage) readFeed(0).reply).changes())
        .map(ChangedRow::version)
        .containsExactly(version);
    assertThat(shard.commitWrite(shard.createKey(), VALUE)).isGreaterThan(watermark);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesTheRowsOfExpiredRecordsAndOfADeletedFeed(boolean isDeleted) {
    for (int count = 0; count < 1200; count++) {
      shard.commitWrite(key, VALUE);
      // A read at the end finishes the open record.
      readFeed(Long.MAX_VALUE);
    }
    shard.flushStore();
    assertThat(shard.countFeedRows()).isGreaterThanOrEqualTo(1200);

    if (isDeleted) {
      updateFeed(0);
    }
    // The garbage collection runs in log order, so it first waits for the versions of the key.
    shard.advanceMillis(90_000);
    shard.flushStore();

    assertThat(shard.countFeedRows()).isZero();
    assertThat(readFeed(0).getErrorCode())
        .isEqualTo(isDeleted ? ErrorCode.FEED_NOT_FOUND : ErrorCode.FEED_EXPIRED);
  }

  @Test
  void keepsAnOpenRecordAcrossARestartAndCollectsEntriesInIt() {
    long firstVersion = shard.commitWrite(key, VALUE);
    long secondVersion = shard.commitWrite(key, VALUE);

    shard.changeLeader();

    Reply.FeedPage page = (Reply.FeedPage) readFeed(0).reply;
    assertThat(page.changes())
        .map(ChangedRow::version)
        .containsExactly(firstVersion, secondVersion);
    assertThat(page.nextSequence()).isOne();
  }

  @Test
  void confirmsItsLeadershipBeforeItRefusesACursor() {
    shard.isCommitting = false;
    ShardHarness.Call read = readFeed(5);
    assertThat(read.reply).isNull();

    shard.resumeCommitting();

    assertThat(read.getErrorCode()).isEqualTo(ErrorCode.FEED_EXPIRED);
  }

  @Test
  void refusesAccessToTheRowsOfRecordsAndTooManyFeeds() {
    Key recordKey = key.withNamespace(FeedNamespaces.RECORDS);
    assertThat(shard.readLatest(recordKey).getErrorCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(
            shard
                .sendPrepare(shard.createHomeId(), ShardHarness.createWrite(recordKey, VALUE))
                .getErrorCode())
        .isEqualTo(ErrorCode.INVALID_REQUEST);

    for (int count = 1; count < FeedLimits.MAX_FEED_COUNT; count++) {
      assertThat(shard.sendGuardedRequest(new Request.UpdateFeed("n" + count, 1, 0)).reply)
          .isInstanceOf(Reply.VersionReply.class);
    }
    assertThat(shard.sendRequest(new Request.UpdateFeed("last", 1, 0)).getErrorCode())
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void countsUnappliedCreationsTowardTheLimit() {
    for (int count = 2; count < FeedLimits.MAX_FEED_COUNT; count++) {
      shard.sendGuardedRequest(new Request.UpdateFeed("n" + count, 1, 0));
    }
    shard.isCommitting = false;
    shard.sendGuardedRequest(new Request.UpdateFeed("unapplied", 1, 0));

    assertThat(shard.sendRequest(new Request.UpdateFeed("last", 1, 0)).getErrorCode())
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  private void updateFeed(long retentionMicros) {
    shard.sendGuardedRequest(new Request.UpdateFeed(FeedNamespaces.ALL, retentionMicros, 0));
  }

  private ShardHarness.Call readFeed(long sequence) {
    return shard.sendRequest(
        new Request.ReadFeed(
            FeedNamespaces.ALL,
            start.feedId(),
            sequence,
            start.checksum(),
            1000,
            /* allowsExcess= */ true));
  }
}
