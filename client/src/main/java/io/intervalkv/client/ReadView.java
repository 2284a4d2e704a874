package io.intervalkv.client;

import io.intervalkv.client.internal.future.ClientFuture;
import io.intervalkv.protocol.Key;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Reads whose results are all valid at one common version. The forms that return a byte string or a
 * counter throw {@link ValueTypeException} for the other type; the versioned forms accept both.
 */
public interface ReadView {
  /** Returns the value of {@code key}, or an empty optional if the key is absent. */
  default Optional<byte[]> get(Key key) {
    return getVersioned(key).value();
  }

  default CompletableFuture<Optional<byte[]>> getAsync(Key key) {
    return ClientFuture.convertCall(
        getAllVersionedAsync(List.of(key)), values -> values.get(0).value());
  }

  /** Reads {@code keys} in parallel, and returns their values in the same order. */
  default List<Optional<byte[]>> getAll(List<Key> keys) {
    return ValueLists.extractBytes(getAllVersioned(keys));
  }

  default CompletableFuture<List<Optional<byte[]>>> getAllAsync(List<Key> keys) {
    return ClientFuture.convertCall(getAllVersionedAsync(keys), ValueLists::extractBytes);
  }

  /** Returns the counter at {@code key}, or an empty optional if the key is absent. */
  default OptionalLong getCounter(Key key) {
    return getVersioned(key).counter();
  }

  default CompletableFuture<OptionalLong> getCounterAsync(Key key) {
    return ClientFuture.convertCall(
        getAllVersionedAsync(List.of(key)), values -> values.get(0).counter());
  }

  default List<OptionalLong> getAllCounters(List<Key> keys) {
    return ValueLists.extractCounters(getAllVersioned(keys));
  }

  default CompletableFuture<List<OptionalLong>> getAllCountersAsync(List<Key> keys) {
    return ClientFuture.convertCall(getAllVersionedAsync(keys), ValueLists::extractCounters);
  }

  /** Returns the value of either type, with its write version and its validity range. */
  default VersionedValue getVersioned(Key key) {
    return getAllVersioned(List.of(key)).get(0);
  }

  List<VersionedValue> getAllVersioned(List<Key> keys);

  CompletableFuture<List<VersionedValue>> getAllVersionedAsync(List<Key> keys);

  /** Returns the first rows of {@code query}, and the query for the following ones. */
  ScanPage scan(ScanQuery query);

  CompletableFuture<ScanPage> scanAsync(ScanQuery query);
}
