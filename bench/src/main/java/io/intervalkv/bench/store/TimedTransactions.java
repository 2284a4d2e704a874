package io.intervalkv.bench.store;

import io.intervalkv.bench.measurement.RequestResult;
import io.intervalkv.bench.workload.AttemptObserver;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.TransactionOptions;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a transaction with the client library's retries as one measured request. */
public final class TimedTransactions {
  private TimedTransactions() {}

  /**
   * The returned future fails only for an error that is not a {@link DatabaseException}.
   *
   * @param unknownIdConsumer receives the id of a commit whose outcome is unknown
   * @param body calls {@link AttemptTimer#startCommitCall} last, if it has written
   */
  public static <T> CompletableFuture<RequestResult> runTransaction(
      Database database,
      AttemptObserver observer,
      Consumer<TransactionId> unknownIdConsumer,
      BiFunction<Transaction, AttemptTimer, CompletableFuture<T>> body) {
    AtomicInteger attemptCount = new AtomicInteger();
    return database
        .<T>runTransactionForResultAsync(
            TransactionOptions.DEFAULT,
            transaction -> {
              attemptCount.incrementAndGet();
              AttemptTimer timer = new AttemptTimer(observer);
              timer.startAttempt(transaction);
              return body.apply(transaction, timer);
            })
        .handle((_, error) -> convertResult(error, attemptCount.get(), unknownIdConsumer));
  }

  private static RequestResult convertResult(
      @Nullable Throwable error, int attemptCount, Consumer<TransactionId> unknownIdConsumer) {
    if (error == null) {
      return new RequestResult(RequestResult.Status.COMMITTED, attemptCount);
    }
    String cause = error.getClass().getSimpleName();
    if (error instanceof OutcomeUnknownException unknown) {
      unknownIdConsumer.accept(unknown.getTransactionId());
      return new RequestResult(RequestResult.Status.UNKNOWN, attemptCount, cause);
    }
    if (error instanceof DatabaseException) {
      return new RequestResult(RequestResult.Status.FAILED, attemptCount, cause);
    }
    throw new CompletionException(error);
  }
}
