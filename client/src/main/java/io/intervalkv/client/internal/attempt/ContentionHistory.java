package io.intervalkv.client.internal.attempt;

import io.intervalkv.protocol.Key;
import java.util.concurrent.TimeUnit;

/** What the attempts of a session have learned from each other. Confined to the event loop. */
public final class ContentionHistory {
  /** The measured or expected waits for the intents that recently had a long queue. */
  final ExpiringMap<Key, Long> hotKeyWaitNanos = new ExpiringMap<>(TimeUnit.SECONDS.toNanos(1));

  final WritePredictor writePredictor = new WritePredictor();
  final DeferralPolicy deferralPolicy = new DeferralPolicy();

  /** Returns 0 if {@code key} is not known to be hot. */
  long getWaitNanos(Key key, long nowNanos) {
    Long waitNanos = hotKeyWaitNanos.findValue(key, nowNanos);
    return waitNanos == null ? 0 : waitNanos;
  }
}
