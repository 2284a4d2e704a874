package io.intervalkv.verification.load;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import java.util.List;

/** One attempt through the Java client. */
final class ClientTransaction extends ClientReads implements TransactionCalls {
  private final Transaction transaction;

  ClientTransaction(Transaction transaction, boolean isAsync) {
    super(transaction, isAsync);
    this.transaction = transaction;
  }

  @Override
  public List<VersionedValue> readValuesForUpdate(List<Key> keys) {
    return isAsync
        ? awaitResult(transaction.getAllVersionedForUpdateAsync(keys, List.of()))
        : transaction.getAllVersionedForUpdate(keys, List.of());
  }

  @Override
  public void put(Key key, byte[] value) {
    transaction.put(key, value);
  }

  @Override
  public void delete(Key key) {
    transaction.delete(key);
  }

  @Override
  public void putCounter(Key key, long amount) {
    transaction.putCounter(key, amount);
  }

  @Override
  public void add(Key key, long delta, long min, long max) {
    transaction.add(key, delta, min, max);
  }

  @Override
  public String getTransactionId() {
    return transaction.getId().toString();
  }

  @Override
  public CommitResult commit() {
    return isAsync ? awaitResult(transaction.commitAsync()) : transaction.commit();
  }

  @Override
  public void rollback() {
    transaction.rollback();
  }

  /** Starts the commit, and ignores its result. */
  void startCommit() {
    var _ = transaction.commitAsync();
  }
}
