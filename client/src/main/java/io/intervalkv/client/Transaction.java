package io.intervalkv.client;

import io.intervalkv.client.internal.future.ClientFuture;
import io.intervalkv.protocol.Key;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a serializable transaction. Writes are buffered until the commit. Reads and scans
 * see the transaction's earlier writes, are repeatable, and are all valid at one common version.
 *
 * <p>A read that aborts, times out or is refused ends the attempt: later reads fail in the same
 * way, and {@link #commit} returns {@code ABORTED}. A {@link
 * io.intervalkv.protocol.LimitExceededException} leaves the transaction unchanged.
 */
public interface Transaction extends ReadView {
  /**
   * Like {@link #get}, but first queues for the key's write intent, so that transactions take turns
   * on the key instead of aborting each other. Plain reads never queue. A key that this transaction
   * has already read or overwritten is not claimed.
   *
   * @throws KeyOverloadedException if the queue is too long for the timeout
   */
  default Optional<byte[]> getForUpdate(Key key) {
    return getVersionedForUpdate(key).value();
  }

  default CompletableFuture<Optional<byte[]>> getForUpdateAsync(Key key) {
    return ClientFuture.convertCall(
        getAllVersionedForUpdateAsync(List.of(key), List.of()), values -> values.get(0).value());
  }

  /** Like {@link #getForUpdate} for all {@code keys} in parallel. */
  default List<Optional<byte[]>> getAllForUpdate(List<Key> keys) {
    return getAllForUpdate(keys, List.of());
  }

  /**
   * Reads {@code updateKeys} for update and {@code plainKeys} without intents, in one round.
   * Returns the values of {@code updateKeys}, followed by those of {@code plainKeys}.
   */
  default List<Optional<byte[]>> getAllForUpdate(List<Key> updateKeys, List<Key> plainKeys) {
    return ValueLists.extractBytes(getAllVersionedForUpdate(updateKeys, plainKeys));
  }

  default CompletableFuture<List<Optional<byte[]>>> getAllForUpdateAsync(List<Key> keys) {
    return getAllForUpdateAsync(keys, List.of());
  }

  default CompletableFuture<List<Optional<byte[]>>> getAllForUpdateAsync(
      List<Key> updateKeys, List<Key> plainKeys) {
    return ClientFuture.convertCall(
        getAllVersionedForUpdateAsync(updateKeys, plainKeys), ValueLists::extractBytes);
  }

  default VersionedValue getVersionedForUpdate(Key key) {
    return getAllVersionedForUpdate(List.of(key), List.of()).get(0);
  }

  List<VersionedValue> getAllVersionedForUpdate(List<Key> updateKeys, List<Key> plainKeys);

  CompletableFuture<List<VersionedValue>> getAllVersionedForUpdateAsync(
      List<Key> updateKeys, List<Key> plainKeys);

  /** Buffers a copy of {@code value}. Never blocks. */
  void put(Key key, byte[] value);

  /**
   * Like {@link #put(Key, byte[])}, and the cluster deletes the row {@code ttl} after the commit:
   * never earlier, and usually within 2 s. Reads return it until then. Any later write of the key
   * replaces the TTL too.
   *
   * @throws IllegalArgumentException unless {@code ttl} is above 0 and at most 36,500 days
   */
  void put(Key key, byte[] value, Duration ttl);

  /**
   * Like {@link #put(Key, byte[], Duration)} with a time, which may have passed. A row keeps the
   * rest of its TTL if this gets the {@link VersionedValue#expiryTime} that this transaction has
   * read.
   */
  void putUntil(Key key, byte[] value, Instant expiryTime);

  /** Buffers the creation or replacement of a counter. Never blocks. */
  void putCounter(Key key, long value);

  /**
   * Buffers an add to an existing counter, whose result must be from {@code min} through {@code
   * max}. Never blocks. Adds of concurrent transactions do not conflict, unless the transaction
   * also reads or overwrites the key. Several adds to one key act as one: their sum must keep all
   * of their bounds. The commit checks the bounds; see {@link CounterException}.
   *
   * @throws IllegalArgumentException if {@code min > max}
   * @throws ArithmeticException if the sum of the deltas overflows; the transaction is unchanged
   */
  void add(Key key, long delta, long min, long max);

  /** Buffers a delete. Never blocks. */
  void delete(Key key);

  /**
   * Buffers a put of either type, or a delete if {@code value} is null, also in the reserved
   * namespaces. For tools that restore a backup: any other write there can break idempotency keys.
   */
  void restoreRow(Key key, @Nullable Value value);

  /**
   * Returns the id for {@link Database#getOutcome}. May be called on the event loop. On any other
   * thread, a call before the first read can wait for a shard, for at most half of the timeout.
   */
  TransactionId getId();

  /**
   * Sets a listener for metrics, which receives this attempt's commit result or the abort of one of
   * its reads. It runs on the event loop before any retry, and must not block. The thread of any
   * blocking call may be running that loop, one at a time. An exception from it is logged.
   */
  void setResultListener(Consumer<CommitResult> listener);

  /** Commits. Reads that have not completed fail, and are not part of the transaction. */
  CommitResult commit();

  CompletableFuture<CommitResult> commitAsync();

  /** Discards the writes and releases the intents. Has no effect after a commit. Never blocks. */
  void rollback();
}
