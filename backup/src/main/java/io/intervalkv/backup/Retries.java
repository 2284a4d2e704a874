package io.intervalkv.backup;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.KeyOverloadedException;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.RestoreInProgressException;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionAbortedException;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.tooling.RestoreRefusedException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;

/** Repeats idempotent calls while the cluster is unavailable or overloaded. */
final class Retries {
  static final Duration DELAY = Duration.ofMillis(500);

  interface Query<T> {
    Optional<T> findResult() throws IOException, InterruptedException;
  }

  private Retries() {}

  static <T> T runTransaction(
      Database database, TransferSettings settings, Function<Transaction, T> body)
      throws InterruptedException {
    return runTransaction(database, settings, TransactionOptions.DEFAULT, body);
  }

  static <T> T runTransaction(
      Database database,
      TransferSettings settings,
      TransactionOptions options,
      Function<Transaction, T> body)
      throws InterruptedException {
    return callWithRetries(settings, () -> database.runTransaction(options, body));
  }

  static <T> T awaitWithRetries(TransferSettings settings, Supplier<CompletableFuture<T>> call)
      throws InterruptedException {
    return callWithRetries(
        settings,
        () -> {
          try {
            return call.get().join();
          } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
          }
        });
  }

  /** Repeats {@code query} until it shows that machine 0 has started {@code operation}. */
  static <T> T waitForCoordinator(TransferSettings settings, String operation, Query<T> query)
      throws IOException, InterruptedException {
    return waitForResult(
        settings,
        query,
        () ->
            new TransferException(
                "the machine with --machine-index 0 has not started %s within --retry-seconds %d"
                    .formatted(operation, settings.retryTimeout().toSeconds())));
  }

  /** Repeats {@code query} until it has a result, or the retry timeout has passed. */
  static <T> T waitForResult(
      TransferSettings settings, Query<T> query, Supplier<TransferException> timeoutFailure)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      Optional<T> result = query.findResult();
      if (result.isPresent()) {
        return result.get();
      }
      if (System.nanoTime() - startNanos >= settings.retryTimeout().toNanos()) {
        throw timeoutFailure.get();
      }
      Thread.sleep(DELAY);
    }
  }

  static <T> T callWithRetries(TransferSettings settings, Supplier<T> call)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return call.get();
      } catch (RestoreInProgressException | RestoreRefusedException refusal) {
        throw new TransferException(String.valueOf(refusal.getMessage()), refusal);
      } catch (DatabaseUnavailableException
          | OutcomeUnknownException
          | TransactionAbortedException
          | KeyOverloadedException exception) {
        if (System.nanoTime() - startNanos >= settings.retryTimeout().toNanos()) {
          throw exception;
        }
        settings.log().accept("repeating a request: " + exception.getMessage());
        Thread.sleep(DELAY);
      }
    }
  }
}
