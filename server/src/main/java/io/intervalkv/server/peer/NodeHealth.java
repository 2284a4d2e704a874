package io.intervalkv.server.peer;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;

/**
 * What a node reports to its peers for the choice of leaders. Followers measure the delays too.
 *
 * @param schedulingMicros the recent mean wait of a thread for the host; see {@link
 *     SchedulingSampler}
 * @param longTermSchedulingMicros the same over a longer period
 * @param wakeupCostNanos see {@link WakeupCostEstimator}; 0 if unknown
 * @param storageMicros see {@link LoopHealth#getMeanStorageNanos}
 * @param roundTripMicros the round trip to the nearest peer, without queueing
 * @param utilizationPercent the highest {@link LoopLoad#getUtilization} of its loops
 * @param leaderPercent the share of the node's data replicas that lead
 * @param isSaturated see {@link SaturationTracker}
 * @param isWarm whether the process has served enough requests to have compiled a leader's code
 */
public record NodeHealth(
    int schedulingMicros,
    int longTermSchedulingMicros,
    int wakeupCostNanos,
    int storageMicros,
    int roundTripMicros,
    int utilizationPercent,
    int leaderPercent,
    boolean isSaturated,
    boolean isWarm)
    implements Encodable {
  /** A request needs its leader's thread at its arrival, its round, the sync and the commit. */
  private static final int WAKEUPS_PER_REQUEST = 4;

  /**
   * A leader's own packets and threads raise its delays by about this much, and would raise those
   * of its successor too. See journal/gathered-leaders-overload.md.
   */
  private static final long MICROS_PER_UTILIZATION_PERCENT = 25;

  static final NodeHealth UNKNOWN = new NodeHealth(0, 0, 0, 0, 0, 0, 0, false, false);

  /** Returns the delay that the node adds to a request if it leads now. */
  public long getDelayMicros() {
    return computeDelayMicros(schedulingMicros, utilizationPercent);
  }

  /** Returns the delay to expect of a successor. A short interval without stalls does not count. */
  public long getExpectedDelayMicros() {
    return computeExpectedDelayMicros(utilizationPercent);
  }

  /** Like {@link #getExpectedDelayMicros}, but with the discount for another utilization. */
  public long computeExpectedDelayMicros(int discountedPercent) {
    return computeDelayMicros(
        Math.max(schedulingMicros, longTermSchedulingMicros), discountedPercent);
  }

  private long computeDelayMicros(long wakeupMicros, int discountedPercent) {
    long measuredMicros = WAKEUPS_PER_REQUEST * wakeupMicros + storageMicros + roundTripMicros;
    return Math.max(0, measuredMicros - MICROS_PER_UTILIZATION_PERCENT * discountedPercent);
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(schedulingMicros);
    writer.writeVarLong(longTermSchedulingMicros);
    if (writer.getFormatVersion() >= FormatRange.VERSION_7) {
      writer.writeVarLong(wakeupCostNanos);
    }
    writer.writeVarLong(storageMicros);
    writer.writeVarLong(roundTripMicros);
    writer.writeVarLong(utilizationPercent);
    writer.writeVarLong(leaderPercent);
    writer.writeBoolean(isSaturated);
    writer.writeBoolean(isWarm);
  }

  static NodeHealth decode(BinaryReader reader) {
    return new NodeHealth(
        reader.readVarInt(),
        reader.readVarInt(),
        reader.getFormatVersion() >= FormatRange.VERSION_7 ? reader.readVarInt() : 0,
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readBoolean());
  }

  @Override
  public String toString() {
    return "scheduling_us=%d long_term_scheduling_us=%d wakeup_cpu_ns=%d storage_us=%d round_trip_us=%d utilization_percent=%d leader_percent=%d saturated=%b warm=%b"
        .formatted(
            schedulingMicros,
            longTermSchedulingMicros,
            wakeupCostNanos,
            storageMicros,
            roundTripMicros,
            utilizationPercent,
            leaderPercent,
            isSaturated,
            isWarm);
  }
}
