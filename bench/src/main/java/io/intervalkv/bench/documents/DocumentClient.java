package io.intervalkv.bench.documents;

import io.intervalkv.bench.measurement.RequestResult;
import io.intervalkv.bench.store.TimedTransactions;
import io.intervalkv.bench.workload.AttemptObserver;
import io.intervalkv.client.Database;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;

/** Reads and updates groups of documents, and checks every result. Thread-safe. */
final class DocumentClient {
  private final Dataset dataset;
  private final DocumentChecker checker;

  DocumentClient(Dataset dataset, DocumentChecker checker) {
    this.dataset = dataset;
    this.checker = checker;
  }

  CompletableFuture<RequestResult> readGroup(
      Database database, DocumentGroup group, AttemptObserver observer) {
    return TimedTransactions.runTransaction(
        database, observer, _ -> {}, (transaction, _) -> readRevision(transaction, group, false));
  }

  /** Reads {@code group} for update, and writes its next revision. */
  CompletableFuture<RequestResult> updateGroup(
      Database database, DocumentGroup group, AttemptObserver observer) {
    AtomicReference<Optional<Revision>> lastWrite = new AtomicReference<>(Optional.empty());
    return TimedTransactions.runTransaction(
            database,
            observer,
            _ -> {},
            (transaction, timer) ->
                readRevision(transaction, group, true)
                    .thenApply(
                        revision -> {
                          lastWrite.set(revision.map(old -> putRevision(transaction, group, old)));
                          timer.startCommitCall();
                          return true;
                        }))
        .thenApply(
            result -> {
              if (result.status() == RequestResult.Status.COMMITTED) {
                Objects.requireNonNull(lastWrite.get())
                    .ifPresent(revision -> checker.addRevision(group, revision));
              }
              return result;
            });
  }

  /** Like {@link #readGroup}, but unmeasured, and with retries until a long timeout. */
  CompletableFuture<?> verifyGroup(BulkTransactions transactions, DocumentGroup group) {
    return transactions.runTransaction(transaction -> readRevision(transaction, group, false));
  }

  private CompletableFuture<Optional<Revision>> readRevision(
      Transaction transaction, DocumentGroup group, boolean isForUpdate) {
    int minRevisionNumber = checker.getMinRevisionNumber(group);
    List<Key> keys = dataset.createKeys(group);
    return (isForUpdate ? transaction.getAllForUpdateAsync(keys) : transaction.getAllAsync(keys))
        .thenApply(values -> checker.checkRead(group, minRevisionNumber, values));
  }

  private Revision putRevision(Transaction transaction, DocumentGroup group, Revision previous) {
    Revision next = new Revision(previous.number() + 1, ThreadLocalRandom.current().nextLong());
    for (int offset = 0; offset < group.documentCount(); offset++) {
      int index = group.firstDocumentIndex() + offset;
      transaction.put(dataset.createKey(index), dataset.getFormat().encodeDocument(index, next));
    }
    return next;
  }
}
