package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.Request.Prepare;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** A derived stage never reports a rollback, and never causes one. */
class DerivedStageTest extends ScriptedSessionFixture {
  /** The call from which the stage descends. */
  enum Lookup {
    SNAPSHOT,
    RUN_TRANSACTION,
    OPEN_TRANSACTION,
    ROLLED_BACK_TRANSACTION
  }

  /** How the stage comes to wait for a booking. */
  @SuppressWarnings("FutureReturnValueIgnored") // The next stage waits for the nested future.
  enum Composition {
    COMPOSE((lookup, booking) -> lookup.thenCompose(value -> booking.get())),
    COMBINE((lookup, booking) -> lookup.thenCombine(booking.get(), (first, second) -> second)),
    COPY((lookup, booking) -> booking.get().copy()),
    MINIMAL_STAGE(
        (lookup, booking) -> booking.get().minimalCompletionStage().toCompletableFuture()),
    AFTER_ALL_OF(
        (lookup, booking) ->
            lookup
                .thenCompose(
                    value -> CompletableFuture.allOf(lookup).thenCompose(ignored -> booking.get()))
                .copy()),
    EARLIER_CALL(
        (lookup, booking) -> {
          var earlierCall = booking.get();
          return lookup.thenCompose(value -> earlierCall);
        }),
    HANDLE(
        (lookup, booking) ->
            lookup.handle((value, error) -> booking.get()).thenCompose(call -> call));

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    final BiFunction<
            CompletableFuture<?>, Supplier<CompletableFuture<Boolean>>, CompletableFuture<?>>
        operator;

    Composition(
        BiFunction<CompletableFuture<?>, Supplier<CompletableFuture<Boolean>>, CompletableFuture<?>>
            operator) {
      this.operator = operator;
    }
  }

  private final CompletableFuture<Boolean> serviceReply = new CompletableFuture<>();
  private final List<CompletableFuture<Boolean>> bookings = new ArrayList<>();

  @BeforeEach
  void answerAllRequests() {
    cluster.script =
        call -> {
          if (call.getRequest() instanceof Request.Read) {
            call.sendReply(new Reply.ReadReply(List.of(createRead(1, 9))));
          } else if (call.getRequest() instanceof Prepare) {
            call.sendReply(new Reply.StateReply(createVote(15)));
          }
        };
  }

  @CartesianTest
  void reportsAnUnknownOutcomeAndLetsTheBookingCommit(
      @CartesianTest.Enum Lookup lookup,
      @CartesianTest.Enum Composition composition,
      @CartesianTest.Values(ints = {0, 10}) int delayMillis) {
    var stage = composition.operator.apply(startLookup(lookup), this::startBooking);
    if (delayMillis > 0) {
      loop.advanceMillis(delayMillis);
    }

    assertThat(stage.cancel(true)).isFalse();
    assertThat(stage.complete(null)).isFalse();
    assertThat(stage.completeExceptionally(new TimeoutException())).isFalse();
    assertThat(awaitTimeout(stage))
        .isInstanceOfSatisfying(
            OutcomeUnknownException.class,
            unknown -> assertThat(unknown.getTransactionId().isPlaceholder()).isTrue());

    serviceReply.complete(true);
    loop.advanceMillis(100);
    // The JDK skips the function of a stage that is complete.
    assertThat(bookings).allSatisfy(booking -> assertThat(booking).isCompletedWithValue(true));
    assertThat(cluster.getCalls(Prepare.class)).hasSameSizeAs(bookings);
    if (delayMillis > 0) {
      assertThat(bookings).hasSize(1);
    }
  }

  @Test
  void failsInsteadOfCompletingWithTheDefaultValue() {
    var stage = startBooking().copy().completeOnTimeout(false, 1, TimeUnit.MILLISECONDS);

    assertThatThrownBy(CompletableFuture.allOf(stage)::join)
        .hasCauseInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void guardsTheStagesOfEitherMethodsIfOnlyThePlainFutureIsComplete() {
    CompletableFuture<Boolean> call = startBooking();
    CompletableFuture<Boolean> plain = CompletableFuture.completedFuture(true);
    List<CompletableFuture<?>> eitherStages =
        List.of(
            call.applyToEither(plain, value -> value),
            call.applyToEitherAsync(plain, value -> value),
            call.applyToEitherAsync(plain, value -> value, Runnable::run),
            call.acceptEither(plain, value -> {}),
            call.acceptEitherAsync(plain, value -> {}),
            call.acceptEitherAsync(plain, value -> {}, Runnable::run),
            call.runAfterEither(plain, () -> {}),
            call.runAfterEitherAsync(plain, () -> {}),
            call.runAfterEitherAsync(plain, () -> {}, Runnable::run));

    assertThat(eitherStages.get(0).getNow(null)).isEqualTo(true);
    for (CompletableFuture<?> eitherStage : eitherStages) {
      var stage = eitherStage.thenCompose(value -> call);
      assertThat(stage.cancel(true)).isFalse();
      assertThat(awaitTimeout(stage)).isInstanceOf(OutcomeUnknownException.class);
    }
  }

  @Test
  void reportsAnUnknownOutcomeInsideABody() {
    List<CompletableFuture<Boolean>> stages = new ArrayList<>();
    var result =
        database.runTransactionAsync(
            transaction -> {
              stages.add(transaction.getAsync(KEY_1).thenCompose(value -> startBooking()));
              return stages.get(0);
            });
    loop.advanceMillis(10);

    assertThat(awaitTimeout(stages.get(0))).isInstanceOf(OutcomeUnknownException.class);

    assertThatThrownBy(() -> getResult(result)).hasCauseInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void leavesTheNextRequestThatAHandlerStartsBeforeAComposition() {
    var stage =
        startLookup(Lookup.RUN_TRANSACTION)
            .handle((value, error) -> startBooking().isDone())
            .thenCompose(CompletableFuture::completedFuture);

    assertThat(awaitTimeout(stage)).isInstanceOf(OutcomeUnknownException.class);

    serviceReply.complete(true);
    loop.advanceMillis(100);
    assertThat(bookings)
        .singleElement()
        .satisfies(call -> assertThat(call).isCompletedWithValue(true));
  }

  private CompletableFuture<?> startLookup(Lookup lookup) {
    return switch (lookup) {
      case SNAPSHOT ->
          database
              .beginSnapshotTransaction(TransactionOptions.DEFAULT, SnapshotFreshness.FIRST_READ)
              .getAsync(KEY_1);
      case RUN_TRANSACTION -> database.runTransactionAsync(other -> other.getAsync(KEY_1));
      case OPEN_TRANSACTION -> database.beginTransaction().getAsync(KEY_1);
      case ROLLED_BACK_TRANSACTION -> {
        Transaction transaction = database.beginTransaction();
        var read = transaction.getAsync(KEY_1);
        loop.advanceMillis(10);
        transaction.rollback();
        yield read;
      }
    };
  }

  private CompletableFuture<Boolean> startBooking() {
    CompletableFuture<Boolean> booking =
        database.runTransactionAsync(
            transaction -> {
              transaction.put(KEY_2, VALUE);
              return serviceReply;
            });
    bookings.add(booking);
    return booking;
  }
}
