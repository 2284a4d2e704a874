package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.message.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Other threads make calls faster than the session's loop, this thread, starts them. */
class SaturatedSessionTest extends ScriptedSessionFixture {
  private int startedBodyCount;

  @Test
  void runsOtherWorkBeforeAllCallsHaveStarted() {
    List<CompletableFuture<Boolean>> results = submitTransactions(5000, 10_000);
    CompletableFuture<Integer> countAtTask =
        CompletableFuture.supplyAsync(() -> startedBodyCount, loop::execute);

    assertThat(getResult(countAtTask)).isEqualTo(128);
    assertThat(results).allSatisfy(result -> assertThat(result).isCompletedWithValue(true));
  }

  @Test
  void startsOrRefusesShortCallsWithinTheirTimeoutAndRefusesNothingOfTheBurstBeforeThem() {
    List<CompletableFuture<Boolean>> results = new ArrayList<>(submitTransactions(5000, 10_000));
    List<CompletableFuture<Boolean>> shortResults = submitTransactions(2000, 1000);
    runUntilBodyCount(128);
    loop.advanceClocks(Duration.ofMillis(750));
    runUntilBodyCount(256);

    // The earliest deadline comes first, so the first slice has started short calls.
    results.addAll(shortResults.subList(0, 128));
    shortResults
        .subList(128, shortResults.size())
        .forEach(result -> assertFailure(result, DatabaseOverloadedException.class));
    results.addAll(submitTransactions(1, 10_000));
    loop.advanceMillis(1);
    assertThat(results).allSatisfy(result -> assertThat(result).isCompletedWithValue(true));
    assertThat(startedBodyCount).isEqualTo(results.size());
  }

  @Test
  void countsTheWaitOfAQueuedCommitInItsTimeout() {
    CompletableFuture<CommitResult> commit =
        callOnOtherThread(beginWriteOnOtherThread()::commitAsync);
    loop.advanceClocks(Duration.ofSeconds(6));
    loop.advanceMillis(4100);

    assertThat(cluster.getCalls(Request.Prepare.class)).isNotEmpty();
    assertThat(commit).isCompletedWithValueMatching(CommitResult.Unknown.class::isInstance);
  }

  @Test
  void refusesEachKindOfNewCallWithoutItsLoop() {
    startShedding();
    int taskCount = loop.getTaskCount();

    assertFailure(submitTransactions(1, 10_000).get(0), DatabaseOverloadedException.class);
    assertFailure(
        callOnOtherThread(
            () -> database.beginSnapshotTransaction().getAllVersionedAsync(List.of(KEY_1))),
        DatabaseOverloadedException.class);
    Transaction transaction = beginWriteOnOtherThread();
    assertFailure(
        callOnOtherThread(() -> transaction.getAllVersionedAsync(List.of(KEY_2))),
        DatabaseOverloadedException.class);
    assertOverloaded(callOnOtherThread(beginWriteOnOtherThread()::commitAsync));
    assertThat(loop.getTaskCount()).isEqualTo(taskCount);

    loop.advanceMillis(2000);
    assertOverloaded(transaction.commitAsync());
    loop.advanceMillis(2);
    assertThat(cluster.getCalls(Request.Prepare.class)).isEmpty();
  }

  @Test
  void reportsRefusedIdempotentRequestAsUnsettled() {
    startShedding();

    CompletableFuture<Boolean> result =
        callOnOtherThread(
            () ->
                database.runTransactionAsync(
                    TransactionOptions.DEFAULT.withIdempotencyKey("scope", "name", VALUE),
                    new ResultCodec<>(value -> VALUE, bytes -> true),
                    this::runBody));

    assertFailure(result, UnsettledRequestException.class);
  }

  @Test
  void reportsRefusedCommitToItsListenerOnTheLoop() {
    startShedding();
    Transaction transaction = beginWriteOnOtherThread();
    List<Thread> listenerThreads = new ArrayList<>();
    transaction.setResultListener(result -> listenerThreads.add(Thread.currentThread()));

    CompletableFuture<CommitResult> commit = callOnOtherThread(transaction::commitAsync);
    loop.advanceMillis(2);

    assertOverloaded(commit);
    assertThat(listenerThreads).containsExactly(Thread.currentThread());
  }

