package io.intervalkv.server.shard;

import static io.intervalkv.server.shard.ShardHarness.createRead;
import static io.intervalkv.server.shard.ShardHarness.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Forgotten;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.ReadResult;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.shard.replicated.ShardCommand;
import io.intervalkv.server.shard.replicated.SnapshotPin;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The expiry of idempotency rows, outcomes and pins, with the default retention periods. */
class ShardRetentionTest {
  private static final byte[] VALUE = TaggedValues.encodeByteString(new byte[] {1});

  /** Longer than the default, so that a month needs few log entries. */
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMinutes(2);

  private final ShardHarness shard = new ShardHarness();

  @BeforeEach
  void configureShard() {
    ShardSettings defaults = ShardSettings.DEFAULT;
    shard.settings =
        new ShardSettings(
            defaults.versionRetention(),
            defaults.prepareRetention(),
            defaults.outcomeRetention(),
            defaults.resolvedOutcomeRetention(),
            defaults.idempotencyRetention(),
            MAINTENANCE_INTERVAL,
            defaults.maxClockLead(),
            defaults.recoveryDelay(),
            defaults.outcomeSlotCount(),
            defaults.maxCachedValueBytes(),
            defaults.valueFragmentBytes());
    shard.isWatermarkAdvancing = true;
    shard.changeLeader();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 40, 36_500})
  void deletesIdempotencyRowsAfterTheirRetentionInElapsedTime(int clockJumpDays) {
    advanceHours(30);
    Key oldKey = createRowKey();
    Key newKey = createRowKey();
    Key applicationKey = shard.createKey();
    shard.commitWrite(oldKey, VALUE);
    shard.commitWrite(applicationKey, VALUE);
    moveWallClock(Duration.ofDays(clockJumpDays));
    advanceHours(2);
    shard.commitWrite(newKey, VALUE);
    moveWallClock(Duration.ofDays(clockJumpDays).plusSeconds(20));

    advanceHours(22);
    assertThat(readValue(oldKey)).isEqualTo(VALUE);
    advanceHours(2);
    assertThat(readValue(oldKey)).isNull();
    assertThat(readValue(newKey)).isEqualTo(VALUE);
    assertThat(readValue(applicationKey)).isEqualTo(VALUE);
  }

  /** The rows fill 4 pages. A term reads the first one of both namespaces. */
  @Test
  void continuesThePassOverIdempotencyRowsInEachTerm() {
    List<Key> keys = Stream.generate(this::createRowKey).limit(4000).toList();
    keys.forEach(key -> shard.commitWrite(key, VALUE));
    shard.eventCounts.clear();

    advanceHours(24);
    assertThat(keys).allMatch(key -> readValue(key) != null);
    assertThat(shard.eventCounts.get("idempotency_pages"))
        .isBetween(24 * 2 + 8 * 3, 24 * 3 + 8 * 6);

    advanceHours(5);
    assertThat(keys).allMatch(key -> readValue(key) == null);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 40, 36_500})
  void keepsOutcomesForTheirRetentionInElapsedTime(int clockJumpDays) {
    advanceHours(30);
    AttemptId id = shard.createHomeId();
    Committed decision =
        new Committed(
            shard.sendPrepare(id, createWrite(shard.createKey(), VALUE)).getVote().lower());
    shard.sendDecision(id, decision);
    AttemptId resolvedId = shard.createHomeId();
    shard.sendRequest(new Request.Resolve(resolvedId));
    moveWallClock(Duration.ofDays(clockJumpDays));

    advanceHours(24);
    assertThat(queryOutcome(id)).isEqualTo(decision);
    advanceHours(1);
    assertThat(queryOutcome(id)).isEqualTo(new Forgotten());
    advanceHours(30 * 24 - 25);
    assertThat(queryOutcome(resolvedId)).isInstanceOf(Aborted.class);
    advanceHours(25);
    assertThat(queryOutcome(resolvedId)).isEqualTo(new Forgotten());
  }

  @Test
  void startsTheRetentionOfALateDecisionAtThatDecision() {
    Key key = createRowKey();
    AttemptId id = shard.createHomeId();
    Committed decision =
        new Committed(shard.sendPrepare(id, createWrite(key, VALUE)).getVote().lower());
    advanceHours(3);
    shard.sendDecision(id, decision);
    advanceHours(24);
    assertThat(readValue(key)).isEqualTo(VALUE);
    assertThat(queryOutcome(id)).isEqualTo(decision);
  }

  @Test
  void ordersDeleteOfIdempotencyRowAfterItsRetentionAlthoughTheClockStepsBack() {
    Key key = createRowKey();
    long writeVersion = shard.commitWrite(key, VALUE);
    long expiryVersion =
        writeVersion + TimeUnit.MICROSECONDS.convert(shard.settings.idempotencyRetention());
    advanceHours(1);
    moveWallClock(Duration.ofHours(-3));
    advanceHours(25);
    assertThat(readValue(key)).as("expired only by elapsed time").isEqualTo(VALUE);

    shard.settings = ShardSettings.DEFAULT;
    shard.changeLeader();
    AttemptId readerId = shard.createForeignId();
    shard.sendPrepare(readerId, createRead(key, writeVersion));
    shard.loop.setWallClockMicros(expiryVersion);
    // The pass at 2 s finds the row expired, and its delete waits for the reader.
    shard.advanceMillis(2001);
    shard.loop.setWallClockMicros(expiryVersion - TimeUnit.SECONDS.toMicros(1));
    shard.sendDecision(readerId, Aborted.UNSPECIFIED);
    shard.advanceMillis(100);

    ReadResult result = shard.readLatest(key).getResult();
    assertThat(result.value()).isNull();
    assertThat(result.writeVersion()).isGreaterThan(expiryVersion);
  }

  @Test
  void keepsAPinForItsDurationInElapsedTime() {
    Key key = shard.createKey();
    shard.commitWrite(key, VALUE);
    long version = pinLatestVersion(Duration.ofMinutes(150));
    moveWallClock(Duration.ofDays(40));
    advanceHours(2);
    assertThat(shard.readAtVersion(key, version).getResult().value()).isEqualTo(VALUE);
    advanceHours(1);
    assertThat(shard.readAtVersion(key, version).getErrorCode())
        .isEqualTo(ErrorCode.SNAPSHOT_TOO_OLD);
  }

  @Test
  void countsNoJumpOfBothClocksAsElapsedTime() {
    AttemptId id = shard.createHomeId();
    shard.sendRequest(new Request.Resolve(id));
    Key key = createRowKey();
    shard.commitWrite(key, VALUE);
    advanceHours(2);
    shard.loop.advanceClocks(Duration.ofDays(40));
    advanceHours(4);

    assertThat(readValue(key)).isEqualTo(VALUE);
    assertThat(queryOutcome(id)).isInstanceOf(Aborted.class);
  }

  @Test
  void expiresAPinOfTheFirstReleaseAtItsClusterTime() {
    long nowMicros = shard.getClusterMicros();
    SnapshotPin pin = new SnapshotPin(1, nowMicros, nowMicros + 5_000_000);
    shard.stopLeading();
    shard.applyEntry(new ShardCommand.SetPins(List.of(pin)).encodeToBytes());
    shard.startLeading();

    shard.advanceMillis(4999);
    assertThat(shard.getStateMachine().listPins()).hasSize(1);
    shard.advanceMillis(1);
    assertThat(shard.getStateMachine().listPins()).isEmpty();
  }

  @Test
  void acceptsTheVersionOfAPinFromAClockErrorThatHasEnded() {
    moveWallClock(Duration.ofDays(40));
    long version = pinLatestVersion(Duration.ofMinutes(1));
    moveWallClock(Duration.ofDays(-40));
    shard.changeLeader();
    assertThat(shard.readAtVersion(shard.createKey(), version).reply)
        .isInstanceOf(Reply.ReadReply.class);
  }

  private long pinLatestVersion(Duration duration) {
    Request.Pin request =
        new Request.Pin(1, 0, Request.Read.LATEST, TimeUnit.MICROSECONDS.convert(duration));
    return ((Reply.PinReply) shard.sendGuardedRequest(request).reply).version();
  }

  /** After each hour, continues with a leader that has only the stored state. */
  private void advanceHours(int hourCount) {
    for (int hour = 0; hour < hourCount; hour++) {
      shard.loop.advanceTime(Duration.ofHours(1));
      shard.changeLeader();
    }
  }

  private void moveWallClock(Duration offset) {
    shard.loop.setWallClockMicros(shard.getClusterMicros() + TimeUnit.MICROSECONDS.convert(offset));
  }

  private Key createRowKey() {
    return shard.createKey().withNamespace(Key.IDEMPOTENCY_NAMESPACE);
  }

  private byte[] readValue(Key key) {
    return shard.readLatest(key).getResult().value();
  }

  private ParticipantState queryOutcome(AttemptId id) {
    return shard.sendRequest(new Request.GetOutcome(id)).getState();
  }
}
