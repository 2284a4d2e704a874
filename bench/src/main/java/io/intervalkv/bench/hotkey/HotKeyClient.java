package io.intervalkv.bench.hotkey;

import io.intervalkv.bench.measurement.RequestResult;
import io.intervalkv.bench.store.ReservationKeys;
import io.intervalkv.bench.store.TimedTransactions;
import io.intervalkv.bench.workload.AttemptObserver;
import io.intervalkv.bench.workload.ReservationRecords;
import io.intervalkv.bench.workload.UpdateMode;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionId;
import io.intervalkv.protocol.Key;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Increments one key, a record or a counter, in any number of sessions, and counts the commits.
 * Thread-safe.
 */
final class HotKeyClient {
  private static final Key KEY = Key.of(new byte[] {'h'}).withNamespace(ReservationKeys.NAMESPACE);

  private final UpdateMode updateMode;
  private final AtomicLong committedCount = new AtomicLong();
  private final Queue<TransactionId> unknownIds = new ConcurrentLinkedQueue<>();

  HotKeyClient(UpdateMode updateMode) {
    this.updateMode = updateMode;
  }

  /** Sets the value to 0. */
  void resetValue(Database database) {
    database.runTransaction(
        transaction -> {
          if (updateMode == UpdateMode.COUNTER_ADD) {
            transaction.putCounter(KEY, 0);
          } else {
            transaction.put(KEY, encodeRecord(0));
          }
          return true;
        });
  }

  long readValue(Database database) {
    return database.runTransaction(
        transaction ->
            updateMode == UpdateMode.COUNTER_ADD
                ? transaction.getCounter(KEY).orElseThrow()
                : decodeRecord(transaction.get(KEY)));
  }

  /**
   * Returns the number of committed increments. It queries the unknown outcomes, so all requests
   * must have ended.
   */
  long countCommits(Database database) {
    return committedCount.get()
        + unknownIds.stream()
            .filter(id -> database.getOutcome(id) instanceof CommitResult.Committed)
            .count();
  }

  /** Runs one increment with the client library's retries. */
  CompletableFuture<RequestResult> incrementValue(Database database, AttemptObserver observer) {
    return TimedTransactions.runTransaction(
            database,
            observer,
            unknownIds::add,
            (transaction, timer) ->
                bufferIncrement(transaction)
                    .thenApply(
                        _ -> {
                          timer.startCommitCall();
                          return true;
                        }))
        .thenApply(
            result -> {
              if (result.status() == RequestResult.Status.COMMITTED) {
                committedCount.incrementAndGet();
              }
              return result;
            });
  }

  private CompletableFuture<?> bufferIncrement(Transaction transaction) {
    if (updateMode == UpdateMode.COUNTER_ADD) {
      transaction.add(KEY, 1, 0, Long.MAX_VALUE);
      return CompletableFuture.completedFuture(true);
    }
    return (updateMode == UpdateMode.READ_FOR_UPDATE
            ? transaction.getForUpdateAsync(KEY)
            : transaction.getAsync(KEY))
        .thenAccept(value -> transaction.put(KEY, encodeRecord(decodeRecord(value) + 1)));
  }

  private static byte[] encodeRecord(long value) {
    return ByteBuffer.allocate(ReservationRecords.RESOURCE_BYTES).putLong(value).array();
  }

  private static long decodeRecord(Optional<byte[]> record) {
    return ByteBuffer.wrap(record.orElseThrow()).getLong();
  }
}
