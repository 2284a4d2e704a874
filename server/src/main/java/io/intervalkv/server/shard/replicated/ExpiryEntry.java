package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;

/**
 * One version of a row that has a TTL, and the later ones with the same expiry time. It is the
 * value of a row of the {@link ExpiryIndex}.
 *
 * @param expiryMicros the cluster time before which the row must stay
 * @param isAbsolute whether the writer has passed that time, probably from its wall clock
 */
public record ExpiryEntry(
    Position position, Key key, long version, long expiryMicros, boolean isAbsolute) {
  /**
   * The order of the index.
   *
   * @param dueMicros the {@link RetentionClock elapsed time} before which the row must stay
   * @param sequence differs from that of each other entry of the shard
   */
  public record Position(long dueMicros, long sequence) implements Encodable {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeLong(dueMicros);
      writer.writeLong(sequence);
    }

    static Position decode(BinaryReader reader) {
      return new Position(reader.readNonNegativeLong(), reader.readNonNegativeLong());
    }
  }

  public ExpiryEntry withVersion(long rowVersion) {
    return new ExpiryEntry(position, key, rowVersion, expiryMicros, isAbsolute);
  }

  byte[] encodeRow() {
    BinaryWriter writer = new BinaryWriter();
    position.encode(writer);
    key.encode(writer);
    writer.writeLong(version);
    writer.writeLong(expiryMicros);
    writer.writeBoolean(isAbsolute);
    return TaggedValues.encodeByteString(writer.toByteArray());
  }

  public static ExpiryEntry decodeRow(byte[] row) {
    BinaryReader reader = new BinaryReader(TaggedValues.decodeByteString(row));
    return new ExpiryEntry(
        Position.decode(reader),
        Key.decode(reader),
        reader.readLong(),
        reader.readLong(),
        reader.readBoolean());
  }
}
