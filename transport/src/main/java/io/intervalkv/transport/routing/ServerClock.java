package io.intervalkv.transport.routing;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Estimates the cluster time as the median of the latest reports of a few nodes, so that one node
 * with a wrong clock is outvoted.
 */
final class ServerClock {
  private static final int MAX_SAMPLE_COUNT = 5;

  /** Older reports are ignored. Otherwise they would outvote the time after a clock step. */
  private static final long MAX_SAMPLE_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** An estimate without a later report may have missed a suspension of this machine. */
  private static final long MAX_RECENT_MICROS = TimeUnit.SECONDS.toMicros(10);

  /** An id may be this much too old without risk, since its outcome is kept for 24 hours. */
  private static final long MAX_ID_LAG_MICROS = TimeUnit.HOURS.toMicros(1);

  private final EventLoop loop;
  private final int[] nodeIds = new int[MAX_SAMPLE_COUNT];
  private final long[] offsetsMicros = new long[MAX_SAMPLE_COUNT];

  /** 0 for an unused sample. */
  private final long[] sampleNanos = new long[MAX_SAMPLE_COUNT];

  private final long[] sortedOffsetsMicros = new long[MAX_SAMPLE_COUNT + 1];
  private long latestSampleNanos;
  private long latestSampleWallMicros;

  /** The offset of the last wall clock that a node has reported without a comparison. */
  private long unverifiedOffsetMicros = Long.MIN_VALUE / 2;

  ServerClock(EventLoop loop) {
    this.loop = loop;
  }

  void addSample(int nodeId, long serverMicros, long nowNanos) {
    if (serverMicros <= 0) {
      unverifiedOffsetMicros = -serverMicros - nowNanos / 1000;
      return;
    }
    long wallClockMicros = loop.getWallClockMicros();
    if (wallClockMicros - latestSampleWallMicros > MAX_RECENT_MICROS) {
      // The monotonic clock stops during a suspension, so these samples may look recent.
      Arrays.fill(sampleNanos, 0);
    }
    latestSampleWallMicros = wallClockMicros;
    int replacedIndex = 0;
    for (int index = 0; index < MAX_SAMPLE_COUNT; index++) {
      // A seed, whose node id is not known, must not vote beside its own later reports.
      if (sampleNanos[index] != 0 && (nodeIds[index] == nodeId || nodeIds[index] == 0)) {
        replacedIndex = index;
        break;
      }
      if (sampleNanos[index] < sampleNanos[replacedIndex]) {
        replacedIndex = index;
      }
    }
    nodeIds[replacedIndex] = nodeId;
    offsetsMicros[replacedIndex] = serverMicros - nowNanos / 1000;
    sampleNanos[replacedIndex] = nowNanos;
    latestSampleNanos = nowNanos;
  }

  boolean hasRecentSample() {
    return latestSampleNanos != 0
        && (loop.getMonotonicNanos() - latestSampleNanos) / 1000 <= MAX_RECENT_MICROS
        && loop.getWallClockMicros() - latestSampleWallMicros <= MAX_RECENT_MICROS;
  }

  /**
   * Returns the creation time of a new id. If the clocks disagree, it is the latest one: a future
   * id aborts, but the outcome of an old one cannot be queried.
   */
  long getCreationMicros() {
    long serverMicros = getServerMicros();
    if (hasRecentSample()) {
      return serverMicros;
    }
    long monotonicMicros = loop.getMonotonicNanos() / 1000;
    long latestMicros = monotonicMicros + unverifiedOffsetMicros;
    if (latestSampleNanos != 0) {
      long wallElapsedMicros = loop.getWallClockMicros() - latestSampleWallMicros;
      long suspendedMicros = wallElapsedMicros - (monotonicMicros - latestSampleNanos / 1000);
      latestMicros = Math.max(latestMicros, serverMicros + suspendedMicros);
    }
    return latestMicros - serverMicros > MAX_ID_LAG_MICROS ? latestMicros : serverMicros;
  }

  long getServerMicros() {
    long monotonicMicros = loop.getMonotonicNanos() / 1000;
    int count = 0;
    for (int index = 0; index < MAX_SAMPLE_COUNT; index++) {
      if (sampleNanos[index] != 0
          && latestSampleNanos - sampleNanos[index] <= MAX_SAMPLE_AGE_NANOS) {
        sortedOffsetsMicros[count++] = offsetsMicros[index];
      }
    }
    if (count % 2 == 0) {
      // The local clock breaks a tie, and stands in until a node has reported a time.
      sortedOffsetsMicros[count++] = loop.getWallClockMicros() - monotonicMicros;
    }
    Arrays.sort(sortedOffsetsMicros, 0, count);
    return Math.max(1, monotonicMicros + sortedOffsetsMicros[count / 2]);
  }
}
