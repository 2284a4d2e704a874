package io.intervalkv.client.internal.attempt;

import io.intervalkv.protocol.Key;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The keys whose intents recently had a long queue. Confined to the event loop. */
final class HotKeys {
  private static final int MAX_KEY_COUNT = 256;
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Observation(long waitNanos, long expiryNanos) {}

  /** In the order of expiry. */
  private final Map<Key, Observation> observationsByKey = new LinkedHashMap<>();

  /** Records the measured or expected wait for the intent of {@code key}. */
  void addKey(Key key, long waitNanos, long nowNanos) {
    observationsByKey.remove(key);
    observationsByKey.put(key, new Observation(waitNanos, nowNanos + RETENTION_NANOS));
    if (observationsByKey.size() > MAX_KEY_COUNT) {
      observationsByKey.remove(observationsByKey.keySet().iterator().next());
    }
  }

  boolean isEmpty() {
    return observationsByKey.isEmpty();
  }

  /** Returns the last recorded wait for {@code key}, or 0 if it is not known to be hot. */
  long getWaitNanos(Key key, long nowNanos) {
    Observation observation = observationsByKey.isEmpty() ? null : observationsByKey.get(key);
    if (observation == null) {
      return 0;
    }
    if (nowNanos >= observation.expiryNanos) {
      observationsByKey.remove(key);
      return 0;
    }
    return observation.waitNanos;
  }
}
