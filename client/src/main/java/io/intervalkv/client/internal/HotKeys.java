package io.intervalkv.client.internal;

import io.intervalkv.protocol.Key;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The keys whose intents recently had a long queue. Confined to the event loop. */
final class HotKeys {
  private static final int MAX_KEY_COUNT = 256;
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** In the order of expiry. */
  private final Map<Key, Long> expiryNanosByKey = new LinkedHashMap<>();

  void addKey(Key key, long nowNanos) {
    expiryNanosByKey.remove(key);
    expiryNanosByKey.put(key, nowNanos + RETENTION_NANOS);
    if (expiryNanosByKey.size() > MAX_KEY_COUNT) {
      expiryNanosByKey.remove(expiryNanosByKey.keySet().iterator().next());
    }
  }

  boolean containsKey(Key key, long nowNanos) {
    Long expiryNanos = expiryNanosByKey.isEmpty() ? null : expiryNanosByKey.get(key);
    if (expiryNanos != null && nowNanos >= expiryNanos) {
      expiryNanosByKey.remove(key);
      return false;
    }
    return expiryNanos != null;
  }
}
