package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.message.Request.Prepare;
import io.intervalkv.protocol.message.Request.UpdateIntents;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A timeout of a stage reads as a rollback only if none of its transactions can commit. */
class ComposedStageTest extends ScriptedSessionFixture {
  private final CompletableFuture<Boolean> serviceReply = new CompletableFuture<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollsBackATransactionThatFollowsALookup(boolean isSnapshot) {
    var stage = startLookup(isSnapshot).thenCompose(value -> startBooking());
    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);

    assertThat(awaitTimeout(stage)).isExactlyInstanceOf(TimeoutException.class);

    assertNoPrepareFollows();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancelsATransactionThatStartsAfterTheTimeout(boolean isSnapshot) {
    serviceReply.complete(true);
    var stage =
        startLookup(isSnapshot)
            .handle((value, error) -> true)
            .thenCompose(value -> startBooking())
            .thenApply(value -> value);

    assertThat(awaitTimeout(stage)).isExactlyInstanceOf(TimeoutException.class);

    answerRead(1, createRead(1, 9));
    assertNoPrepareFollows();
  }

  @Test
  void rollsBackTheTransactionsBehindAllOf() {
    var stage = startLookup(true).thenCompose(value -> CompletableFuture.allOf(startBooking()));
    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);

    assertPlaceholderAfterTimeout(stage);

