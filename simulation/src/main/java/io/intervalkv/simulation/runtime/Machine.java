package io.intervalkv.simulation.runtime;

import io.intervalkv.protocol.cluster.Release;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A host with a wall clock and a disk speed. It outlives the processes that run on it. */
public final class Machine {
  /** 2030-01-01T00:00:00Z, the true time at the start of a run. */
  private static final long START_EPOCH_MICROS = 1_893_456_000_000_000L;

  private final String name;
  private final Scheduler scheduler;
  private final Map<Machine, Long> oneWayDelaysNanos = new HashMap<>();
  private long clockOffsetMicros;
  private long monotonicOffsetNanos;
  private long rawOffsetNanos;
  private long stoppedRawNanos = Long.MIN_VALUE;
  private int driftPpm;
  private long diskLatencyNanos = TimeUnit.MICROSECONDS.toNanos(300);
  private long networkDelayNanos;
  private long replicationNanosPerByte;
  private long stateWriteDelayNanos;
  private boolean isPowered = true;
  private Release release = Releases.DEFAULT;

  public Machine(String name, Scheduler scheduler) {
    this.name = name;
    this.scheduler = scheduler;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  /** Returns the program of the next process. */
  public Release getRelease() {
    return release;
  }

  public void installRelease(Release newRelease) {
    release = newRelease;
  }

  public long getWallClockMicros() {
    return START_EPOCH_MICROS + scheduler.getNowNanos() / 1000 + clockOffsetMicros;
  }

  /** Sets the error of the wall clock, which jumps at once. */
  public void setClockOffsetMicros(long offsetMicros) {
    clockOffsetMicros = offsetMicros;
  }

  /** Moves the wall and the monotonic clock, as a time service does, but no timer. */
  public void slewClocks(long micros) {
    clockOffsetMicros += micros;
    monotonicOffsetNanos += micros * 1000;
  }

  /** Moves all clocks, as a faulty clock source does, but no timer. */
  public void advanceClocks(long micros) {
    slewClocks(micros);
    advanceRawClock(micros);
  }

  public void advanceRawClock(long micros) {
    rawOffsetNanos += micros * 1000;
  }

  /** Returns the time of the oscillator, which no time service adjusts. */
  public long getRawNanos() {
    long nowNanos = scheduler.getNowNanos();
    return Math.max(stoppedRawNanos, nowNanos + nowNanos / 1000 * driftPpm / 1000 + rawOffsetNanos);
  }

  /** Stops the oscillator for the next {@code micros}, while the processes continue. */
  public void stopRawClock(long micros) {
    stoppedRawNanos = getRawNanos();
    rawOffsetNanos -= micros * 1000;
  }

  /** Sets the frequency error of the oscillator, without a jump of its time. */
  public void setDriftPpm(int newDriftPpm) {
    long rawNanos = getRawNanos();
    driftPpm = newDriftPpm;
    rawOffsetNanos += rawNanos - getRawNanos();
  }

  public long getMonotonicOffsetNanos() {
    return monotonicOffsetNanos;
  }

  /** Returns the additional delay of packets from this machine to {@code target}. */
  public long getOneWayDelayNanos(Machine target) {
    return oneWayDelaysNanos.getOrDefault(target, 0L);
  }

  public void setOneWayDelayNanos(Machine target, long delayNanos) {
    oneWayDelaysNanos.put(target, delayNanos);
  }

  public long getDiskLatencyNanos() {
    return diskLatencyNanos;
  }

  public void setDiskLatencyNanos(long latencyNanos) {
    diskLatencyNanos = latencyNanos;
  }

  /** Returns the delay that this machine's link adds to each packet, in both directions. */
  public long getNetworkDelayNanos() {
    return networkDelayNanos;
  }

  public void setNetworkDelayNanos(long delayNanos) {
    networkDelayNanos = delayNanos;
  }

  /** Returns the transfer time on each replication connection from this machine; 0 by default. */
  public long getReplicationNanosPerByte() {
    return replicationNanosPerByte;
  }

  public void setReplicationNanosPerByte(long nanosPerByte) {
    replicationNanosPerByte = nanosPerByte;
  }

  /** Returns the delay that writes of the state store have in addition to the disk latency. */
  public long getStateWriteDelayNanos() {
    return stateWriteDelayNanos;
  }

  public void setStateWriteDelayNanos(long delayNanos) {
    stateWriteDelayNanos = delayNanos;
  }

  /** A machine without power neither closes nor refuses connections. */
  public boolean isPowered() {
    return isPowered;
  }

  public void setPowered(boolean isPowered) {
    this.isPowered = isPowered;
  }

  @Override
  public String toString() {
    return name;
  }
}
