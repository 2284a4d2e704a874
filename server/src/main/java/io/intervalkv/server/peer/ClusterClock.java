package io.intervalkv.server.peer;

import io.intervalkv.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One loop's cluster time: the wall clock of its node, unless the samples prove that it differs
 * from the lower median of its own and its peers' wall clocks by more than {@code maxClockSkew}.
 * Then it is the nearest time that this median can have. Clocks are kept as offsets from a {@link
 * PeerBoundedClock}, so that a query costs one clock read, and a jump of the local monotonic clock
 * moves nothing.
 *
 * <p>A sample is an interval as wide as its round trip, because the delay of either direction is
 * unknown. The cluster time therefore stays between the slowest and the fastest wall clock under
 * any network delay. Real-time order relies on that.
 *
 * <p>A logged time cannot be undone, and the last sample of a peer may be from a clock error that
 * has ended. So a large forward step needs a confirmation by later samples, unless three or more
 * clocks all show it.
 */
public final class ClusterClock {
  /**
   * A past time is extended at 7/8 of the local rate, which no slew raises to that of real time. So
   * the cluster time loses 1/8 of real time while the wall clocks are behind a logged time.
   */
  private static final int SLOWDOWN_DIVISOR = PeerBoundedClock.MAX_DRIFT_DIVISOR;

  /** Bounds the drift of the sample of a dead peer, which shares the rate of the local clock. */
  private static final long MAX_SAMPLE_AGE_MICROS = TimeUnit.MINUTES.toMicros(5);

  /** A smaller correction of the cluster time is within the error of the samples. */
  private static final long MIN_ADJUSTMENT_MICROS = TimeUnit.MILLISECONDS.toMicros(5);

  private static final long MAX_UNCONFIRMED_STEP_MICROS = TimeUnit.SECONDS.toMicros(2);
  private static final long CONFIRMATION_DELAY_MICROS = TimeUnit.MILLISECONDS.toMicros(250);

  private record Sample(long minOffsetMicros, long maxOffsetMicros, long receiveMicros) {}

  private final EventLoop loop;
  private final PeerBoundedClock monotonicClock;
  private final long maxClockSkewMicros;
  private final Map<Integer, Sample> samplesByNodeId = new TreeMap<>();

  /** While a step is pending: the monotonic time from which samples can confirm it. */
  private @Nullable Long confirmationStartMicros;

  private long localOffsetMicros;
  private long clusterOffsetMicros;

  /** The cluster offset when {@link #pollAdjustment} last returned true. */
  private long adjustedOffsetMicros;

  private long loggedMicros;
  private long loggedAtMonotonicMicros;

  public ClusterClock(EventLoop loop, Duration maxClockSkew) {
    this.loop = loop;
    this.monotonicClock = new PeerBoundedClock(loop);
    this.maxClockSkewMicros = TimeUnit.MICROSECONDS.convert(maxClockSkew);
    updateOffset();
  }

  /**
   * Records that another node read {@code wallClockMicros} between the local monotonic times {@code
   * earliestNanos} and {@code receiveNanos}. It takes effect at {@link #updateOffset}.
   */
  void recordPeerSample(int nodeId, long wallClockMicros, long earliestNanos, long receiveNanos) {
    boolean wasStopped = monotonicClock.isStopped();
    monotonicClock.recordReading(nodeId, wallClockMicros);
    if (wasStopped) {
      // The offsets do not include the length of the stop. The loop continues as after a restart.
      samplesByNodeId.clear();
      updateOffset();
    }
    long receiveMicros = monotonicClock.convertToMicros(receiveNanos);
    long earliestMicros = monotonicClock.convertToMicros(earliestNanos);
    Sample sample =
        new Sample(
            wallClockMicros - receiveMicros, wallClockMicros - earliestMicros, receiveMicros);
    if (samplesByNodeId.put(nodeId, sample) == null) {
      updateOffset();
    }
  }

  /**
   * Forgets the clocks of all other nodes.
   *
   * @param isPeerRequired false if the loop forms a quorum alone
   */
  void retainNodes(Collection<Integer> nodeIds, boolean isPeerRequired) {
    monotonicClock.retainNodes(nodeIds, isPeerRequired);
    samplesByNodeId.keySet().retainAll(nodeIds);
  }

