package io.intervalkv.server.peer;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One loop's estimate of the cluster time: the lower median of the wall clocks of its node and of
 * its peers' nodes. Clocks are kept as offsets from the monotonic clock, so that a query costs one
 * clock read.
 *
 * <p>A logged time cannot be undone, and the last sample of a peer may be from a clock error that
 * has ended. So a large forward step needs a confirmation by later samples, unless three or more
 * clocks all show it.
 */
public final class ClusterClock {
  /** While the wall clocks are behind a logged time, the cluster time loses 1/64 of real time. */
  private static final int SLOWDOWN_DIVISOR = 64;

  private static final long MAX_UNCONFIRMED_STEP_MICROS = TimeUnit.SECONDS.toMicros(2);
  private static final long CONFIRMATION_DELAY_MICROS = TimeUnit.MILLISECONDS.toMicros(250);

  private record Sample(long offsetMicros, long receiveMicros) {}

  private final EventLoop loop;
  private final Map<Integer, Sample> samplesByNodeId = new TreeMap<>();

  /** While a step is pending: the monotonic time from which samples can confirm it. */
  private @Nullable Long confirmationStartMicros;

  private long medianOffsetMicros;
  private long loggedMicros;
  private long loggedAtMonotonicMicros;

  public ClusterClock(EventLoop loop) {
    this.loop = loop;
    updateMedian();
  }

  /** Records the present wall clock of another node. It takes effect at {@link #updateMedian}. */
  void recordPeerSample(int nodeId, long wallClockMicros) {
    long nowMicros = getMonotonicMicros();
    if (samplesByNodeId.put(nodeId, new Sample(wallClockMicros - nowMicros, nowMicros)) == null) {
      updateMedian();
    }
  }

  /** Forgets the clocks of all other nodes. */
  void retainNodes(Collection<Integer> nodeIds) {
    samplesByNodeId.keySet().retainAll(nodeIds);
  }

  /** Samples the local wall clock, and recomputes the median. */
  void updateMedian() {
    long offsetMicros = computeMedianOffsetMicros(Long.MIN_VALUE);
    if (hasPeerSample() && isLargeStep(offsetMicros) && !isStepUnanimous()) {
      if (confirmationStartMicros == null) {
        confirmationStartMicros = getMonotonicMicros() + CONFIRMATION_DELAY_MICROS;
      }
      long startMicros = confirmationStartMicros;
      if (samplesByNodeId.values().stream()
          .allMatch(sample -> sample.receiveMicros() < startMicros)) {
        return;
      }
      long confirmedOffsetMicros = computeMedianOffsetMicros(startMicros);
      // With a slow local clock, the samples of two peers are needed, which may arrive apart.
      if (!isLargeStep(confirmedOffsetMicros)
          && getMonotonicMicros() < startMicros + CONFIRMATION_DELAY_MICROS) {
        return;
      }
      offsetMicros = Math.min(offsetMicros, confirmedOffsetMicros);
    }
    medianOffsetMicros = offsetMicros;
    confirmationStartMicros = null;
  }

  private boolean isLargeStep(long offsetMicros) {
    return offsetMicros - medianOffsetMicros > MAX_UNCONFIRMED_STEP_MICROS;
  }

  private boolean isStepUnanimous() {
    return samplesByNodeId.size() > 1
        && isLargeStep(getLocalOffsetMicros())
        && samplesByNodeId.values().stream().allMatch(sample -> isLargeStep(sample.offsetMicros()));
  }

  private long getLocalOffsetMicros() {
    return loop.getWallClockMicros() - getMonotonicMicros();
  }

  /** Considers the local clock and the samples that were received from {@code startMicros} on. */
  private long computeMedianOffsetMicros(long startMicros) {
    long[] offsets = new long[samplesByNodeId.size() + 1];
    int count = 0;
    offsets[count++] = getLocalOffsetMicros();
    for (Sample sample : samplesByNodeId.values()) {
      if (sample.receiveMicros() >= startMicros) {
        offsets[count++] = sample.offsetMicros();
      }
    }
    Arrays.sort(offsets, 0, count);
    return offsets[(count - 1) / 2];
  }

  public boolean hasPeerSample() {
    return !samplesByNodeId.isEmpty();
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
