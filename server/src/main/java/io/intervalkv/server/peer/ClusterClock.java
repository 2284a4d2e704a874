package io.intervalkv.server.peer;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/**
 * One loop's estimate of the cluster time: the lower median of the wall clocks of its node and of
 * its peers' nodes. Clocks are kept as offsets from the monotonic clock, so that a query costs one
 * clock read.
 */
public final class ClusterClock {
  /** While the wall clocks are behind a logged time, the cluster time loses 1/64 of real time. */
  private static final int SLOWDOWN_DIVISOR = 64;

  private final EventLoop loop;
  private final Map<Integer, Long> offsetMicrosByNodeId = new TreeMap<>();
  private long medianOffsetMicros;
  private long loggedMicros;
  private long loggedAtMonotonicMicros;

  public ClusterClock(EventLoop loop) {
    this.loop = loop;
    updateMedian();
  }

  /** Records the present wall clock of another node. It takes effect at {@link #updateMedian}. */
  void recordPeerSample(int nodeId, long wallClockMicros) {
    if (offsetMicrosByNodeId.put(nodeId, wallClockMicros - getMonotonicMicros()) == null) {
      updateMedian();
    }
  }

  /** Forgets the clocks of all other nodes. */
  void retainNodes(Collection<Integer> nodeIds) {
    offsetMicrosByNodeId.keySet().retainAll(nodeIds);
  }

  /** Samples the local wall clock, and recomputes the median. */
  void updateMedian() {
    long[] offsets = new long[offsetMicrosByNodeId.size() + 1];
    int count = 0;
    offsets[count++] = loop.getWallClockMicros() - getMonotonicMicros();
    for (long offset : offsetMicrosByNodeId.values()) {
      offsets[count++] = offset;
    }
    Arrays.sort(offsets);
    medianOffsetMicros = offsets[(count - 1) / 2];
  }

  public boolean hasPeerSample() {
    return !offsetMicrosByNodeId.isEmpty();
  }

  /** Returns a positive time that is at least each argument of {@link #observeLoggedTime}. */
  public long getClusterMicros() {
    long monotonicMicros = getMonotonicMicros();
    return Math.max(
        Math.max(1, monotonicMicros + medianOffsetMicros), extrapolateLoggedTime(monotonicMicros));
  }

  public void observeLoggedTime(long micros) {
    if (micros <= loggedMicros) {
      return;
    }
    long monotonicMicros = getMonotonicMicros();
    if (micros > extrapolateLoggedTime(monotonicMicros)) {
      loggedMicros = micros;
      loggedAtMonotonicMicros = monotonicMicros;
    }
  }

  private long extrapolateLoggedTime(long monotonicMicros) {
    if (loggedMicros == 0) {
      return 0;
    }
    long elapsedMicros = monotonicMicros - loggedAtMonotonicMicros;
    return loggedMicros + elapsedMicros - elapsedMicros / SLOWDOWN_DIVISOR;
  }

  private long getMonotonicMicros() {
    return loop.getMonotonicNanos() / 1000;
  }
}
