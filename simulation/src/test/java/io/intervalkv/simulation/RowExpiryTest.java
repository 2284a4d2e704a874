package io.intervalkv.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.Change;
import io.intervalkv.client.ChangeFeeds;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.FeedCursor;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.FrameRule;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowExpiryTest extends ScriptedClusterFixture {
  private static final Duration TTL = Duration.ofSeconds(20);
  private static final Duration MAX_DELAY = Duration.ofSeconds(2);

  private final Key key = keys.getFirst();

  @Test
  void deletesARowByATransactionThatReadsSnapshotsAndTheFeedAgreeOn() {
    ChangeFeeds feeds = database.getFeeds();
    cluster.waitForResult(feeds.createFeedAsync(ChangeFeeds.ALL_NAMESPACES, Duration.ofDays(1)));
    FeedCursor cursor = cluster.waitForResult(feeds.createCursorAsync(ChangeFeeds.ALL_NAMESPACES));
    long version = commitWrites(transaction -> transaction.put(key, VALUE, TTL));
    Instant expiryTime = readRow(key).expiryTime();
    assertThat(Duration.between(convertToTime(version), expiryTime))
        .isBetween(TTL, TTL.plusMillis(50));

    advanceTime(TTL);
    Transaction confirmation = database.beginTransaction();
    assertThat(cluster.waitForResult(confirmation.getAsync(key))).contains(VALUE);
    assertThat(readRow(key).expiryTime()).isEqualTo(expiryTime);
    PinnedSnapshot snapshot = cluster.waitForResult(database.pinSnapshotAsync(TTL));
    advanceTime(MAX_DELAY);

    VersionedValue tombstone = readRow(key);
    assertThat(tombstone.typedValue()).isNull();
    assertThat(convertToTime(tombstone.writeVersion())).isAfter(expiryTime);
    assertThat(cluster.waitForResult(snapshot.getAsync(key))).contains(VALUE);
    confirmation.put(key, VALUE);
    assertThat(cluster.waitForResult(confirmation.commitAsync()))
        .isInstanceOf(CommitResult.Aborted.class);
    assertThat(cluster.waitForResult(feeds.readChangesAsync(cursor, 1000)).changes())
        .containsExactly(
            new Change(key, version, new Value.Bytes(VALUE), expiryTime),
            new Change(key, tombstone.writeVersion(), null));
  }

  /** The leader's decision is lost, so the next one logs a later time. */
  @Test
  void reportsOneExpiryTimeAcrossAFailover() {
    FrameRule decisions =
        cluster.getNetwork().holdFrames(frame -> frame.isRequest(Request.Decide.class));
    commitWrites(
        transaction -> {
          transaction.put(key, VALUE, TTL);
          transaction.put(keys.getLast(), VALUE);
        });
    Transaction reader = database.beginTransaction();
    CompletableFuture<List<VersionedValue>> rows = reader.getAllVersionedAsync(List.of(key));
    // The barrier of the read commits, and it then waits for the writer.
    advanceTime(Duration.ofMillis(8));
    SimulatedNode leader = cluster.findLeader(1).orElseThrow();
    FrameRule entries =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.message() instanceof PeerFrame.RaftFrame
                        && frame.source() == leader.getMachine());
    decisions.releaseFrames();
    advanceTime(Duration.ofMillis(8));
    leader.cutPower();
    entries.remove();

    assertThat(cluster.waitForResult(rows).getFirst().expiryTime())
        .isNotNull()
        .isEqualTo(readRow(key).expiryTime());
  }

  @Test
  void countsTheTtlFromTheCommitAndNotFromAnOlderVersion() {
    Transaction transaction = database.beginTransaction();
    cluster.waitForResult(transaction.getAsync(keys.getLast()));
    commitWrites(other -> other.put(keys.getLast(), VALUE));
    advanceTime(Duration.ofSeconds(5));
    transaction.put(key, VALUE, TTL);
    assertThat(cluster.waitForResult(transaction.commitAsync()))
        .isInstanceOf(CommitResult.Committed.class);

    Instant expiryTime = readRow(key).expiryTime();
    commitWrites(update -> update.putUntil(key, VALUE, expiryTime));

    assertExpiresAfter(TTL);
  }

  @Test
  void countsTheTtlFromTheDecisionAndNotFromTheVote() {
    FrameRule prepares = holdPrepares(2);
    FrameRule resolutions =
        cluster.getNetwork().holdFrames(frame -> frame.isRequest(Request.Resolve.class));
    Transaction transaction = database.beginTransaction();
    keys.forEach(each -> transaction.put(each, VALUE, TTL));
    CompletableFuture<CommitResult> result = transaction.commitAsync();
    advanceTime(Duration.ofSeconds(4));
    prepares.releaseFrames();
    assertThat(cluster.waitForResult(result)).isInstanceOf(CommitResult.Committed.class);
    resolutions.releaseFrames();

    assertExpiresAfter(TTL);
  }

  @Test
  void appliesOnlyTheExpiryOfTheLastWrite() {
    byte[] largestValue = new byte[Limits.MAX_VALUE_BYTES];
    commitWrites(
        transaction -> keys.forEach(each -> transaction.put(each, VALUE, Duration.ofSeconds(1))));
    commitWrites(transaction -> transaction.put(keys.getLast(), VALUE));
    Instant expiryTime = convertToTime(database.getSessionToken().version()).plus(TTL);
    commitWrites(transaction -> transaction.putUntil(key, largestValue, expiryTime));
    assertThat(readRow(key).value()).contains(largestValue);
    assertThat(readRow(key).expiryTime()).isEqualTo(expiryTime);

    assertExpiresAfter(TTL.minusSeconds(1), MAX_DELAY.plusSeconds(1));
    assertThat(readRow(keys.getLast()).value()).contains(VALUE);
  }

  @Test
  void deletesNothingEarlyAfterAllClocksJumpByAYearAndAllNodesRestart() {
    Duration ttl = Duration.ofSeconds(90);
    commitWrites(transaction -> transaction.put(key, VALUE, ttl));
    long startNanos = cluster.getScheduler().getNowNanos();
    long offsetMicros = Duration.ofDays(365).toNanos() / 1000;
    cluster.getNodes().forEach(node -> node.getMachine().setClockOffsetMicros(offsetMicros));
    advanceTime(Duration.ofSeconds(30));
    cluster.getNodes().forEach(SimulatedNode::cutPower);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilHealthy();
    VersionedValue row = readRow(key);
    assertThat(convertToTime(row.validThrough())).isAfter(row.expiryTime());

    assertExpiresAfter(
        ttl.minusNanos(cluster.getScheduler().getNowNanos() - startNanos), Duration.ofSeconds(10));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheRestOfATtlThroughUpdatesAfterAStepOfTheClusterTime(boolean isScan) {
    Duration ttl = Duration.ofSeconds(90);
    commitWrites(transaction -> transaction.put(key, VALUE, ttl));
    long startNanos = cluster.getScheduler().getNowNanos();
    cluster.getNodes().forEach(node -> node.getMachine().setClockOffsetMicros(3_600_000_000L));
    advanceTime(Duration.ofSeconds(60));
    assertThat(convertToTime(readRow(key).validThrough())).isAfter(readRow(key).expiryTime());

    for (byte[] value : List.of(VALUE, new byte[Limits.MAX_VALUE_BYTES])) {
      commitWrites(
          update -> {
            List<VersionedValue> rows =
                isScan
                    ? cluster.waitForResult(update.scanAsync(ScanQuery.of(key))).rows()
                    : cluster.waitForResult(update.getAllVersionedAsync(List.of(key)));
            update.putUntil(key, value, rows.getFirst().expiryTime());
          });
    }

    assertExpiresAfter(ttl.minusNanos(cluster.getScheduler().getNowNanos() - startNanos));
  }

  @Test
  void waitsForTheWallClockWhileTheClusterTimeIsAhead() {
    cluster.getNodes().forEach(node -> node.getMachine().setClockOffsetMicros(3_600_000_000L));
    advanceTime(Duration.ofSeconds(60));
    cluster.getNodes().forEach(node -> node.getMachine().setClockOffsetMicros(0));
    Instant expiryTime = convertToTime(client.getMachine().getWallClockMicros()).plus(TTL);
    assertThat(convertToTime(readRow(key).validThrough())).isAfter(expiryTime);

    commitWrites(
        transaction -> {
          transaction.putUntil(key, VALUE, expiryTime);
          transaction.put(keys.getLast(), VALUE, TTL);
        });

    assertExpiresAfter(TTL.minusSeconds(1), MAX_DELAY.plusSeconds(1));
    assertThat(readRow(keys.getLast()).typedValue()).isNull();
  }

  @Test
  void deletesARowThatWasWrittenTwiceWithOneExpiryTime() {
    commitWrites(transaction -> transaction.put(key, VALUE));
    Instant expiryTime = convertToTime(database.getSessionToken().version()).plus(TTL);
    commitWrites(transaction -> transaction.putUntil(key, VALUE, expiryTime));
    commitWrites(transaction -> transaction.putUntil(key, VALUE, expiryTime));

    assertExpiresAfter(TTL.minusSeconds(1), MAX_DELAY.plusSeconds(1));
  }

  @Test
  void deletesALaterRowInTimeWhileAnUndecidedVoteHoldsManyDueOnes() {
    List<Key> heldKeys =
        IntStream.range(0, 500)
            .mapToObj(index -> key.withSort(("" + index).getBytes(UTF_8)))
            .toList();
    commitWrites(transaction -> heldKeys.forEach(each -> transaction.put(each, VALUE, MAX_DELAY)));
    Transaction confirmation = database.beginTransaction();
    heldKeys.forEach(each -> confirmation.put(each, VALUE));
    confirmation.put(keys.getLast(), VALUE);
    cluster
        .getNetwork()
        .holdFrames(frame -> frame.message() instanceof RequestFrame && frame.hasShard(2));
    CompletableFuture<CommitResult> _ = confirmation.commitAsync();
    advanceTime(Duration.ofSeconds(5));

    commitWrites(transaction -> transaction.put(key, VALUE, Duration.ofSeconds(1)));

    assertExpiresAfter(Duration.ofSeconds(1), MAX_DELAY.plusSeconds(1));
  }

  @Test
  void deletesTheOtherRowsWhileAnUndecidedVoteHoldsOne() {
    List<Key> rowKeys =
        IntStream.range(0, 50).mapToObj(index -> key.withSort(new byte[] {(byte) index})).toList();
    commitWrites(transaction -> rowKeys.forEach(each -> transaction.put(each, VALUE, TTL)));
    cluster
        .getNetwork()
        .holdFrames(
            frame ->
                frame.isRequest(Request.Decide.class) || frame.isRequest(Request.Resolve.class));
    commitWrites(
        transaction ->
            List.of(rowKeys.getFirst(), keys.getLast())
                .forEach(each -> transaction.put(each, VALUE)));

    advanceTime(TTL.plusSeconds(10));

    assertThat(rowKeys.subList(1, rowKeys.size()))
        .allMatch(each -> readRow(each).typedValue() == null);
  }

  @Test
  void refusesAnInvalidExpiry() {
    Transaction transaction = database.beginTransaction();
    for (Duration ttl : List.of(Duration.ZERO, TTL.negated(), ChronoUnit.FOREVER.getDuration())) {
      assertThatThrownBy(() -> transaction.put(key, VALUE, ttl)).hasMessageContaining("ttl=");
    }
    for (Instant time : List.of(Instant.MIN, Instant.EPOCH, Instant.MAX)) {
      assertThatThrownBy(() -> transaction.putUntil(key, VALUE, time))
          .hasMessageContaining("expiryTime=");
    }
  }

  private void assertExpiresAfter(Duration duration) {
    assertExpiresAfter(duration, MAX_DELAY);
  }

  private void assertExpiresAfter(Duration duration, Duration maxDelay) {
    advanceTime(duration);
    assertThat(readRow(key).typedValue()).isNotNull();
    advanceTime(maxDelay);
    assertThat(readRow(key).typedValue()).isNull();
  }

  private long commitWrites(Consumer<Transaction> writer) {
    Transaction transaction = database.beginTransaction();
    writer.accept(transaction);
    return ((CommitResult.Committed) cluster.waitForResult(transaction.commitAsync())).version();
  }

  private VersionedValue readRow(Key rowKey) {
    return cluster
        .waitForResult(
            database.runTransactionAsync(
                transaction -> transaction.getAllVersionedAsync(List.of(rowKey))))
        .getFirst();
  }

  private static Instant convertToTime(long version) {
    return Instant.EPOCH.plus(version, ChronoUnit.MICROS);
  }

  private void advanceTime(Duration duration) {
    cluster.getScheduler().advanceTime(duration);
  }
}