  /** Samples the local wall clock, and recomputes the offset of the cluster time. */
  void updateOffset() {
    if (monotonicClock.isStopped()) {
      return;
    }
    long minReceiveMicros = getMonotonicMicros() - MAX_SAMPLE_AGE_MICROS;
    samplesByNodeId.values().removeIf(sample -> sample.receiveMicros() < minReceiveMicros);
    sampleLocalClock();
    long offsetMicros = computeOffsetMicros(Long.MIN_VALUE);
    if (hasPeerSample() && isLargeStep(offsetMicros) && !isStepUnanimous()) {
      if (confirmationStartMicros == null) {
        confirmationStartMicros = getMonotonicMicros() + CONFIRMATION_DELAY_MICROS;
      }
      long startMicros = confirmationStartMicros;
      if (samplesByNodeId.values().stream()
          .allMatch(sample -> sample.receiveMicros() < startMicros)) {
        return;
      }
      long confirmedOffsetMicros = computeOffsetMicros(startMicros);
      // With a slow local clock, the samples of two peers are needed, which may arrive apart.
      if (!isLargeStep(confirmedOffsetMicros)
          && getMonotonicMicros() < startMicros + CONFIRMATION_DELAY_MICROS) {
        return;
      }
      offsetMicros = Math.min(offsetMicros, confirmedOffsetMicros);
    }
    clusterOffsetMicros = offsetMicros;
    confirmationStartMicros = null;
  }

  /**
   * Returns whether a step is pending, or the cluster time was corrected since the last such
   * result. The samples of an idle loop are too rare for either: a slew adds 1/12 of their age.
   */
  boolean pollAdjustment() {
    boolean isCorrected =
        Math.abs(clusterOffsetMicros - adjustedOffsetMicros) > MIN_ADJUSTMENT_MICROS;
    if (isCorrected) {
      adjustedOffsetMicros = clusterOffsetMicros;
    }
    return isCorrected || (confirmationStartMicros != null && hasPeerSample());
  }

  private boolean isLargeStep(long offsetMicros) {
    return offsetMicros - clusterOffsetMicros > MAX_UNCONFIRMED_STEP_MICROS;
  }

  private boolean isStepUnanimous() {
    return samplesByNodeId.size() > 1
        && isLargeStep(localOffsetMicros)
        && samplesByNodeId.values().stream()
            .allMatch(sample -> isLargeStep(sample.minOffsetMicros()));
  }

  /** Keeps the offset unless it is provably wrong: the thread may be preempted between reads. */
  private void sampleLocalClock() {
    long startMicros = getMonotonicMicros();
    long wallClockMicros = loop.getWallClockMicros();
    localOffsetMicros =
        Math.clamp(
            localOffsetMicros,
            wallClockMicros - getMonotonicMicros(),
            wallClockMicros - startMicros);
  }

  /** Considers the local clock and the samples that were received from {@code startMicros} on. */
  private long computeOffsetMicros(long startMicros) {
    long nearestOffsetMicros =
        Math.clamp(
            localOffsetMicros,
            computeLowerMedian(Sample::minOffsetMicros, startMicros),
            computeLowerMedian(Sample::maxOffsetMicros, startMicros));
    return Math.abs(nearestOffsetMicros - localOffsetMicros) > maxClockSkewMicros
        ? nearestOffsetMicros
        : localOffsetMicros;
  }

  private long computeLowerMedian(ToLongFunction<Sample> offsetBound, long startMicros) {
    long[] offsets = new long[samplesByNodeId.size() + 1];
    int count = 0;
    offsets[count++] = localOffsetMicros;
    for (Sample sample : samplesByNodeId.values()) {
      if (sample.receiveMicros() >= startMicros) {
        offsets[count++] = offsetBound.applyAsLong(sample);
      }
    }
    Arrays.sort(offsets, 0, count);
    return offsets[(count - 1) / 2];
  }

  public long getMaxClockSkewMicros() {
    return maxClockSkewMicros;
  }

  /** Returns false also while the cluster time stands still for lack of a recent sample. */
  public boolean hasPeerSample() {
    return !samplesByNodeId.isEmpty() && !monotonicClock.isStopped();
  }

  /** Returns a positive time that is at least each argument of {@link #observeLoggedTime}. */
  public long getClusterMicros() {
    long monotonicMicros = getMonotonicMicros();
    return Math.max(
        Math.max(1, monotonicMicros + clusterOffsetMicros), extrapolateLoggedTime(monotonicMicros));
  }

  /**
   * Returns a time to log or to report to other shards: a logged time, or one that the median clock
   * has passed. The cluster time itself can be ahead of all correct clocks by a round trip.
   */
  public long getPastClusterMicros() {
    long monotonicMicros = getMonotonicMicros();
    long pastOffsetMicros =
        computeLowerMedian(
            sample ->
                sample.minOffsetMicros()
                    - (monotonicMicros - sample.receiveMicros()) / SLOWDOWN_DIVISOR,
            Long.MIN_VALUE);
    return Math.max(
        Math.max(1, monotonicMicros + Math.min(clusterOffsetMicros, pastOffsetMicros)),
        extrapolateLoggedTime(monotonicMicros));
  }

  /** Returns the local wall clock minus the cluster time, as of the last {@link #updateOffset}. */
  public long getLocalErrorMicros() {
    return getMonotonicMicros() + localOffsetMicros - getClusterMicros();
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
    return monotonicClock.getMicros();
  }
}
