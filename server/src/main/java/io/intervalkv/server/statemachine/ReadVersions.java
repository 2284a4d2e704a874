package io.intervalkv.server.statemachine;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.Arrays;

/**
 * Upper bounds of all versions that a shard's leaders have promised to reads.
 *
 * @param keyVersions by the slot of a key
 * @param rangeVersions by the slot of a partition
 * @param shardVersion applies to every key
 */
public record ReadVersions(long[] keyVersions, long[] rangeVersions, long shardVersion)
    implements Encodable {
  private static final int MAX_SLOT_COUNT = 1 << 13;

  @Override
  public void encode(BinaryWriter writer) {
    encodeSlots(keyVersions, writer);
    encodeSlots(rangeVersions, writer);
    writer.writeVarLong(shardVersion);
  }

  static ReadVersions decode(BinaryReader reader) {
    return new ReadVersions(decodeSlots(reader), decodeSlots(reader), reader.readVarLong());
  }

  /** Writes the minimum, and then the distance and the excess of each slot above it. */
  private static void encodeSlots(long[] versions, BinaryWriter writer) {
    long minVersion = Arrays.stream(versions).min().orElse(0);
    writer.writeVarLong(versions.length);
    writer.writeVarLong(minVersion);
    int previousSlot = -1;
    for (int slot = 0; slot < versions.length; slot++) {
      if (versions[slot] > minVersion) {
        writer.writeVarLong(slot - previousSlot);
        writer.writeVarLong(versions[slot] - minVersion);
        previousSlot = slot;
      }
    }
    writer.writeVarLong(0);
  }

  private static long[] decodeSlots(BinaryReader reader) {
    int slotCount = reader.readVarInt();
    if (slotCount > MAX_SLOT_COUNT) {
      throw new MalformedDataException("slotCount=" + slotCount + " exceeds " + MAX_SLOT_COUNT);
    }
    long[] versions = new long[slotCount];
    Arrays.fill(versions, reader.readVarLong());
    int slot = -1;
    for (int distance; (distance = reader.readVarInt()) > 0; ) {
      long excess = reader.readVarLong();
      if (distance > slotCount - 1 - slot || versions[slot + distance] + excess < 0) {
        throw new MalformedDataException(
            "distance=%d or excess=%d after slot=%d is out of range"
                .formatted(distance, excess, slot));
      }
      slot += distance;
      versions[slot] += excess;
    }
    return versions;
  }
}
