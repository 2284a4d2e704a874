package io.intervalkv.bench.documents;

import io.intervalkv.bench.store.BulkRetries;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionAbortedException;
import io.intervalkv.client.TransactionOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Runs the unmeasured transactions of one machine on its sessions in turn. Thread-safe. */
final class BulkTransactions {
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofMinutes(2));

  private final List<Database> sessions;
  private final AtomicInteger transactionCount = new AtomicInteger();

  BulkTransactions(List<Database> sessions) {
    this.sessions = sessions;
  }

  /** Repeats {@code body} also after an unknown outcome, so it must tolerate a second commit. */
  <T> CompletableFuture<T> runTransaction(Function<Transaction, CompletableFuture<T>> body) {
    return BulkRetries.runCall(
        () ->
            sessions
                .get(Math.floorMod(transactionCount.getAndIncrement(), sessions.size()))
                .runTransactionAsync(OPTIONS, body::apply),
        error ->
            error instanceof DatabaseOverloadedException
                || error instanceof DatabaseUnavailableException
                || error instanceof OutcomeUnknownException
                || error instanceof TransactionAbortedException);
  }
}
