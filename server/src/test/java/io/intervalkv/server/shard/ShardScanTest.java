package io.intervalkv.server.shard;

import static io.intervalkv.server.shard.ShardHarness.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RestoreRecord;
import io.intervalkv.protocol.message.ScanAccess;
import io.intervalkv.protocol.message.ScannedRow;
import io.intervalkv.server.shard.ShardHarness.Call;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ShardScanTest {
  private static final byte[] VALUE = TaggedValues.encodeByteString(new byte[] {1});

  private final ShardHarness shard = new ShardHarness();
  private final Key partition = shard.createKey();
  private final ScanRange range = new ScanRange(partition, new byte[] {10}, new byte[] {20});

  private Key createKey(int sort) {
    return partition.withSort(new byte[] {(byte) sort});
  }

  private Call scanLatest(IntentClaim claim) {
    shard.advanceMillis(1);
    return shard.sendRequest(new Request.Scan(0, Request.Read.LATEST, range, 100, false, claim));
  }

  private Call prepareScan(AttemptId id, Reply.ScanReply page) {
    return shard.sendPrepare(
        id, 0, List.of(new ScanAccess(range, page.validFrom(), page.validThrough())), null);
  }

  private Call enumerateAtVersion(long version) {
    return shard.sendRequest(new Request.Enumerate(version, partition, true, 100, false));
  }

  private long createPin(long pinId, long durationSeconds) {
    Request.Pin request =
        new Request.Pin(pinId, 0, Request.Read.LATEST, TimeUnit.SECONDS.toMicros(durationSeconds));
    return ((Reply.PinReply) shard.sendGuardedRequest(request).reply).version();
  }

  @Test
  void returnsRowsOfTheRangeAndTheVersionOfItsLastDelete() {
    for (int sort : new int[] {9, 10, 15, 19, 20}) {
      shard.commitWrite(createKey(sort), VALUE);
    }
    long deleteVersion = shard.commitWrite(createKey(15), null);
    Reply.ScanReply page = scanLatest(null).getPage();
    assertThat(page.rows())
        .extracting(ScannedRow::key)
        .containsExactly(createKey(10), createKey(19));
    assertThat(page.validFrom()).isEqualTo(deleteVersion);
  }

  @Test
  void waitsForUndecidedInsertAboveItsBarrier() {
    AttemptId id = shard.createHomeId();
    shard.sendPrepare(id, createWrite(createKey(12), VALUE));
    Call scan = scanLatest(null);
    assertThat(scan.reply).isNull();
    long version = shard.getClusterMicros() + 500;
    shard.sendDecision(id, new Committed(version));
    assertThat(scan.getPage().rows()).hasSize(1);
    assertThat(scan.getPage().validThrough()).isEqualTo(version);
  }

  @Test
  void ordersInsertAfterEnumerationOfPreviousLeader() {
    shard.advanceMillis(1);
    long version = shard.getClusterMicros();
    assertThat(enumerateAtVersion(version).getPage().rows()).isEmpty();

    shard.transferLeadership();

    Call insert = shard.sendPrepare(shard.createHomeId(), createWrite(createKey(12), VALUE));
    assertThat(insert.getVote().lower()).isEqualTo(version + 1);
  }

  @Test
  void ordersInsertAfterScan() {
    long validThrough = scanLatest(null).getPage().validThrough();
    assertThat(
            shard
                .sendPrepare(shard.createHomeId(), createWrite(createKey(12), VALUE))
                .getVote()
                .lower())
        .isGreaterThan(validThrough);
  }

  @Test
  void boundsScanBelowPhantomOnlyInsideTheRange() {
    Reply.ScanReply page = scanLatest(null).getPage();
    shard.commitWrite(createKey(20), VALUE);
    long insertVersion = shard.commitWrite(createKey(12), VALUE);
    shard.commitWrite(createKey(12), null);
    shard.changeLeader();
    assertThat(prepareScan(shard.createHomeId(), page).getVote().upper())
        .isEqualTo(insertVersion - 1);
  }

  @Test
  void seesInsertThatCommitsWhileValidationWaits() {
    Reply.ScanReply page = scanLatest(null).getPage();
    AttemptId writer = shard.createHomeId();
    long lower = shard.sendPrepare(writer, createWrite(createKey(12), VALUE)).getVote().lower();
    Call scan = prepareScan(shard.createHomeId(), page);
    assertThat(scan.reply).isNull();
    shard.sendDecision(writer, new Committed(lower + 70));
    assertThat(scan.getVote().upper()).isEqualTo(lower + 69);
  }

  @Test
  void restoresRangeHoldAfterLeaderChange() {
    AttemptId id = shard.createHomeId();
    prepareScan(id, scanLatest(null).getPage());
    shard.changeLeader();
    assertThat(shard.sendPrepare(shard.createHomeId(), createWrite(createKey(20), VALUE)).reply)
        .isNotNull();
    Call insert = shard.sendPrepare(shard.createHomeId(), createWrite(createKey(12), VALUE));
    assertThat(insert.reply).isNull();
    long version = shard.getClusterMicros() + 60;
    shard.sendDecision(id, new Committed(version));
    assertThat(insert.getVote().lower()).isEqualTo(version + 1);
  }

  @Test
  void rangeIntentExcludesYoungerWriters() {
    scanLatest(shard.createClaim(true, 0));
    shard.advanceMillis(1);
    Call insert = shard.sendPrepare(shard.createHomeId(), createWrite(createKey(12), VALUE));
    shard.advanceMillis(10);
    assertThat(insert.getState()).isEqualTo(new Aborted(AbortReason.WRITE_CONFLICT, createKey(12)));
  }

  @Test
  void reportsFreshVersionThatCoversUndecidedAndDecidedCommit() {
    AttemptId id = shard.createHomeId();
    long lower =
        shard
            .sendPrepare(id, shard.getClusterMicros() + 900_000, createWrite(createKey(1), VALUE))
            .getVote()
            .lower();
    shard.isCommitting = false;
    Call query = shard.sendRequest(new Request.GetFreshVersion());
    assertThat(query.reply).isNull();
    shard.resumeCommitting();
    assertThat(query.reply).isEqualTo(new Reply.VersionReply(lower));
    shard.sendDecision(id, new Committed(lower + 5));
    assertThat(shard.sendRequest(new Request.GetFreshVersion()).reply)
        .isEqualTo(new Reply.VersionReply(lower + 5));
  }

  @Test
  void confirmsItsLeadershipBeforeItRefusesForAnAbsentPinOrARestoreLock() {
    assertConfirmedRefusal(
        new Request.Pin(7, 0, shard.getClusterMicros(), 1), ErrorCode.SNAPSHOT_TOO_OLD);
    shard.sendRequest(
        new Request.UpdateRestore(
            new RestoreRecord(1, RestoreRecord.Phase.WRITING, 5, 5, 0, "id", "/backup")));
    assertConfirmedRefusal(
        new Request.Read(0, Request.Read.LATEST, List.of(partition)),
        ErrorCode.RESTORE_IN_PROGRESS);
  }

  private void assertConfirmedRefusal(Request request, ErrorCode expectedCode) {
    shard.isCommitting = false;
    Call call = shard.sendRequest(request);
    assertThat(call.reply).isNull();
    shard.resumeCommitting();
    assertThat(call.getErrorCode()).isEqualTo(expectedCode);
  }

  @Test
  void pinCoversAcknowledgedCommitAndLastsUntilItExpires() {
    AttemptId id = shard.createHomeId();
    long lower =
        shard
            .sendPrepare(id, shard.getClusterMicros() + 900, createWrite(createKey(1), VALUE))
            .getVote()
            .lower();
    long version = createPin(7, 100);
    Call enumeration = enumerateAtVersion(version);
    Call fullEnumeration =
        shard.sendRequest(
            new Request.Enumerate(version, partition.withNamespace("other"), true, 100, true));
    assertThat(enumeration.reply).isNull();
    assertThat(fullEnumeration.reply).isNull();
    shard.sendDecision(id, new Committed(lower));
    assertThat(fullEnumeration.getPage().rows()).hasSize(1);
    assertThat(enumeration.getPage().rows()).hasSize(1);

    shard.commitWrite(createKey(1), null);
    shard.changeLeader();
    shard.advanceMillis(90_000);
    assertThat(enumerateAtVersion(version).getPage().rows()).hasSize(1);
    shard.advanceMillis(15_000);
    assertThat(enumerateAtVersion(version).getErrorCode()).isEqualTo(ErrorCode.SNAPSHOT_TOO_OLD);
    assertThat(shard.sendRequest(new Request.Pin(7, 0, version, 1)).getErrorCode())
        .isEqualTo(ErrorCode.SNAPSHOT_TOO_OLD);
  }

  @Test
  void ordersWriterAfterEnumeration() {
    long version = shard.getClusterMicros() + 900;
    enumerateAtVersion(version);
    assertThat(
            shard
                .sendPrepare(shard.createHomeId(), createWrite(shard.createKey(), VALUE))
                .getVote()
                .lower())
        .isGreaterThan(version);
  }
}
