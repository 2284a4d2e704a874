package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.flow.Priorities;
import io.intervalkv.protocol.flow.ThresholdSource;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.transport.testing.ScriptedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A session to which the leader of shard 1 has reported a threshold that no priority reaches. */
class AdmissionTest extends ScriptedSessionFixture {
  private static final TransactionOptions SHORT_TIMEOUT =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofMillis(30));

  private final List<Throwable> errors = new ArrayList<>();
  private int completedCount;

  @BeforeEach
  void reportOverload() {
    moveShard2ToNode2();
    cluster.admissionThreshold = 2 * Priorities.MAX_THRESHOLD;
    CompletableFuture<?> read = database.beginTransaction().getAsync(KEY_1);
    answerRead(1, createRead(1, 1));
    getResult(read);
    cluster.admissionThreshold = 0;
    cluster.calls.clear();
  }

  @Test
  void refusesReadAndBlindWriteWithoutSendingThem() {
    CompletableFuture<?> read =
        database.runTransactionForResultAsync(
            SHORT_TIMEOUT, transaction -> transaction.getAsync(KEY_1));
    CompletableFuture<?> write =
        database.runTransactionForResultAsync(
            SHORT_TIMEOUT,
            transaction -> {
              transaction.put(KEY_1, VALUE);
              return CompletableFuture.completedFuture(true);
            });
    Transaction explicit = database.beginTransaction(SHORT_TIMEOUT);
    explicit.put(KEY_1, VALUE);
    CompletableFuture<CommitResult> commit = explicit.commitAsync();
    loop.advanceMillis(60);

    assertThatThrownBy(() -> getResult(read)).hasCauseInstanceOf(DatabaseOverloadedException.class);
    assertThatThrownBy(() -> getResult(write))
        .hasCauseInstanceOf(DatabaseOverloadedException.class);
    assertThat(((CommitResult.Aborted) getResult(commit)).reason())
        .isEqualTo(AbortReason.OVERLOADED);
    assertThat(cluster.getCalls(Request.Prepare.class)).isEmpty();
  }

  @Test
  void completesNoDeferredReadThatTheCallbackOfALocalReadStarts() {
    Transaction transaction = database.beginTransaction(SHORT_TIMEOUT);
    transaction.put(KEY_2, VALUE);
    transaction.add(KEY_1, 1, 0, 10);
    // From another thread, the first read completes only after it has its callback.
    List<CompletableFuture<?>> ownReads = new ArrayList<>();
    CompletableFuture.runAsync(() -> ownReads.add(transaction.getAsync(KEY_2))).join();
    var read = ownReads.get(0).thenCompose(value -> transaction.getCounterAsync(KEY_1));

    loop.advanceMillis(60);

    assertThatThrownBy(() -> getResult(read)).hasCauseInstanceOf(DatabaseOverloadedException.class);
  }

  @Test
  void startsTransactionOnOtherEndpointAtOnce() {
    CompletableFuture<?> read = database.beginTransaction().getAsync(KEY_2);

    answerRead(2, createRead(1, 1));

    loop.advanceMillis(2);
    assertThat(read).isCompleted();
  }

  @Test
  void releasesIntentsAndRepeatsFirstReadAfterRefusalByNode() {
    CompletableFuture<?> read = database.beginTransaction().getAllForUpdateAsync(List.of(KEY_2));
    takeCall(Request.Read.class, 2).sendReply(new Reply.Failure(ErrorCode.NOT_ADMITTED, ""));
    loop.advanceMillis(3);
    assertThat(cluster.getCalls(Request.UpdateIntents.class)).hasSize(1);
    assertThat(cluster.getCalls(Request.Read.class)).isEmpty();

    loop.advanceMillis(14);
    answerRead(2, createRead(1, 1));
    loop.advanceMillis(2);
    assertThat(read).isCompleted();
  }

  @Test
  void failsWaitingReadsAtRollbackAndAtClose() {
    Transaction transaction = database.beginTransaction();
    CompletableFuture<?> cancelledRead = transaction.getAsync(KEY_1);
    CompletableFuture<?> closedRead = database.beginTransaction().getAsync(KEY_1);

    transaction.rollback();
    assertThatThrownBy(() -> getResult(cancelledRead))
        .hasCauseInstanceOf(IllegalStateException.class);
    assertThat(closedRead).isNotDone();
    database.close();
    assertThatThrownBy(() -> getResult(closedRead)).hasCauseInstanceOf(IllegalStateException.class);
  }

  @Test
  void abortsWaitingCommitAtCloseWithoutATimer() {
    Transaction transaction = database.beginTransaction();
    transaction.put(KEY_1, VALUE);
    CompletableFuture<CommitResult> commit = transaction.commitAsync();
    loop.advanceMillis(0);

    database.close();
    // The session's own event loop terminates now, and discards its timers.
    loop.advanceMillis(0);

    assertThat(commit).isCompletedWithValueMatching(CommitResult.Aborted.class::isInstance);
  }

  @Test
  void backsOffAfterARefusedReservation() {
    cluster.script = call -> call.sendReply(new Reply.Failure(ErrorCode.NOT_ADMITTED, ""));
    Transaction transaction = database.beginTransaction();
    transaction.put(KEY_2, new byte[300 << 10]);
    CompletableFuture<CommitResult> commit = transaction.commitAsync();

    loop.advanceMillis(1000);

    assertThat(commit).isNotDone();
    assertThat(cluster.getCalls(Request.Reserve.class)).hasSizeBetween(5, 15);
  }

  @Test
  void reservesLargeCommitLongAfterADeferredRead() {
    Transaction transaction =
        database.beginTransaction(TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(1)));
    CompletableFuture<?> read = transaction.getAsync(KEY_2);
    takeCall(Request.Read.class, 2).sendReply(new Reply.Failure(ErrorCode.NOT_ADMITTED, ""));
    loop.advanceMillis(17);
    answerRead(2, createRead(1, 1));
    getResult(read);
    loop.advanceMillis(4000);

    transaction.put(KEY_2, new byte[300 << 10]);
    CompletableFuture<CommitResult> commit = transaction.commitAsync();
    loop.advanceMillis(10);
    assertThat(commit).isNotDone();
    takeCall(Request.Reserve.class, 2).sendReply(new Reply.ReadReply(List.of()));
    answerState(Request.Prepare.class, 2, createVote(2));

    assertThat(getResult(commit)).isInstanceOf(CommitResult.Committed.class);
  }

  @ParameterizedTest
  @CsvSource({"1000, true", "8192, true", "100, false"})
  void refusesNothingOfClosedLoop(int concurrency, boolean isRolledBack) {
    limitReadRate();
    for (int index = 0; index < concurrency; index++) {
      readRepeatedly(isRolledBack);
    }
    loop.advanceMillis(3000);

    assertThat(errors).isEmpty();
    assertThat(completedCount).isGreaterThan(500);
  }

  @Test
  void sendsNoSnapshotReadToOverloadedLeader() {
    CompletableFuture<?> read =
        database
            .beginSnapshotTransaction(TransactionOptions.DEFAULT, SnapshotFreshness.FIRST_READ)
            .getAsync(KEY_1);
    loop.advanceMillis(5);

    assertThat(read).isNotDone();
    assertThat(cluster.getCalls(Request.Read.class)).isEmpty();
  }

  @Test
  void refusesSnapshotScanWithoutSendingIt() {
    CompletableFuture<?> scan =
        database
            .beginSnapshotTransaction(SHORT_TIMEOUT, SnapshotFreshness.FIRST_READ)
            .scanAsync(ScanQuery.of(KEY_1));
    loop.advanceMillis(30);

    assertThatThrownBy(() -> getResult(scan)).hasCauseInstanceOf(DatabaseOverloadedException.class);
    assertThat(cluster.getCalls(Request.Scan.class)).isEmpty();
  }

  @Test
  void repeatsSnapshotReadAfterRefusalByNode() {
    CompletableFuture<?> read =
        database
            .beginSnapshotTransaction(TransactionOptions.DEFAULT, SnapshotFreshness.FIRST_READ)
            .getAsync(KEY_2);
    ScriptedCluster.Call call = takeCall(Request.Read.class, 2);
    assertThat(call.frame().priority()).isNotEqualTo(RequestFrame.ADMITTED);
    call.sendReply(new Reply.Failure(ErrorCode.NOT_ADMITTED, ""));
    loop.advanceMillis(17);

    answerRead(2, createRead(1, 1));
    loop.advanceMillis(2);
    assertThat(read).isCompleted();
  }

  @Test
  void delaysEnumerationPageUntilTheThresholdHasDecayed() {
    PinnedSnapshot snapshot =
        database.openSnapshot(new SnapshotToken(cluster.map.getClusterId(), 1, 1));
    CompletableFuture<?> page =
        snapshot.readPageAsync(snapshot.createCursors(Key.DEFAULT_NAMESPACE).get(0), 1);
    loop.advanceMillis(1000);
    assertThat(cluster.getCalls(Request.Enumerate.class)).isEmpty();

    loop.advanceMillis(6000);
    assertThat(cluster.getCalls(Request.Enumerate.class)).isNotEmpty();
    assertThat(page).isNotDone();
  }

  @Test
  void doublesBurstOfBlindWritesWithEachRoundOfResults() {
    createKeysOfShard2(200).forEach(key -> startWrite(List.of(key)));
    loop.advanceMillis(2);

    for (int expectedCount : new int[] {16, 32, 64}) {
      List<ScriptedCluster.Call> prepares = List.copyOf(cluster.getCalls(Request.Prepare.class));
      assertThat(prepares).hasSizeBetween(expectedCount - 2, expectedCount + 2);
      cluster.calls.clear();
      prepares.forEach(call -> call.sendReply(new Reply.StateReply(createVote(2))));
      loop.advanceMillis(2);
    }
    assertThat(errors).isEmpty();
  }

  @Test
  void reservesCommitOfManySmallKeys() {
    startWrite(createKeysOfShard2(1000));

    Request.Reserve reserve = (Request.Reserve) takeCall(Request.Reserve.class, 2).getRequest();
    assertThat(reserve.sizeBytes()).isGreaterThan(256 << 10);
    assertThat(cluster.getCalls(Request.Prepare.class)).isEmpty();
  }

  @Test
  void reservesCommitWithLongScanBounds() {
    Transaction transaction = database.beginTransaction();
    for (int index = 0; index < 40; index++) {
      byte[] prefix = new byte[3900];
      Arrays.fill(prefix, (byte) (index + 1));
      CompletableFuture<?> page = transaction.scanAsync(ScanQuery.of(KEY_2).withPrefix(prefix));
      takeCall(Request.Scan.class, 2).sendReply(new Reply.ScanReply(List.of(), null, 1, 9));
      getResult(page);
    }
    transaction.put(KEY_2, VALUE);
    CompletableFuture<CommitResult> commit = transaction.commitAsync();

    Request.Reserve reserve = (Request.Reserve) takeCall(Request.Reserve.class, 2).getRequest();
    assertThat(reserve.sizeBytes()).isGreaterThan(40 * 2 * 3900);
    assertThat(commit).isNotDone();
  }

  @Test
  void refusesNothingWhileTheWritersOfABulkLoadStartGradually() {
    cluster.script = call -> call.sendReply(new Reply.Failure(ErrorCode.NOT_ADMITTED, ""));
    for (int index = 0; index < 30; index++) {
      startLargeWrite();
      loop.advanceMillis(100);
    }

    assertThat(errors).isEmpty();
  }

  @Test
  void refusesNoWriterOfABulkLoadBeforeItsTimeout() {
    cluster.script = call -> call.sendReply(new Reply.Failure(ErrorCode.NOT_ADMITTED, ""));
    startLargeWrite();

    loop.advanceMillis(9000);

    assertThat(errors).isEmpty();
  }

  @Test
  void endsALargeCommitByItsTimeoutAlthoughEachRefusalArrivesAtOnce() {
    cluster.script = call -> call.sendReply(new Reply.Failure(ErrorCode.NOT_ADMITTED, ""));
    startLargeWrite();

    loop.advanceMillis(10_000);

    assertThat(errors).singleElement().isInstanceOf(DatabaseOverloadedException.class);
  }

  @Test
  void refusesRetryOfLargeCommitThatWaitedForMostOfItsTimeout() {
    cluster.script = call -> call.sendReply(new Reply.Failure(ErrorCode.NOT_ADMITTED, ""));
    startLargeWrite();
    loop.advanceMillis(7000);
    cluster.script =
        call -> {
          if (call.getRequest() instanceof Request.Reserve) {
            call.sendReply(new Reply.ReadReply(List.of()));
          }
        };
    loop.advanceMillis(1000);

    answerState(
        Request.Prepare.class, 2, new ParticipantState.Aborted(AbortReason.UNSPECIFIED, null));
    loop.advanceMillis(2100);

    assertThat(errors).singleElement().isInstanceOf(DatabaseOverloadedException.class);
  }

  /** Until then, a retry would add to the overload that has probably aborted its predecessor. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void exemptsRetryFromAdmissionAfterTwoConflicts(int conflictCount, boolean isSendExpected) {
    startWrite(List.of(KEY_2));
    for (int index = 1; index <= conflictCount; index++) {
      ScriptedCluster.Call prepare = takeCall(Request.Prepare.class, 2);
      cluster.admissionThreshold = index == conflictCount ? 2 * Priorities.MAX_THRESHOLD : 0;
      prepare.sendReply(
          new Reply.StateReply(new ParticipantState.Aborted(AbortReason.WRITE_CONFLICT, KEY_2)));
    }
    loop.advanceMillis(100);

    assertThat(!cluster.getCalls(Request.Prepare.class).isEmpty()).isEqualTo(isSendExpected);
    assertThat(errors).isEmpty();
  }

  private List<Key> createKeysOfShard2(int keyCount) {
    return IntStream.range(0, keyCount)
        .mapToObj(index -> KEY_2.withSort(new byte[] {(byte) (index >> 8), (byte) index}))
        .toList();
  }

  private void startLargeWrite() {
    startWrite(List.of(KEY_2), new byte[300 << 10]);
  }

  private void startWrite(List<Key> keys) {
    startWrite(keys, VALUE);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback records each error.
  private void startWrite(List<Key> keys, byte[] value) {
    database
        .runTransactionAsync(
            transaction -> {
              keys.forEach(key -> transaction.put(key, value));
              return CompletableFuture.completedFuture(true);
            })
        .whenComplete(
            (result, error) -> {
              if (error != null) {
                errors.add(error instanceof CompletionException ? error.getCause() : error);
              }
            });
  }

  /** A starved transaction would be refused before its timeout of 10 s. */
  @Test
  void starvesNoTransactionOfClosedLoop() {
    for (int index = 0; index < 1000; index++) {
      readRepeatedly(/* isRolledBack= */ true);
    }

    for (int step = 0; step < 1200; step++) {
      loop.advanceMillis(10);
      List<ScriptedCluster.Call> reads = new ArrayList<>(cluster.getCalls(Request.Read.class));
      cluster.calls.clear();
      reads.sort(Comparator.comparingInt(call -> -call.frame().priority()));
      for (int index = 0; index < reads.size(); index++) {
        reads
            .get(index)
            .sendReply(
                index < 4
                    ? new Reply.ReadReply(List.of(createRead(1, 1)))
                    : new Reply.Failure(ErrorCode.NOT_ADMITTED, ""));
      }
    }

    assertThat(errors).isEmpty();
    assertThat(completedCount).isGreaterThan(4000);
  }

  @Test
  void refusesGrowingBacklogAfterOneSecond() {
    limitReadRate();
    offerReads(1200, 1000);
    assertThat(errors).isEmpty();

    offerReads(1200, 1000);
    assertThat(errors.size()).isGreaterThan(500);
  }

  @Test
  void shedsNothingWhileTheLeaderReportsAStall() {
    cluster.admissionThreshold = ThresholdSource.STALL.markThreshold(12 * Priorities.SCALE);
    cluster.script = call -> call.sendReply(new Reply.Failure(ErrorCode.NOT_ADMITTED, ""));
    offerReads(1200, 3000);

    cluster.admissionThreshold = 0;
    cluster.script = call -> call.sendReply(new Reply.ReadReply(List.of(createRead(1, 1))));
    loop.advanceMillis(2000);

    assertThat(errors).isEmpty();
    assertThat(completedCount).isEqualTo(3600);
  }

  @Test
  void boundsFastGrowingBacklogWithinHalfASecond() {
    limitReadRate();
    offerReads(20_000, 500);

    assertThat(10_000 - completedCount - errors.size()).isLessThanOrEqualTo(2048 + 400);
  }

  @Test
  void refusesNothingOfFixedConcurrencyWithoutAnOutage() {
    assertNoRefusalOfFixedConcurrency(/* outageMillis= */ 0);
  }

  @Test
  void refusesNothingOfFixedConcurrencyAfterAnOutage() {
    assertNoRefusalOfFixedConcurrency(/* outageMillis= */ 2500);
  }

  @Test
  void refusesNothingOfFixedConcurrencyWhoseReadsWaitedForAPausedNode() {
    for (int index = 0; index < 1000; index++) {
      runTransactionsRepeatedly(/* outageEndNanos= */ 0);
    }
    loop.advanceMillis(600);
    Set<Long> requestIds = new HashSet<>();
    var waitingCalls =
        cluster.calls.stream().filter(call -> requestIds.add(call.frame().requestId())).toList();
    // The node answers the waiting reads gradually, and refuses the new ones meanwhile.
    cluster.script =
        call -> {
          if (!requestIds.contains(call.frame().requestId())) {
            call.sendReply(new Reply.Failure(ErrorCode.NOT_ADMITTED, ""));
          }
        };
    for (var call : waitingCalls) {
      call.sendReply(new Reply.ReadReply(List.of(createRead(1, 1))));
      loop.advanceMillis(2);
    }

    assertThat(completedCount).isEqualTo(1000);
    assertThat(errors.stream().findFirst()).isEmpty();
  }

  private void assertNoRefusalOfFixedConcurrency(long outageMillis) {
    cluster.script =
        call ->
            call.sendReply(
                new Reply.StateReply(
                    new ParticipantState.Aborted(AbortReason.SHARD_UNAVAILABLE, null)));
    for (int index = 0; index < 1000; index++) {
      runTransactionsRepeatedly(loop.getNanosAfterMillis(outageMillis));
    }
    loop.advanceMillis(outageMillis);
    limitReadRate();
    loop.advanceMillis(3000);

    assertThat(completedCount).isGreaterThan(500);
    assertThat(errors.stream().findFirst()).isEmpty();
  }

  /** Attempts write during the outage, and read after it. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback records each result.
  private void runTransactionsRepeatedly(long outageEndNanos) {
    database
        .runTransactionAsync(
            TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(30)),
            transaction -> {
              if (loop.getMonotonicNanos() >= outageEndNanos) {
                return transaction.getAsync(KEY_2).thenApply(value -> true);
              }
              transaction.put(KEY_2, VALUE);
              return CompletableFuture.completedFuture(true);
            })
        .whenComplete(
            (value, error) -> {
              if (error == null) {
                completedCount++;
                runTransactionsRepeatedly(outageEndNanos);
              } else {
                errors.add(error);
              }
            });
  }

  private void offerReads(int readsPerSecond, int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis += 10) {
      for (int index = 0; index < readsPerSecond / 100; index++) {
        startRead(Transaction::rollback);
      }
      loop.advanceMillis(10);
    }
  }

  /** Lets the leaders serve 400 reads per second, and refuse the others. */
  private void limitReadRate() {
    long startNanos = loop.getMonotonicNanos();
    AtomicInteger servedCount = new AtomicInteger();
    cluster.script =
        call -> {
          cluster.calls.clear();
          if (servedCount.get() < (loop.getMonotonicNanos() - startNanos) / 2_500_000) {
            servedCount.incrementAndGet();
            call.sendReply(new Reply.ReadReply(List.of(createRead(1, 1))));
          } else {
            call.sendReply(new Reply.Failure(ErrorCode.NOT_ADMITTED, ""));
          }
        };
  }

  private void readRepeatedly(boolean isRolledBack) {
    startRead(
        transaction -> {
          if (isRolledBack) {
            transaction.rollback();
          }
          readRepeatedly(isRolledBack);
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback records each result.
  private void startRead(Consumer<Transaction> successHandler) {
    Transaction transaction = database.beginTransaction();
    transaction
        .getAsync(KEY_2)
        .whenComplete(
            (value, error) -> {
              if (error == null) {
                completedCount++;
                successHandler.accept(transaction);
              } else {
                errors.add(error);
              }
            });
  }

  private void moveShard2ToNode2() {
    Transaction transaction = database.beginTransaction();
    CompletableFuture<?> read = transaction.getAsync(KEY_2);
    takeCall(Request.Read.class, 2)
        .sendReply(new Reply.Failure(ErrorCode.NOT_LEADER, ScriptedCluster.getEndpoint(2), ""));
    answerRead(2, createRead(1, 1));
    getResult(read);
    transaction.rollback();
  }
}
