package io.intervalkv.client;

import io.intervalkv.protocol.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One attempt of a serializable transaction. Writes are buffered until the commit. Reads see the
 * transaction's earlier writes, are repeatable, and are all valid at one common version.
 *
 * <p>A read that fails with a {@link DatabaseException} ends the attempt: later reads fail in the
 * same way, and {@link #commit} returns {@code ABORTED}. A {@link LimitExceededException}, which
 * the asynchronous forms throw directly, leaves the transaction unchanged.
 */
public interface Transaction {
  /** Returns the value of {@code key}, or an empty optional if the key is absent. */
  default Optional<byte[]> get(Key key) {
    return getVersioned(key).value();
  }

  default CompletableFuture<Optional<byte[]>> getAsync(Key key) {
    return getAllVersionedAsync(List.of(key)).thenApply(values -> values.get(0).value());
  }

  /** Reads {@code keys} in parallel, and returns their values in the same order. */
  default List<Optional<byte[]>> getAll(List<Key> keys) {
    return extractValues(getAllVersioned(keys));
  }

  default CompletableFuture<List<Optional<byte[]>>> getAllAsync(List<Key> keys) {
    return getAllVersionedAsync(keys).thenApply(Transaction::extractValues);
  }

  /** Like {@link #get}, and also returns the write version and the validity range. */
  default VersionedValue getVersioned(Key key) {
    return getAllVersioned(List.of(key)).get(0);
  }

  List<VersionedValue> getAllVersioned(List<Key> keys);

  CompletableFuture<List<VersionedValue>> getAllVersionedAsync(List<Key> keys);

  /** Buffers a copy of {@code value}. Never blocks. */
  void put(Key key, byte[] value);

  /** Buffers a delete. Never blocks. */
  void delete(Key key);

  /** Returns the id for {@link Database#getOutcome}. May be called on the event loop. */
  TransactionId getId();

  /**
   * Sets a listener for metrics, which receives this attempt's commit result or the abort of one of
   * its reads. It runs on the event loop before any retry, and must neither block nor throw.
   */
  void setResultListener(Consumer<CommitResult> listener);

  /** Commits. Reads that have not completed fail, and are not part of the transaction. */
  CommitResult commit();

  CompletableFuture<CommitResult> commitAsync();

  /** Discards the writes. Has no effect after a commit. Never blocks. */
  void rollback();

  private static List<Optional<byte[]>> extractValues(List<VersionedValue> versionedValues) {
    List<Optional<byte[]>> values = new ArrayList<>(versionedValues.size());
    for (VersionedValue versionedValue : versionedValues) {
      values.add(versionedValue.value());
    }
    return values;
  }
}
