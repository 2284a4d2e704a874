package io.intervalkv.protocol.message;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One snapshot pin on some shards.
 *
 * @param ageMillis the age of the pinned version: the shards keep all rows superseded since then
 * @param remainingMillis the time until the pin expires, unless it is renewed
 */
public record PinStatus(long pinId, long ageMillis, long remainingMillis, int shardCount)
    implements Encodable {
  /** Returns one status for each pin id, the oldest pin first. */
  public static List<PinStatus> mergePins(Stream<PinStatus> pins) {
    Map<Long, PinStatus> pinsById = new TreeMap<>();
    pins.forEach(pin -> pinsById.merge(pin.pinId, pin, PinStatus::addShards));
    return pinsById.values().stream()
        .sorted(Comparator.comparingLong(PinStatus::ageMillis).reversed())
        .toList();
  }

  private PinStatus addShards(PinStatus other) {
    return new PinStatus(
        pinId,
        Math.max(ageMillis, other.ageMillis),
        Math.max(remainingMillis, other.remainingMillis),
        shardCount + other.shardCount);
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(pinId);
    writer.writeVarLong(ageMillis);
    writer.writeVarLong(remainingMillis);
    writer.writeVarLong(shardCount);
  }

  public static PinStatus decode(BinaryReader reader) {
    return new PinStatus(
        reader.readLong(), reader.readVarLong(), reader.readVarLong(), reader.readVarInt());
  }
}