  @Test
  void refusesNeitherARunningTransactionNorAnOutcomeQuery() {
    Transaction transaction = callOnOtherThread(database::beginTransaction);
    CompletableFuture<?> read = callOnOtherThread(() -> transaction.getAsync(KEY_1));
    answerRead(1, createRead(1, 10));
    getResult(read);
    transaction.put(KEY_1, VALUE);
    TransactionId id = transaction.getId();
    startShedding();

    CompletableFuture<CommitResult> commit = callOnOtherThread(transaction::commitAsync);
    CompletableFuture<CommitResult> outcome = callOnOtherThread(() -> database.getOutcomeAsync(id));
    answerState(Request.Prepare.class, 1, createVote(11));

    assertThat(getResult(commit)).isInstanceOf(CommitResult.Committed.class);
    assertThat(outcome).isNotDone();
  }

  @Test
  void keepsTheOrderOfTheCallsOfAQueuedTransaction() {
    submitTransactions(1000, 10_000);
    Transaction transaction = beginWriteOnOtherThread();
    var ownWrite = callOnOtherThread(() -> transaction.getAsync(KEY_1));
    CompletableFuture<CommitResult> commit = callOnOtherThread(transaction::commitAsync);

    answerState(Request.Prepare.class, 1, createVote(11));

    assertThat(getResult(ownWrite)).contains(VALUE);
    assertThat(getResult(commit)).isInstanceOf(CommitResult.Committed.class);
  }

  @Test
  void acceptsABurstOnceAllQueuedCallsHaveStarted() {
    startShedding();
    loop.advanceMillis(1);

    List<CompletableFuture<Boolean>> results = submitTransactions(5000, 10_000);
    loop.advanceMillis(1);

    assertThat(results).allSatisfy(result -> assertThat(result).isCompletedWithValue(true));
  }

  @Test
  void failsQueuedCallsBeforeItsLoopMayStop() {
    List<CompletableFuture<Boolean>> results = submitTransactions(1000, 10_000);

    database.close();
    CompletableFuture<Boolean> areAllDone =
        CompletableFuture.supplyAsync(
            () -> results.stream().allMatch(CompletableFuture::isDone), loop::execute);

    assertThat(getResult(areAllDone)).isTrue();
    results.forEach(result -> assertFailure(result, IllegalStateException.class));
  }

  @Test
  void refusesNoCallDuringAStallOfItsLoop() {
    List<CompletableFuture<Boolean>> results = new ArrayList<>();
    for (int step = 0; step < 16; step++) {
      loop.advanceClocks(Duration.ofMillis(250));
      results.addAll(submitTransactions(1100, 10_000));
    }
    loop.advanceMillis(1);

    assertThat(results.stream().filter(result -> !result.isCompletedExceptionally()).count())
        .isEqualTo(results.size())
        .isEqualTo(startedBodyCount);
  }

  /** Overloads the session for 2.4 s, and leaves its queue full. */
  private void startShedding() {
    List<Boolean> hasRefusalByStep = new ArrayList<>();
    for (int step = 0; step < 12; step++) {
      loop.advanceClocks(Duration.ofMillis(200));
      hasRefusalByStep.add(submitTransactions(1100, 10_000).get(1099).isCompletedExceptionally());
      runUntilBodyCount(startedBodyCount + 1);
    }
    assertThat(hasRefusalByStep).isSorted().endsWith(true);
    // The last slice has started some calls, and has dropped the overdue ones.
    submitTransactions(1100, 10_000);
  }

  private void runUntilBodyCount(int count) {
    while (startedBodyCount < count) {
      loop.runTask();
    }
  }

  private List<CompletableFuture<Boolean>> submitTransactions(int count, long timeoutMillis) {
    TransactionOptions options =
        TransactionOptions.DEFAULT.withTimeout(Duration.ofMillis(timeoutMillis));
    return callOnOtherThread(
        () ->
            Stream.generate(() -> database.runTransactionAsync(options, this::runBody))
                .limit(count)
                .toList());
  }

  private CompletableFuture<Boolean> runBody(Transaction transaction) {
    startedBodyCount++;
    return CompletableFuture.completedFuture(true);
  }

  private Transaction beginWriteOnOtherThread() {
    Transaction transaction = callOnOtherThread(database::beginTransaction);
    transaction.put(KEY_1, VALUE);
    return transaction;
  }

  private static <T> T callOnOtherThread(Supplier<T> call) {
    return CompletableFuture.supplyAsync(call, task -> new Thread(task).start()).join();
  }

  private static void assertFailure(CompletableFuture<?> result, Class<?> expectedType) {
    assertThat(result).isCompletedExceptionally();
    assertThat(catchThrowable(result::join).getCause()).isInstanceOf(expectedType);
  }

  private static void assertOverloaded(CompletableFuture<CommitResult> commit) {
    assertThat(commit)
        .isCompletedWithValueMatching(
            result ->
                result instanceof CommitResult.Aborted aborted
                    && aborted.reason() == AbortReason.OVERLOADED);
  }
}
