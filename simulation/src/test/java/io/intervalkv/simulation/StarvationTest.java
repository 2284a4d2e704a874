package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.runtime.Releases;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Transactions that must not abort in each retry. A control without the trigger precedes each group
 * of cases. All times are simulated.
 */
class StarvationTest extends ScriptedClusterFixture {
  private final Key hotKey = keys.getFirst();
  private final Database otherSession =
      cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));

  @Test
  void commitsASlowUploadToOneShard() {
    assertCommits(createSlowUpload(hotKey.withSort(VALUE)));
  }

  @Test
  void commitsASlowUploadToTwoShards() {
    assertCommits(createSlowUpload(keys.getLast()));
  }

  @Test
  void commitsASlowUploadBelowTheSizeOfAReservation() {
    assertCommits(createSlowUpload(keys.getLast(), 200 << 10));
  }

  @Test
  void keepsTheIntentDuringASlowUpload() {
    startLoad(20, () -> otherSession.runTransactionAsync(this::updateHotKey));
    Body upload = createSlowUpload(hotKey.withSort(VALUE));

    assertThat(
            assertCommits(
                transaction ->
                    transaction
                        .getForUpdateAsync(hotKey)
                        .thenCompose(_ -> upload.apply(transaction))))
        .isEmpty();
  }

  @Test
  void releasesKeysWithinASecondAfterAnUploadStops() {
    FrameRule upload = holdPrepares(2);
    Transaction transaction = database.beginTransaction();
    transaction.put(hotKey, VALUE);
    transaction.put(keys.getLast(), new byte[4 << 20]);
    var _ = transaction.commitAsync();
    cluster.getScheduler().advanceTime(Duration.ofMillis(50));
    CompletableFuture<?> read = otherSession.beginTransaction().getAsync(hotKey);
    for (int index = 0; index < 100; index++) {
      upload.recordProgress();
      cluster.getScheduler().advanceTime(Duration.ofMillis(20));
    }
    assertThat(read).isNotDone();

    cluster.getScheduler().advanceTime(Duration.ofMillis(980));

    assertThat(read).isCompleted();
  }

  /** A proxy of that format reports no progress. */
  @Test
  void assumesARateForAnUploadInTheEarlierFormat() {
    cluster.setReleaseSelector(() -> Releases.OLD);
    Transaction transaction =
        cluster
            .waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT))
            .beginTransaction();
    transaction.put(hotKey, VALUE);
    for (byte index = 0; index < 3; index++) {
      transaction.put(keys.getLast().withSort(new byte[] {index}), new byte[4 << 20]);
    }
    FrameRule upload = holdPrepares(2);

    CompletableFuture<CommitResult> result = transaction.commitAsync();
    cluster.getScheduler().advanceTime(Duration.ofMillis(1200));
    upload.releaseFrames();

    assertThat(cluster.waitForResult(result)).isInstanceOf(CommitResult.Committed.class);
  }

  private Body createSlowUpload(Key valueKey) {
    return createSlowUpload(valueKey, 4 << 20);
  }

  /** The value takes 1.7 s, as 4 MiB do at 2.5 MB/s. A part of it arrives every 100 ms. */
  private Body createSlowUpload(Key valueKey, int valueBytes) {
    FrameRule upload =
        delayPrepares(frame -> frame.bytes().length > valueBytes, Duration.ofMillis(1700));
    repeatRequest(100, () -> CompletableFuture.runAsync(upload::recordProgress, Runnable::run));
    return transaction -> {
      transaction.put(hotKey, VALUE);
      transaction.put(valueKey, new byte[valueBytes]);
      return CompletableFuture.completedFuture(null);
    };
  }

  @Test
  void commitsLargeValuesAfterAnUncontendedReadForUpdate() {
    assertCommits(createLargeUpdate());
  }

  @Test
  void commitsLargeValuesAfterAContendedReadForUpdate() {
    startLoad(20, () -> otherSession.runTransactionAsync(this::updateHotKey));
    assertCommits(createLargeUpdate());
  }

  /** Slow syncs make the logging of the values take longer than the longest lease, 300 ms. */
  private Body createLargeUpdate() {
    cluster.getNodes().forEach(node -> node.getMachine().setDiskLatencyNanos(10_000_000));
    byte[] value = new byte[1 << 20];
    return transaction -> {
      for (byte index = 0; index < 15; index++) {
        transaction.put(hotKey.withSort(new byte[] {index}), value);
      }
      return updateHotKey(transaction);
    };
  }

  @Test
  void commitsALateWriteOfAKeyWithoutReaders() {
    assertCommits(createLateWrite());
  }

  @Test
  void commitsALateWriteOfAKeyWithReaders() {
    startLoad(1, () -> otherSession.beginSnapshotTransaction().getAsync(keys.getLast()));
    assertCommits(createLateWrite());
  }

  /** Reads the hot key, and writes a key whose shard gets each prepare 50 ms later. */
  private Body createLateWrite() {
    delayPrepares(frame -> frame.hasShard(2), Duration.ofMillis(50));
    startLoad(10, () -> otherSession.runTransactionAsync(this::updateHotKey));
    return transaction ->
        transaction
            .getAsync(hotKey)
            .thenCompose(_ -> createDelay(100))
            .thenRun(() -> transaction.put(keys.getLast(), VALUE));
  }

  @Test
  void keepsAnIntentThatIsSharedWithActiveReaders() {
    assertLongReadsCommit(/* otherStepMillis= */ 100);
  }

  @Test
  void keepsAnIntentThatIsSharedWithStalledReaders() {
    assertLongReadsCommit(/* otherStepMillis= */ 400);
  }

  /** Each long transaction takes 1 s, and renews its intent every 100 ms. */
  private void assertLongReadsCommit(int otherStepMillis) {
    Key counterKey = hotKey.withSort(VALUE);
    cluster.waitForResult(
        database.runTransactionAsync(
            transaction -> {
              transaction.putCounter(counterKey, 0);
              return CompletableFuture.completedFuture(null);
            }));
    startLoad(
        20,
        () ->
            otherSession.runTransactionAsync(
                transaction -> {
                  transaction.put(hotKey, VALUE);
                  transaction.add(counterKey, 1, 0, Long.MAX_VALUE);
                  return CompletableFuture.completedFuture(null);
                }));
    for (int index = 0; index < 24; index++) {
      Body body = createSteps(counterKey, 1, otherStepMillis);
      startLoad(1, () -> otherSession.runTransactionAsync(body));
    }
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));
    for (int index = 0; index < 3; index++) {
      assertCommits(createSteps(counterKey, 10, 100));
    }
  }

  /** The counter keeps the transaction from committing before the next write of the hot key. */
  private Body createSteps(Key counterKey, int stepCount, int stepMillis) {
    return transaction -> {
      CompletableFuture<?> lastRead = transaction.getAsync(hotKey);
      for (int step = 0; step < stepCount; step++) {
        Key key = Key.of("step" + step);
        lastRead =
            lastRead
                .thenCompose(_ -> createDelay(stepMillis))
                .thenCompose(_ -> transaction.getAsync(key));
      }
      return lastRead.thenRun(() -> transaction.add(counterKey, 1, 0, Long.MAX_VALUE));
    };
  }

  @Test
  @ExpectedToFail(
      value = "Each deadlock of intents lasts half a lease, and then aborts an attempt",
      withExceptions = AssertionError.class)
  void commitsConcurrentClaimsOfManyKeysInRandomOrder() {
    Random random = new Random(1);
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (int index = 0; index < 96; index++) {
      int[] keyIndexes = random.ints(0, 60).distinct().limit(12).toArray();
      results.add(
          database.runTransactionAsync(
              transaction -> {
                CompletableFuture<Void> lastUpdate = CompletableFuture.completedFuture(null);
                for (int keyIndex : keyIndexes) {
                  Key key = Key.of("key" + keyIndex);
                  lastUpdate =
                      lastUpdate
                          .thenCompose(_ -> transaction.getForUpdateAsync(key))
                          .thenRun(() -> transaction.put(key, VALUE));
                }
                return lastUpdate;
              }));
    }

    cluster.waitUntil("all results", () -> results.stream().allMatch(CompletableFuture::isDone));

    assertThat(results).noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  @ExpectedToFail(
      value = "Each scan that raises the view repeats all earlier scans, one request each",
      withExceptions = AssertionError.class)
  void scansRecentWritesWithLinearlyManyRequests() {
    int scanCount = 50;
    List<Frame> scans = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (frame.isRequest(Request.Scan.class)) {
                scans.add(frame);
              }
            });
    Transaction transaction = database.beginTransaction();
    for (int index = 0; index < scanCount; index++) {
      Key partition = Key.of("partition" + index);
      Transaction writer = otherSession.beginTransaction();
      writer.put(partition, VALUE);
      cluster.waitForResult(writer.commitAsync());
      cluster.waitForResult(transaction.scanAsync(ScanQuery.of(partition)));
    }

    assertThat(scans.size()).isLessThan(5 * scanCount);
  }

  private CompletableFuture<Void> updateHotKey(Transaction transaction) {
    return transaction.getForUpdateAsync(hotKey).thenRun(() -> transaction.put(hotKey, VALUE));
  }

  /** Returns the aborts. The third attempt claims all keys, so it must be the last. */
  private List<AbortReason> assertCommits(Body body) {
    List<AbortReason> abortReasons = new ArrayList<>();
    CompletableFuture<Void> result =
        database.runTransactionAsync(
            transaction -> {
              transaction.setResultListener(
                  attemptResult -> {
                    if (attemptResult instanceof CommitResult.Aborted aborted) {
                      abortReasons.add(aborted.reason());
                    }
                  });
              return body.apply(transaction);
            });
    cluster.waitUntil("the end of the transaction", result::isDone);

    assertThat(abortReasons).hasSizeLessThan(3);
    assertThat(result).isCompleted();
    return abortReasons;
  }

  /** Repeats {@code request} with pauses of {@code pauseMillis}, and returns after 50 ms. */
  private void startLoad(int pauseMillis, Supplier<CompletableFuture<?>> request) {
    repeatRequest(pauseMillis, request);
    cluster.getScheduler().advanceTime(Duration.ofMillis(50));
  }

  private void repeatRequest(int pauseMillis, Supplier<CompletableFuture<?>> request) {
    var _ =
        request
            .get()
            .handle((_, _) -> pauseMillis)
            .thenCompose(this::createDelay)
            .thenRun(() -> repeatRequest(pauseMillis, request));
  }

  private CompletableFuture<Void> createDelay(int millis) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    cluster.getScheduler().schedule(millis * 1_000_000L, () -> result.complete(null));
    return result;
  }

  private FrameRule delayPrepares(Predicate<Frame> selector, Duration delay) {
    Predicate<Frame> isDelayed =
        frame ->
            frame.isRequest(Request.Prepare.class)
                && frame.source().equals(client.getMachine())
                && selector.test(frame);
    FrameRule rule = cluster.getNetwork().holdFrames(isDelayed);
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (isDelayed.test(frame)) {
                cluster
                    .getScheduler()
                    .schedule(delay.toNanos(), () -> rule.deliverFrames(frame::equals));
              }
            });
    return rule;
  }

  private interface Body extends Function<Transaction, CompletionStage<Void>> {}
}
