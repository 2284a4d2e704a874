package io.intervalkv.server.peer;

import java.util.concurrent.TimeUnit;

/**
 * The delay that one loop adds to the requests that it leads: the largest of the mean waits for its
 * disk, its thread and its best link. A loop compares its present delay with the recent peaks of
 * its peers, so that leadership neither moves between equally slow loops nor returns at once.
 *
 * <p>A thread that is late because it is busy is no reason for a transfer: the load would follow
 * the leadership. It only raises the peak, so that the loop receives no further leadership.
 */
public final class LoopHealth {

  /** Bounds the time for which an outage affects the estimates. */
  private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A single stall of any length is no reason for a transfer, because it has ended by then. */
  private static final long MAX_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  static final long DRAINING_DELAY_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final double MEAN_TIME_CONSTANT_NANOS = 320e6;

  /** With this, two consecutive stalls of 50 ms make a loop slow, and one does not. */
  private static final double STALL_TIME_CONSTANT_NANOS = 120e6;

  private static final double PEAK_TIME_CONSTANT_NANOS = 1500e6;

  private final FailureDetectionSettings settings;
  private final long tickNanos;
  private final LoopLoad load = new LoopLoad();
  private long storageDelayNanos;
  private long expectedStorageNanos;
  private double meanStorageNanos;
  private double meanLatenessNanos;
  private double meanStallNanos;
  private long delayNanos;
  private long peakDelayNanos;
  private boolean isDraining;

  LoopHealth(FailureDetectionSettings settings) {
    this.settings = settings;
    this.tickNanos = settings.tickInterval().toNanos();
  }

  /** Sets the sample for the next tick. */
  public void setStorageDelayNanos(long sampleNanos) {
    storageDelayNanos = sampleNanos;
  }

  /**
   * Sets a lower bound of the peak. The mean delay of a slow disk falls between its syncs, and the
   * loop would then attract leadership from an equally slow one that is syncing.
   */
  public void setExpectedStorageNanos(long expectedNanos) {
    expectedStorageNanos = Math.min(expectedNanos, MAX_SAMPLE_NANOS);
  }

  /**
   * Raises the peak, so that a peer whose links queue under the same load keeps its leaderships.
   */
  public void recordOverload() {
    peakDelayNanos = Math.max(peakDelayNanos, settings.thresholds().slowDelay().toNanos() / 2);
  }

  /** Makes the loop appear slower than any running one, so that it leads no shard. */
  public void startDraining() {
    isDraining = true;
  }

  /**
   * @param stallNanos the part of {@code latenessNanos} in which the thread did not run
   */
  void recordTick(long elapsedNanos, long latenessNanos, long stallNanos, long bestRoundTripNanos) {
    double weight =
        computeWeight(Math.min(elapsedNanos, tickNanos + latenessNanos), MEAN_TIME_CONSTANT_NANOS);
    // A stall of the loop also delays the completion of disk tasks.
    long storageNanos = Math.clamp(storageDelayNanos - latenessNanos, 0, MAX_SAMPLE_NANOS);
    meanStorageNanos += weight * (storageNanos - meanStorageNanos);
    // A request that arrives during a stall waits for half of it on average.
    meanLatenessNanos +=
        weight * (Math.min(latenessNanos / 2, MAX_SAMPLE_NANOS) - meanLatenessNanos);
    meanStallNanos +=
        computeWeight(
                Math.min(elapsedNanos, tickNanos + Math.min(latenessNanos, MAX_STALL_NANOS)),
                STALL_TIME_CONSTANT_NANOS)
            * (Math.min(stallNanos, MAX_STALL_NANOS) / 2.0 - meanStallNanos);
    long linkNanos =
        Math.min(
            FailureDetectionSettings.computeLinkDelayNanos(
                FailureDetectionSettings.discountRoundTrip(
                    bestRoundTripNanos, load.getUtilization())),
            MAX_SAMPLE_NANOS);
    delayNanos =
        isDraining
            ? DRAINING_DELAY_NANOS
            : Math.max(linkNanos, (long) Math.max(meanStorageNanos, meanStallNanos));
    peakDelayNanos =
        Math.max(
            Math.max(delayNanos, (long) meanLatenessNanos),
            (long) (peakDelayNanos * StrictMath.exp(-elapsedNanos / PEAK_TIME_CONSTANT_NANOS)));
  }

  static double computeWeight(long durationNanos, double timeConstantNanos) {
    return -StrictMath.expm1(-durationNanos / timeConstantNanos);
  }

  public LoopLoad getLoad() {
    return load;
  }

  public boolean isDraining() {
    return isDraining;
  }

  /** Returns whether the present or the mean delay of the disk is half of a slow loop's. */
  public boolean isDiskSlow() {
    return Math.max(storageDelayNanos, getMeanStorageNanos())
        > settings.thresholds().slowDelay().toNanos() / 2;
  }

  /** Returns whether the present delay of the disk exceeds an election timeout. */
  public boolean isDiskStalled() {
    return storageDelayNanos > settings.minElectionTimeout().toNanos();
  }

  public long getDelayNanos() {
    return delayNanos;
  }

  public long getMeanStorageNanos() {
    return (long) meanStorageNanos;
  }

  /** Like {@link #getMeanStorageNanos}, but does not fall between the syncs of an idle loop. */
  public long getExpectedStorageNanos() {
    return Math.max(getMeanStorageNanos(), expectedStorageNanos);
  }

  public long getMeanLatenessNanos() {
    return (long) meanLatenessNanos;
  }

  /** Returns the highest delay of the last seconds. */
  public long getPeakDelayNanos() {
    return Math.max(peakDelayNanos, expectedStorageNanos);
  }

  /** Returns whether a leader should move to a peer with the given peak delay. */
  public boolean isMuchSlower(long peerPeakDelayNanos) {
    return settings.isMuchSlower(delayNanos, peerPeakDelayNanos);
  }

  /** Returns whether a peer with the given peak delay is far from handing leadership back. */
  public boolean isComparable(long peerPeakDelayNanos) {
    return !isDraining && !settings.isMuchSlower(2 * peerPeakDelayNanos, getPeakDelayNanos());
  }
}