    assertNoPrepareFollows();
  }

  @Test
  void rollsBackTheOtherTransactionOfACombinedStage() {
    var stage = startLookup(true).thenCombine(startBooking(), (value, result) -> result);

    assertThat(stage.complete(false)).isTrue();

    assertNoPrepareFollows();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesTheComposedTransactionOnceItsCommitHasBegun(boolean isSnapshot) {
    serviceReply.complete(true);
    var stage = startLookup(isSnapshot).thenCompose(value -> startBooking());
    answerRead(1, createRead(1, 9));
    Prepare prepare = (Prepare) takeCall(Prepare.class, 2).getRequest();

    assertThat(stage.complete(false)).isFalse();
    assertThat(awaitTimeout(stage))
        .isInstanceOfSatisfying(
            OutcomeUnknownException.class,
            unknown -> assertThat(unknown.getTransactionId().attemptId()).isEqualTo(prepare.id()));
  }

  @Test
  void reportsNoRollbackWhileTheStageWaitsForCodeOutsideTheClient() {
    var stage =
        startLookup(false).thenCompose(value -> serviceReply.thenCompose(reply -> startBooking()));
    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);

    assertThat(awaitTimeout(stage)).isInstanceOf(OutcomeUnknownException.class);
  }

  /** The caller would take the commit of the first transaction for that of the booking. */
  @Test
  void namesNoEarlierCommitAfterTheRollbackOfTheLastTransaction() {
    var stage = startHold().thenCompose(value -> startBooking());
    answerState(Prepare.class, 1, createVote(5));
    loop.advanceMillis(2);

    assertPlaceholderAfterTimeout(stage);
    assertNoPrepareFollows();
  }

  @Test
  void rollsBackATransactionThatTheFunctionStartedButDidNotReturn() {
    var stage =
        startLookup(true)
            .thenCompose(
                value -> {
                  var booking = startBooking();
                  return startBooking().thenCompose(result -> booking);
                });
    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);

    assertThat(awaitTimeout(stage)).isExactlyInstanceOf(TimeoutException.class);

    assertNoPrepareFollows();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesNoCommitBesideATransactionThatTheTimeoutRollsBack(boolean isCommitFinished) {
    var stage = startBooking().thenCombine(startHold(), (first, second) -> first);
    if (isCommitFinished) {
      answerState(Prepare.class, 1, createVote(5));
    }
    loop.advanceMillis(2);

    assertPlaceholderAfterTimeout(stage);
  }

  @Test
  void namesNoEarlierCommitWhileTheStageWaitsForOtherCode() {
    var stage = startHold().thenCompose(value -> serviceReply).thenCompose(value -> startBooking());
    answerState(Prepare.class, 1, createVote(5));
    loop.advanceMillis(2);

    assertPlaceholderAfterTimeout(stage);
    assertNoPrepareFollows();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollsBackTheTransactionOfABranchThatWaitsForARead(boolean isBehindAllOf) {
    serviceReply.complete(true);
    var stage =
        startLookup(true)
            .thenCompose(
                value -> {
                  var branch = startLookup(true).thenCompose(row -> startBooking());
                  return isBehindAllOf
                      ? CompletableFuture.allOf(branch)
                      : branch.exceptionally(error -> false).thenAccept(result -> {});
                });
    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);

    assertThat(awaitTimeout(stage))
        .isExactlyInstanceOf(
            isBehindAllOf ? OutcomeUnknownException.class : TimeoutException.class);

    answerRead(1, createRead(1, 9));
    assertNoPrepareFollows();
  }

  @Test
  void rollsBackABranchThatTheReturnedStageDoesNotKnowYet() {
    serviceReply.complete(true);
    var stage =
        startLookup(true)
            .thenCompose(
                value -> {
                  var branch = startLookup(true).thenCompose(row -> startBooking());
                  return startSnapshot().getAsync(KEY_2).thenCompose(row -> branch);
                });
    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);

    assertThat(awaitTimeout(stage)).isExactlyInstanceOf(TimeoutException.class);

    answerRead(1, createRead(1, 9));
    assertNoPrepareFollows();
  }

  @Test
  void rollsBackATransactionThatTheFunctionHasBegun() {
    var stage =
        startLookup(true)
            .thenCompose(
                value -> {
                  Transaction transaction = database.beginTransaction();
                  transaction.put(KEY_2, VALUE);
                  return serviceReply.thenCompose(reply -> transaction.commitAsync());
                });
    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);

    assertPlaceholderAfterTimeout(stage);

    assertNoPrepareFollows();
  }

  static Stream<BiFunction<CompletableFuture<?>, Runnable, CompletableFuture<?>>> listOperators() {
    CompletableFuture<Object> done = CompletableFuture.completedFuture(true);
    return Stream.of(
        (read, action) -> read.thenRun(action),
        (read, action) -> read.thenAcceptAsync(value -> action.run(), Runnable::run),
        (read, action) -> read.thenApply(value -> runAction(action)),
        (read, action) -> read.handle((value, error) -> runAction(action)),
        (read, action) ->
            read.thenApply(value -> Optional.<Integer>empty().orElseThrow())
                .exceptionally(error -> runAction(action)),
        (read, action) -> read.thenCombine(done, (first, second) -> runAction(action)),
        (read, action) -> read.thenAcceptBoth(done, (first, second) -> action.run()),
        (read, action) -> read.runAfterBoth(done, action),
        (read, action) -> read.runAfterEither(read.newIncompleteFuture(), action));
  }

  private static int runAction(Runnable action) {
    action.run();
    return 0;
  }

  @ParameterizedTest
  @MethodSource("listOperators")
  void rollsBackATransactionThatAnyFunctionStartsAfterTheTimeout(
      BiFunction<CompletableFuture<?>, Runnable, CompletableFuture<?>> operator) {
    serviceReply.complete(true);
    List<CompletableFuture<Boolean>> bookings = new ArrayList<>();
    var stage =
        operator
            .apply(startLookup(true), () -> bookings.add(startBooking()))
            .thenCompose(value -> bookings.get(0));

    assertThat(awaitTimeout(stage)).isExactlyInstanceOf(TimeoutException.class);

    answerRead(1, createRead(1, 9));
    assertNoPrepareFollows();
    assertThat(bookings).singleElement().matches(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void rollsBackATransactionThatAFunctionBesideAForeignFutureStartsAfterTheTimeout() {
    serviceReply.complete(true);
    List<CompletableFuture<Boolean>> bookings = new ArrayList<>();
    var stage =
        startLookup(true)
            .runAfterEither(new CompletableFuture<>(), () -> bookings.add(startBooking()))
            .thenCompose(value -> bookings.get(0));

    assertPlaceholderAfterTimeout(stage);

    answerRead(1, createRead(1, 9));
    assertNoPrepareFollows();
    assertThat(bookings).singleElement().matches(CompletableFuture::isCompletedExceptionally);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesTheTransactionOfTheWaiterForAPermit(boolean isReleasedAfterTimeout) {
    CompletableFuture<Boolean> permit = new CompletableFuture<>();
    var booking = permit.thenCompose(value -> startBooking());
    var stage =
        startLookup(true)
            .handle((value, error) -> permit.complete(true))
            .thenCompose(value -> new CompletableFuture<>());
    if (!isReleasedAfterTimeout) {
      answerRead(1, createRead(1, 9));
      loop.advanceMillis(2);
    }

    assertThat(awaitTimeout(stage))
        .isExactlyInstanceOf(
            isReleasedAfterTimeout ? TimeoutException.class : OutcomeUnknownException.class);

    if (isReleasedAfterTimeout) {
      answerRead(1, createRead(1, 9));
    }
    serviceReply.complete(true);
    loop.advanceMillis(2);
    assertThat(cluster.getCalls(Prepare.class)).hasSize(1);
    assertThat(booking).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesTheNextRequestThatAHandlerStartsAfterTheTimeout(boolean isHandle) {
    List<CompletableFuture<Boolean>> nextRequests = new ArrayList<>();
    var stage =
        isHandle
            ? startBooking().handle((value, error) -> nextRequests.add(startHold()))
            : startBooking().exceptionally(error -> nextRequests.add(startHold()));

    assertThat(awaitTimeout(stage.thenApply(value -> value).whenComplete((value, error) -> {})))
        .isExactlyInstanceOf(TimeoutException.class);

    answerState(Prepare.class, 1, createVote(5));
    assertThat(getResult(nextRequests.get(0))).isTrue();
    assertNoPrepareFollows();
  }

  @Test
  @ExpectedToFail(
      value = "before thenCompose, that request looks like a retry that the stage waits for",
      withExceptions = AssertionError.class)
  void leavesTheNextRequestThatAHandlerStartsBeforeAComposition() {
    List<CompletableFuture<Boolean>> nextRequests = new ArrayList<>();
    var stage =
        startBooking()
            .handle((value, error) -> nextRequests.add(startHold()))
            .thenCompose(CompletableFuture::completedFuture);

    assertThat(awaitTimeout(stage)).isExactlyInstanceOf(TimeoutException.class);

    loop.advanceMillis(2);
    assertThat(nextRequests.get(0)).isNotCompletedExceptionally();
  }

  @Test
  void reportsNoRollbackIfATransactionAfterAllOfCommits() {
    var stage = startLookup(true).thenCompose(value -> startBookingAfterAllOf());
    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);

    assertNoCommitAfterRollback(stage, /* readCount= */ 1);
  }

  @Test
  @ExpectedToFail(
      value = "at the timeout, nothing shows that the function will return a foreign future",
      withExceptions = AssertionError.class)
  void reportsNoRollbackIfAFunctionReturnsAForeignFutureAfterTheTimeout() {
    var stage = startLookup(true).thenCompose(value -> startBookingAfterAllOf()).copy();

    assertNoCommitAfterRollback(stage, /* readCount= */ 2);
  }

  @Test
  @ExpectedToFail(
      value = "the stages of an open transaction report the rollback of that transaction",
      withExceptions = AssertionError.class)
  void reportsNoRollbackIfAStageOfAnOpenTransactionStartsAnotherAfterAllOf() {
    var stage =
        database.beginTransaction().getAsync(KEY_1).thenCompose(value -> startBookingAfterAllOf());
    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);

    assertNoCommitAfterRollback(stage, /* readCount= */ 1);
  }

  static Stream<BinaryOperator<CompletableFuture<?>>> listForeignWaits() {
    return Stream.of(
        (read, foreign) -> read.thenCompose(value -> foreign),
        (read, foreign) -> read.thenCompose(value -> foreign.minimalCompletionStage()).copy(),
        (read, foreign) -> read.thenCompose(value -> CompletableFuture.anyOf(foreign)),
        (read, foreign) -> read.runAfterBoth(foreign, () -> {}).exceptionally(error -> null),
        (read, foreign) ->
            read.thenCompose(
                value -> {
                  var branch = read.thenCompose(row -> foreign);
                  return read.newIncompleteFuture().thenCompose(row -> branch);
                }));
  }

  @ParameterizedTest
  @MethodSource("listForeignWaits")
  void reportsNoRollbackDuringAWaitForAForeignFuture(
      BinaryOperator<CompletableFuture<?>> operator) {
    var stage = operator.apply(startLookup(true), serviceReply.thenCompose(reply -> startHold()));
    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);

    assertThat(stage.completeExceptionally(new TimeoutException())).isFalse();
    assertPlaceholderAfterTimeout(stage);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsNoRollbackAfterAForeignFutureHasCommitted(boolean isSnapshot) {
    var stage =
        startLookup(isSnapshot)
            .thenCompose(value -> serviceReply.thenCompose(reply -> startHold()))
            .thenCompose(value -> startLookup(true));
    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);
    serviceReply.complete(true);
    answerState(Prepare.class, 1, createVote(15));
    loop.advanceMillis(2);

    assertPlaceholderAfterTimeout(stage);
  }

  @Test
  void commitsTheFallbackOfABodyThatWaitedForAForeignFuture() {
    List<CompletableFuture<Boolean>> stages = new ArrayList<>();
    var result =
        database.runTransactionAsync(
            transaction -> {
              stages.add(
                  transaction.getAsync(KEY_1).thenCompose(row -> new CompletableFuture<Boolean>()));
              transaction.put(OTHER_KEY_1, VALUE);
              return stages.get(0);
            });
    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);

    assertThat(stages.get(0).complete(false)).isTrue();
    loop.advanceMillis(2);
    answerState(Prepare.class, 1, createVote(15));
    assertThat(getResult(result)).isFalse();
  }

  @Test
  void reportsARollbackAfterAForeignFutureThatWasAlreadyComplete() {
    var stage =
        startLookup(true)
            .thenCompose(CompletableFuture::completedFuture)
            .thenCompose(CompletableFuture::completedStage)
            .thenCompose(value -> startBooking());
    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);

    assertThat(awaitTimeout(stage)).isExactlyInstanceOf(TimeoutException.class);

    assertNoPrepareFollows();
  }

  @Test
  void rollsBackAnOpenTransactionWhoseStageWaitsForAForeignFuture() {
    Transaction transaction = database.beginTransaction();
    transaction.put(KEY_2, VALUE);
    var stage =
        transaction
            .getAsync(KEY_1)
            .thenCompose(value -> serviceReply.thenCompose(reply -> transaction.commitAsync()));
    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);

    assertThat(awaitTimeout(stage)).isExactlyInstanceOf(TimeoutException.class);

    assertNoPrepareFollows();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void coversAnEarlierTransactionOnceAFunctionHasReturnedIt(boolean isReturned) {
    var booking = startBooking();
    var stage = startLookup(true).thenCompose(value -> booking);
    if (isReturned) {
      answerRead(1, createRead(1, 9));
    }
    loop.advanceMillis(2);

    assertThat(awaitTimeout(stage)).isExactlyInstanceOf(TimeoutException.class);

    serviceReply.complete(true);
    loop.advanceMillis(2);
    assertThat(cluster.getCalls(Prepare.class)).hasSize(isReturned ? 0 : 1);
  }

  @Test
  void leavesTheTransactionOfAnotherRequestThatWaitsForAllOfASharedStage() {
    var shared = startLookup(true).thenCompose(value -> startLookup(true));
    var otherRequest = CompletableFuture.allOf(shared).thenCompose(ignored -> startHold());
    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);

    assertThat(awaitTimeout(shared.copy())).isExactlyInstanceOf(TimeoutException.class);

    answerRead(1, createRead(1, 9));
    answerState(Prepare.class, 1, createVote(15));
    assertThat(getResult(otherRequest)).isTrue();
  }

  @Test
  void leavesASharedTransactionRunningAfterTheTimeoutOfAllOf() {
    var shared = startLookup(true).thenCompose(value -> startLookup(false));

    assertThat(awaitTimeout(CompletableFuture.allOf(shared))).isInstanceOf(TimeoutException.class);

    answerRead(1, createRead(1, 9));
    answerRead(1, createRead(1, 9));
    assertThat(getResult(shared)).isPresent();
  }

  /** There the handler can block, so its stage may wait for the transaction. */
  @Test
  void rollsBackTheTransactionOfAHandlerOnAnotherThread() {
    List<Runnable> tasks = new ArrayList<>();
    List<CompletableFuture<Boolean>> holds = new ArrayList<>();
    var stage =
        startLookup(true)
            .thenApplyAsync(value -> value, tasks::add)
            .handle((value, error) -> holds.add(startHold()))
            .copy();
    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);

    assertThat(awaitTimeout(stage)).isExactlyInstanceOf(TimeoutException.class);

    CompletableFuture.runAsync(tasks.get(0), task -> new Thread(task).start()).join();
    assertNoPrepareFollows();
    assertThat(holds).singleElement().matches(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void letsACleanupCommitAfterTheTimeout() {
    List<CompletableFuture<Boolean>> cleanups = new ArrayList<>();
    var stage = startLookup(true).whenComplete((value, error) -> cleanups.add(startHold())).copy();

    assertThat(awaitTimeout(stage)).isExactlyInstanceOf(TimeoutException.class);

    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);
    assertThat(cluster.getCalls(Prepare.class)).hasSize(1);
  }

  @Test
  @SuppressWarnings("FutureReturnValueIgnored") // The test observes the prepare requests.
  void letsACleanupInsideAnAbandonedFunctionCommit() {
    var stage =
        startLookup(true)
            .thenCompose(value -> startBooking().whenComplete((result, error) -> startHold()))
            .copy();

    assertThat(awaitTimeout(stage)).isExactlyInstanceOf(TimeoutException.class);

    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);
    assertThat(cluster.getCalls(Prepare.class)).hasSize(1);
  }

  @Test
  @SuppressWarnings("FutureReturnValueIgnored") // The test observes the prepare requests.
  void rollsBackABranchThatAnEarlierFunctionHasReturned() {
    serviceReply.complete(true);
    var stage =
        startLookup(true)
            .thenApply(value -> startLookup(true).thenCompose(row -> startBooking()))
            .thenCompose(CompletableFuture::allOf);
    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);

    assertPlaceholderAfterTimeout(stage);

    answerRead(1, createRead(1, 9));
    assertNoPrepareFollows();
  }

  @Test
  void namesNoCommitWhileItsFunctionIsStillRunning() {
    List<Runnable> tasks = new ArrayList<>();
    List<CompletableFuture<Boolean>> stages = new ArrayList<>();
    stages.add(
        startLookup(true)
            .thenApplyAsync(
                value -> {
                  var hold = startHold();
                  answerState(Prepare.class, 1, createVote(5));
                  assertThat(getResult(hold)).isTrue();
                  assertPlaceholderAfterTimeout(stages.get(0));
                  return serviceReply.complete(true);
                },
                tasks::add));
    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);

    tasks.get(0).run();

    assertThat(serviceReply).as("the assertions of the function have passed").isCompleted();
  }

  @Test
  void leavesASharedReadRunningAfterTheTimeoutOfACopy() {
    SnapshotTransaction snapshot =
        database.beginSnapshotTransaction(TransactionOptions.DEFAULT, SnapshotFreshness.FIRST_READ);
    var read = snapshot.getAsync(KEY_1).thenCompose(value -> snapshot.getAsync(KEY_2));

    assertThat(awaitTimeout(read.copy())).isExactlyInstanceOf(TimeoutException.class);

    answerRead(1, createRead(1, 9));
    answerRead(2, createRead(1, 9));
    assertThat(getResult(read)).isPresent();
  }

  /** The timer's thread would change the frame buffers concurrently with the loop. */
  @Test
  void sendsNoFrameOnAnotherThread() {
    var result =
        database.runTransactionAsync(
            transaction -> transaction.getForUpdateAsync(KEY_1).thenCompose(value -> serviceReply));
    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);

    assertThat(CompletableFuture.supplyAsync(() -> result.cancel(true)).join()).isTrue();

    assertThat(((UpdateIntents) takeCall(UpdateIntents.class, 1).getRequest()).isRelease())
        .isTrue();
    assertThat(cluster.sendingThreads).containsExactly(Thread.currentThread());
  }

  private SnapshotTransaction startSnapshot() {
    return database.beginSnapshotTransaction(
        TransactionOptions.DEFAULT, SnapshotFreshness.FIRST_READ);
  }

  private CompletableFuture<Optional<byte[]>> startLookup(boolean isSnapshot) {
    return isSnapshot
        ? startSnapshot().getAsync(KEY_1)
        : database.runTransactionAsync(transaction -> transaction.getAsync(KEY_1));
  }

  private CompletableFuture<Boolean> startBooking() {
    return database.runTransactionAsync(
        transaction -> {
          transaction.put(KEY_2, VALUE);
          return serviceReply;
        });
  }

  private CompletableFuture<Boolean> startBookingAfterAllOf() {
    return CompletableFuture.allOf(startLookup(true)).thenCompose(ignored -> startBooking());
  }

  private CompletableFuture<Boolean> startHold() {
    return database.runTransactionAsync(
        transaction -> {
          transaction.put(KEY_1, VALUE);
          return CompletableFuture.completedFuture(true);
        });
  }

  private void assertPlaceholderAfterTimeout(CompletableFuture<?> stage) {
    assertThat(awaitTimeout(stage))
        .isInstanceOfSatisfying(
            OutcomeUnknownException.class,
            unknown -> assertThat(unknown.getTransactionId().isPlaceholder()).isTrue());
  }

  /** Answers {@code readCount} reads after the timeout of {@code stage}. */
  private void assertNoCommitAfterRollback(CompletableFuture<?> stage, int readCount) {
    Throwable failure = awaitTimeout(stage);
    for (int index = 0; index < readCount; index++) {
      answerRead(1, createRead(1, 9));
    }
    serviceReply.complete(true);
    loop.advanceMillis(1000);
    assertThat(
            failure instanceof OutcomeUnknownException || cluster.getCalls(Prepare.class).isEmpty())
        .as("an unknown outcome, or no commit")
        .isTrue();
  }

  private void assertNoPrepareFollows() {
    serviceReply.complete(true);
    loop.advanceMillis(1000);
    assertThat(cluster.getCalls(Prepare.class)).isEmpty();
  }
}
