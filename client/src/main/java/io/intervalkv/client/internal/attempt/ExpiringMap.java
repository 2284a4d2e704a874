package io.intervalkv.client.internal.attempt;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps each of the most recently written values for a fixed time. Not thread-safe. */
final class ExpiringMap<K, V> {
  private static final int MAX_ENTRY_COUNT = 256;

  private record Entry<V>(V observation, long expiryNanos) {}

  private final long retentionNanos;

  /** In the order of expiry. */
  private final Map<K, Entry<V>> entries = new LinkedHashMap<>();

  ExpiringMap(long retentionNanos) {
    this.retentionNanos = retentionNanos;
  }

  /** May return false although all entries have expired. */
  boolean isEmpty() {
    return entries.isEmpty();
  }

  void putValue(K key, V value, long nowNanos) {
    entries.remove(key);
    entries.put(key, new Entry<>(value, nowNanos + retentionNanos));
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.remove(entries.keySet().iterator().next());
    }
  }

  @Nullable V findValue(K key, long nowNanos) {
    Entry<V> entry = entries.isEmpty() ? null : entries.get(key);
    if (entry != null && nowNanos >= entry.expiryNanos) {
      entries.remove(key);
      return null;
    }
    return entry == null ? null : entry.observation;
  }
}
