package io.intervalkv.protocol.message;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * One committed version of a key.
 *
 * @param value a {@linkplain TaggedValues tagged value}, or null for a delete
 */
public record ChangedRow(Key key, long version, byte @Nullable [] value) implements Encodable {
  @Override
  public void encode(BinaryWriter writer) {
    key.encode(writer);
    writer.writeLong(version);
    TaggedValues.writeNullableValue(value, writer);
  }

  public static ChangedRow decode(BinaryReader reader) {
    return new ChangedRow(
        Key.decode(reader), reader.readNonNegativeLong(), reader.readNullableBytes());
  }

  public int getSizeBytes() {
    return key.getEncodedLength() + Long.BYTES + (value == null ? 0 : value.length);
  }
}
