package io.intervalkv.server.peer;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;

/**
 * What a node reports to its peers for the choice of leaders. Followers measure the three delays
 * too, and leading hardly changes them.
 *
 * @param schedulingMicros the mean delay with which a sleeping thread wakes up
 * @param storageMicros see {@link LoopHealth#getMeanStorageNanos}
 * @param roundTripMicros the round trip to the nearest peer, without queueing
 * @param isOverloaded whether a loop has recently throttled its requests
 */
public record NodeHealth(
    int schedulingMicros, int storageMicros, int roundTripMicros, boolean isOverloaded)
    implements Encodable {
  /** A request needs its leader's thread at its arrival, its round, the sync and the commit. */
  private static final int WAKEUPS_PER_REQUEST = 4;

  static final NodeHealth UNKNOWN = new NodeHealth(0, 0, 0, false);

  /** Returns the delay that the node would add to a request as its leader. */
  public long getDelayMicros() {
    return (long) WAKEUPS_PER_REQUEST * schedulingMicros + storageMicros + roundTripMicros;
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(schedulingMicros);
    writer.writeVarLong(storageMicros);
    writer.writeVarLong(roundTripMicros);
    writer.writeBoolean(isOverloaded);
  }

  static NodeHealth decode(BinaryReader reader) {
    return new NodeHealth(
        reader.readVarInt(), reader.readVarInt(), reader.readVarInt(), reader.readBoolean());
  }

  @Override
  public String toString() {
    return "scheduling_us=%d storage_us=%d round_trip_us=%d"
        .formatted(schedulingMicros, storageMicros, roundTripMicros);
  }
}
