package io.intervalkv.server.shard;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.message.PinStatus;

/** Keeps the garbage collection version at or below {@code version} until a cluster time. */
record SnapshotPin(long pinId, long version, long expiryMicros) implements Encodable {
  boolean isLive(long nowMicros) {
    return expiryMicros > nowMicros;
  }

  PinStatus createStatus(long nowMicros) {
    return new PinStatus(
        pinId, Math.max(0, nowMicros - version) / 1000, (expiryMicros - nowMicros) / 1000, 1);
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(pinId);
    writer.writeLong(version);
    writer.writeLong(expiryMicros);
  }

  static SnapshotPin decode(BinaryReader reader) {
    return new SnapshotPin(reader.readLong(), reader.readLong(), reader.readLong());
  }
}
