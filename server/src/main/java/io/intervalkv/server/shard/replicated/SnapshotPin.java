package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.message.PinStatus;

/**
 * Keeps the garbage collection version at or below {@code version} until it expires.
 *
 * @param expiry the negated {@link RetentionClock elapsed time} of the expiry. A pin of release
 *     0.1.0 has a positive cluster time instead, until a leader has {@link #migrateExpiry migrated}
 *     it.
 */
public record SnapshotPin(long pinId, long version, long expiry) implements Encodable {
  public static SnapshotPin createPin(long pinId, long version, long expiryElapsedMicros) {
    return new SnapshotPin(pinId, version, -expiryElapsedMicros);
  }

  /**
   * Returns this pin with its expiry as an elapsed time, given the present value of both clocks.
   */
  public SnapshotPin migrateExpiry(long clusterMicros, long elapsedMicros) {
    return expiry > 0
        ? createPin(pinId, version, elapsedMicros + Math.max(0, expiry - clusterMicros))
        : this;
  }

  public boolean isLive(long elapsedMicros) {
    return getRemainingMicros(elapsedMicros) > 0;
  }

  public PinStatus createStatus(long clusterMicros, long elapsedMicros) {
    return new PinStatus(
        pinId,
        Math.max(0, clusterMicros - version) / 1000,
        getRemainingMicros(elapsedMicros) / 1000,
        1);
  }

  private long getRemainingMicros(long elapsedMicros) {
    return -expiry - elapsedMicros;
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(pinId);
    writer.writeLong(version);
    writer.writeLong(expiry);
  }

  static SnapshotPin decode(BinaryReader reader) {
    return new SnapshotPin(reader.readLong(), reader.readLong(), reader.readLong());
  }
}
