package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.Change;
import io.intervalkv.client.ChangeFeeds;
import io.intervalkv.client.ChangePage;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.FeedCursor;
import io.intervalkv.client.FeedDetails;
import io.intervalkv.client.FeedExpiredException;
import io.intervalkv.client.FeedNotFoundException;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.Value;
import io.intervalkv.protocol.FeedLimits;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.storage.engine.DiskSpace;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ChangeFeedTest extends ScriptedClusterFixture {
  private static final String NAMESPACE = Key.DEFAULT_NAMESPACE;
  private static final Duration DAY = Duration.ofDays(1);
  private static final long DISK_BYTES = 400L << 20;

  private final ChangeFeeds feeds = database.getFeeds();
  private FeedCursor cursor = createFeed(NAMESPACE, DAY);

  @Test
  void reportsPutsAddsAndDeletesOfItsNamespaceOnly() {
    Key key = keys.getFirst();
    Key counter = keys.getLast();
    FeedCursor allCursor = createFeed(ChangeFeeds.ALL_NAMESPACES, DAY);
    long putVersion =
        commitWrites(
            transaction -> {
              transaction.put(key, VALUE);
              transaction.putCounter(counter, 5);
              transaction.put(key.withNamespace("other"), VALUE);
            });
    long addVersion = commitWrites(transaction -> transaction.add(counter, 2, 0, 10));
    long deleteVersion = commitWrites(transaction -> transaction.delete(key));

    assertThat(readChanges(Duration.ofSeconds(3)))
        .containsExactlyInAnyOrder(
            new Change(key, putVersion, new Value.Bytes(VALUE)),
            new Change(counter, putVersion, new Value.Counter(5)),
            new Change(counter, addVersion, new Value.Counter(7)),
            new Change(key, deleteVersion, null));
    assertThat(cursor.getWatermark()).isGreaterThan(deleteVersion);
    cursor = allCursor;
    assertThat(readChanges(Duration.ZERO)).hasSize(5);
  }

  @Test
  @ExpectedToFail(
      value = "each shard gives its last free slot to the first creation that it receives",
      withExceptions = AssertionError.class)
  void createsOneOfTwoConcurrentFeedsAtTheLimit() {
    for (int index = 2; index < FeedLimits.MAX_FEED_COUNT; index++) {
      createFeed("feed" + index, DAY);
    }
    cluster.getObserver().allowFeedRefusals();
    FrameRule firstRequest =
        cluster
            .getNetwork()
            .holdFrames(frame -> frame.isRequest(Request.UpdateFeed.class) && frame.hasShard(2));
    CompletableFuture<Void> first = feeds.createFeedAsync("first", DAY);
    cluster.getScheduler().advanceTime(Duration.ofMillis(20));
    firstRequest.remove();
    CompletableFuture<Void> second = feeds.createFeedAsync("second", DAY);
    cluster.getScheduler().advanceTime(Duration.ofMillis(20));
    firstRequest.releaseFrames();
    cluster.waitUntil("both results", () -> first.isDone() && second.isDone());

    assertThat(List.of(first, second))
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .hasSize(1);
  }

  @Test
  void listsTheFeedsWithTheirRetainedBytes() {
    createFeed("short", Duration.ofSeconds(1));
    createFeed("deleted", DAY);
    cluster.waitForResult(feeds.deleteFeedAsync("deleted"));
    long version =
        commitWrites(
            transaction -> {
              keys.forEach(key -> transaction.put(key, new byte[1000]));
              transaction.put(keys.getFirst().withNamespace("short"), VALUE);
            });
    readChanges(Duration.ofSeconds(5));

    List<FeedDetails> details = cluster.waitForResult(feeds.listFeedsAsync());

    assertThat(details).map(FeedDetails::namespace).containsExactly(NAMESPACE, "short");
    assertThat(details).allMatch(feed -> feed.isOnAllShards() && feed.watermark() > version);
    assertThat(details.getFirst().sizeBytes()).isBetween(2000L, 2100L);
    assertThat(details.getFirst().startVersion()).isLessThan(version);
    assertThat(details.getLast().sizeBytes()).isZero();
    assertThat(details.getLast().startVersion()).isEqualTo(version);
  }

  @Test
  void holdsTheWatermarkBelowAVoteThatStaysUndecided() {
    FeedCursor otherCursor = createFeed("other", DAY);
    FrameRule decisions =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.isRequest(Request.Decide.class)
                        || frame.isRequest(Request.Resolve.class));
    long version = commitWrites(transaction -> keys.forEach(key -> transaction.put(key, VALUE)));

    assertThat(readChanges(Duration.ofSeconds(5))).isEmpty();
    assertThat(cursor.getWatermark()).isLessThan(version);
    assertThat(readPage(otherCursor).nextCursor().getWatermark()).isGreaterThan(version);

    cluster.waitUntil(
        "a stall to be counted", () -> cluster.getServerEventCount("feed_watermark_stalls") > 0);
    decisions.releaseFrames();
    assertThat(readChanges(Duration.ofSeconds(2))).hasSize(2);
    assertThat(cursor.getWatermark()).isGreaterThan(version);
  }

  @Test
  void abortsAWriterThatCouldOnlyCommitBelowTheWatermark() {
    Transaction writer = database.beginTransaction();
    cluster.waitForResult(writer.getAsync(keys.getFirst()));
    long version = commitWrites(transaction -> transaction.put(keys.getFirst(), VALUE));
    readChanges(Duration.ofSeconds(3));
    assertThat(cursor.getWatermark()).isGreaterThan(version);

    writer.put(keys.getLast(), VALUE);

    assertThat(cluster.waitForResult(writer.commitAsync()))
        .isInstanceOf(CommitResult.Aborted.class);
  }

  @Test
  void expiresACursorAfterTheRetentionAndNotBefore() {
    cluster.waitForResult(feeds.createFeedAsync(NAMESPACE, Duration.ofSeconds(20)));
    long version = commitWrites(transaction -> transaction.put(keys.getFirst(), VALUE));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(19));
    FeedCursor laterCursor = readPage(cursor).nextCursor();
    cluster.getScheduler().advanceTime(Duration.ofSeconds(5));

    assertFailure(readPageAsync(cursor), FeedExpiredException.class, "retention of 20 s");
    assertFailure(
        feeds.createCursorAsync(NAMESPACE, version - 1),
        FeedExpiredException.class,
        "only the changes above version " + version);
    assertThat(readPage(laterCursor).changes()).isEmpty();
    assertThat(cluster.waitForResult(feeds.createCursorAsync(NAMESPACE)).getWatermark())
        .isEqualTo(version);
  }

  @Test
  void leavesANewCursorAtTheOldestChangeTimeForItsFirstRead() {
    cluster.waitForResult(feeds.createFeedAsync(NAMESPACE, Duration.ofSeconds(16)));
    for (int second = 0; second < 40; second++) {
      commitWrites(transaction -> transaction.put(keys.getFirst(), VALUE));
      cursor = cluster.waitForResult(feeds.createCursorAsync(NAMESPACE));

      assertThat(readChanges(Duration.ofSeconds(1)))
          .hasSizeGreaterThanOrEqualTo(Math.min(second + 1, 15));
    }
  }

  @Test
  void keepsAllChangesWhileOneDiskIsAlmostFull() {
    commitWrites(transaction -> keys.forEach(key -> transaction.put(key, VALUE)));

    setFreeBytes(cluster.getNodes().getLast(), DISK_BYTES / 10);

    assertThat(readChanges(Duration.ofSeconds(60))).hasSize(2);
  }

  @Test
  void keepsAllChangesAfterTwoShortagesThatDoNotOverlap() {
    commitWrites(transaction -> keys.forEach(key -> transaction.put(key, VALUE)));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(50));

    for (SimulatedNode node : cluster.getNodes().subList(1, 3)) {
      setFreeBytes(node, DISK_BYTES / 5);
      cluster.getScheduler().advanceTime(Duration.ofMillis(1500));
      setFreeBytes(node, DISK_BYTES);
      cluster.getScheduler().advanceTime(Duration.ofSeconds(2));
    }

    assertThat(readChanges(Duration.ofSeconds(5))).hasSize(2);
  }

  @Test
  void dropsOnlyOldChangesWhileTwoDisksAreAlmostFull() {
    commitWrites(transaction -> transaction.put(keys.getFirst(), VALUE));
    FeedCursor oldCursor = cursor;
    readChanges(Duration.ofSeconds(50));
    commitWrites(transaction -> transaction.put(keys.getFirst(), VALUE));

    cluster.getNodes().subList(1, 3).forEach(node -> setFreeBytes(node, DISK_BYTES / 5));

    assertThat(readChanges(Duration.ofSeconds(10))).hasSize(1);
    assertFailure(readPageAsync(oldCursor), FeedExpiredException.class, "disk was almost full");
  }

  @Test
  void refusesACursorOfADeletedFeedAlsoAfterItsCreation() {
    cluster.waitForResult(feeds.deleteFeedAsync(NAMESPACE));
    assertFailure(readPageAsync(cursor), FeedNotFoundException.class, "namespace \"default\"");

    commitWrites(transaction -> transaction.put(keys.getFirst(), VALUE));
    FeedCursor newCursor = createFeed(NAMESPACE, DAY);

    assertFailure(readPageAsync(cursor), FeedExpiredException.class, "deleted and created again");
    assertThat(readPage(newCursor).changes()).isEmpty();
  }

  @Test
  void boundsPagesOfTheLargestValues() {
    byte[] value = new byte[Limits.MAX_VALUE_BYTES];
    commitWrites(transaction -> keys.forEach(key -> transaction.put(key, value)));
    commitWrites(transaction -> keys.forEach(key -> transaction.put(key, value)));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));

    AtomicLong receivedBytes = new AtomicLong();
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (frame.message() instanceof ReplyFrame reply
                  && reply.reply() instanceof Reply.FeedPage page) {
                page.changes().forEach(row -> receivedBytes.addAndGet(row.getSizeBytes()));
              }
            });

    for (int index = 0; index < 4; index++) {
      ChangePage page = readPage(cursor);

      assertThat(page.changes()).map(Change::key).containsExactly(keys.get(index % 2));
      assertThat(page.changes().getFirst().value()).isEqualTo(new Value.Bytes(value));
      assertThat(receivedBytes.getAndSet(0)).isLessThan(2L * value.length);
      assertThat(index == 3 || !page.isCaughtUp()).isTrue();
      cursor = page.nextCursor();
    }
    assertThat(readChanges(Duration.ZERO)).isEmpty();
  }

  @Test
  void deliversTheChangesOfOtherShardsWhileOneDoesNotAnswer() {
    commitWrites(transaction -> transaction.put(keys.getLast(), VALUE));
    FrameRule outage =
        cluster
            .getNetwork()
            .holdFrames(frame -> frame.message() instanceof RequestFrame && frame.hasShard(2));
    Database writer = cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
    for (int index = 0; index < 5; index++) {
      Transaction transaction = writer.beginTransaction();
      transaction.put(keys.getFirst(), VALUE);
      cluster.waitForResult(transaction.commitAsync());
      cluster.getScheduler().advanceTime(Duration.ofMillis(100));
      long startNanos = cluster.getScheduler().getNowNanos();

      ChangePage page = readPage(cursor);

      assertThat(page.changes()).map(Change::key).containsExactly(keys.getFirst());
      assertThat(page.isCaughtUp()).isFalse();
      assertThat(Duration.ofNanos(cluster.getScheduler().getNowNanos() - startNanos))
          .isLessThan(Duration.ofSeconds(2));
      cursor = page.nextCursor();
    }
    assertFailure(readPageAsync(cursor), DatabaseUnavailableException.class, "shard 2");

    outage.releaseFrames();
    assertThat(readChanges(Duration.ofSeconds(1))).map(Change::key).containsExactly(keys.getLast());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void returnsAChangeThatArrivesWhileItWaitsForAnotherShard(int silentShardId) {
    Key key = keys.get(2 - silentShardId);
    cluster
        .getNetwork()
        .holdFrames(
            frame -> frame.message() instanceof RequestFrame && frame.hasShard(silentShardId));
    CompletableFuture<ChangePage> page = readPageAsync(cursor);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(3));

    commitWrites(transaction -> transaction.put(key, VALUE));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));

    assertThat(page).isCompleted();
    assertThat(page.join().changes()).map(Change::key).containsExactly(key);
  }

  @Test
  void fillsAPageFromOneBusyShard() {
    for (int index = 0; index < 40; index++) {
      commitWrites(transaction -> transaction.put(keys.getFirst(), new byte[70_000]));
    }

    assertThat(readChanges(Duration.ofSeconds(1))).hasSize(40);
  }

  @Test
  void refusesADamagedCursorAndInvalidArguments() {
    String text = cursor.toString();
    for (int index = 0; index < text.length() - 1; index++) {
      StringBuilder damaged = new StringBuilder(text);
      damaged.setCharAt(index, text.charAt(index) == 'A' ? '_' : 'A');
      for (String input : List.of(damaged.toString(), text.substring(0, index))) {
        assertThatThrownBy(() -> FeedCursor.parse(input)).hasMessageContaining("not a feed cursor");
      }
    }
    assertThatThrownBy(() -> cursor.divide(cursor.positions().size() + 1))
        .hasMessageContaining("partCount");
    assertThatThrownBy(() -> feeds.createFeedAsync(NAMESPACE, Duration.ofDays(31)))
        .hasMessageContaining("at most 30 days");
    assertThatThrownBy(() -> feeds.createFeedAsync(Key.IDEMPOTENCY_NAMESPACE, DAY))
        .hasMessageContaining("reserved");
  }

  private static void setFreeBytes(SimulatedNode node, long freeBytes) {
    node.getDisk()
        .engines()
        .forEach(engine -> engine.setDiskSpace(new DiskSpace(freeBytes, DISK_BYTES)));
  }

  private FeedCursor createFeed(String namespace, Duration retention) {
    cluster.waitForResult(feeds.createFeedAsync(namespace, retention));
    return cluster.waitForResult(feeds.createCursorAsync(namespace));
  }

  private long commitWrites(Consumer<Transaction> writer) {
    Transaction transaction = database.beginTransaction();
    writer.accept(transaction);
    return ((CommitResult.Committed) cluster.waitForResult(transaction.commitAsync())).version();
  }

  private CompletableFuture<ChangePage> readPageAsync(FeedCursor start) {
    return feeds.readChangesAsync(start, ChangeFeeds.DEFAULT_PAGE_BYTES);
  }

  private ChangePage readPage(FeedCursor start) {
    return cluster.waitForResult(readPageAsync(start));
  }

  /** Waits for {@code delay}, and moves {@link #cursor} to the end of its feed. */
  private List<Change> readChanges(Duration delay) {
    cluster.getScheduler().advanceTime(delay);
    ChangePage page = readPage(cursor);
    assertThat(page.isCaughtUp()).isTrue();
    cursor = page.nextCursor();
    return page.changes();
  }

  private void assertFailure(
      CompletableFuture<?> result, Class<? extends Exception> expectedType, String expectedText) {
    cluster.waitUntil("the call has ended", result::isDone);
    assertThatThrownBy(result::get)
        .cause()
        .isInstanceOf(expectedType)
        .hasMessageContaining(expectedText);
  }
}
