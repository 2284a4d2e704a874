package io.intervalkv.server.peer;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The local monotonic clock, without the intervals that no peer's clock has confirmed. A jump of
 * the monotonic clock cannot be told from a pause of the process. After either, and 2 s after the
 * start or the last reading of a peer, this clock stops at its last value until the next reading
 * arrives.
 */
final class PeerBoundedClock {
  /** Linux slews its clocks by at most 1/10. */
  static final int MAX_DRIFT_DIVISOR = 8;

  /** Four tick intervals of an idle loop. */
  static final long MAX_UNCONFIRMED_MICROS = TimeUnit.SECONDS.toMicros(2);

  /** Two loops of one node may deliver its readings out of order by this much. */
  private static final long MAX_REORDERING_MICROS = TimeUnit.MILLISECONDS.toMicros(500);

  /** A peer's wall clock, and the time of this clock that was confirmed with it. */
  private record Reading(long peerMicros, long confirmedMicros) {}

  private final EventLoop loop;
  private final Map<Integer, Reading> readingsByNodeId = new HashMap<>();
  private boolean isPeerRequired = true;
  private long limitMicros;
  private long excludedMicros;
  private long lastMicros;
  private boolean isStopped;

  PeerBoundedClock(EventLoop loop) {
    this.loop = loop;
    this.lastMicros = loop.getMonotonicNanos() / 1000;
    this.limitMicros = lastMicros + MAX_UNCONFIRMED_MICROS;
  }

  long getMicros() {
    long monotonicMicros = loop.getMonotonicNanos() / 1000;
    isStopped = isPeerRequired && (isStopped || monotonicMicros - excludedMicros > limitMicros);
    if (isStopped) {
      excludedMicros = monotonicMicros - lastMicros;
    } else {
      lastMicros = monotonicMicros - excludedMicros;
    }
    return lastMicros;
  }

  /** Converts a recent time of the local monotonic clock. */
  long convertToMicros(long monotonicNanos) {
    return monotonicNanos / 1000 - excludedMicros;
  }

  boolean isStopped() {
    getMicros();
    return isStopped;
  }

  /** Records the wall clock of another node, and restarts this clock if it has stopped. */
  void recordReading(int nodeId, long peerMicros) {
    long confirmedMicros = getMicros();
    Reading previous = readingsByNodeId.get(nodeId);
    // After a step back, the peer's clock measures nothing, and the reading counts as its first.
    if (previous != null && previous.peerMicros() - peerMicros < MAX_REORDERING_MICROS) {
      long progressMicros = Math.max(0, peerMicros - previous.peerMicros());
      confirmedMicros =
          Math.min(
              confirmedMicros,
              previous.confirmedMicros() + progressMicros + progressMicros / MAX_DRIFT_DIVISOR);
    }
    // What any peer has confirmed stays confirmed, so no earlier error of this peer leaves a lag.
    limitMicros = Math.max(limitMicros, confirmedMicros + MAX_UNCONFIRMED_MICROS);
    readingsByNodeId.put(nodeId, new Reading(peerMicros, limitMicros - MAX_UNCONFIRMED_MICROS));
    isStopped = false;
  }

  /**
   * Forgets the readings of all other nodes.
   *
   * @param isRequired false if the loop forms a quorum alone; the clock then never stops
   */
  void retainNodes(Collection<Integer> nodeIds, boolean isRequired) {
    readingsByNodeId.keySet().retainAll(nodeIds);
    isPeerRequired = isRequired;
  }
}
