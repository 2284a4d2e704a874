package io.intervalkv.server.time;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The recent increases of a node's lower bound that contradicted its lease. Either its own raw
 * clock has stopped, or another one has jumped. In the second case, other nodes hold leases of the
 * earlier time, so a gain acknowledges no version until those have expired. Thread-safe.
 */
final class DisputedGains {
  /** A jump reaches the reference within 2 s, which then grants no lease of the earlier time. */
  static final long DISPUTE_MICROS = ClusterClock.LEASE_MICROS + TimeUnit.SECONDS.toMicros(2);

  /** The gains of this period share one entry, which bounds the size of the queue. */
  private static final long MERGE_MICROS = TimeUnit.MILLISECONDS.toMicros(100);

  private record Gain(long micros, long expiryMicros) {}

  private final ArrayDeque<Gain> gains = new ArrayDeque<>();
  private volatile long totalMicros;

  synchronized void addGain(long micros, long nowMicros) {
    Gain last = gains.peekLast();
    if (last != null && last.expiryMicros() >= nowMicros + DISPUTE_MICROS) {
      gains.addLast(new Gain(gains.removeLast().micros() + micros, last.expiryMicros()));
    } else {
      gains.addLast(new Gain(micros, nowMicros + DISPUTE_MICROS + MERGE_MICROS));
    }
    totalMicros += micros;
  }

  /** Takes no lock. It can be false although all gains have expired. */
  boolean isEmpty() {
    return totalMicros == 0;
  }

  synchronized long computeTotalMicros(long nowMicros) {
    while (!gains.isEmpty() && gains.getFirst().expiryMicros() <= nowMicros) {
      totalMicros -= gains.removeFirst().micros();
    }
    return totalMicros;
  }
}
