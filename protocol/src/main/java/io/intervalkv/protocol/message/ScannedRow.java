package io.intervalkv.protocol.message;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;

/** A present key and its {@linkplain TaggedValues tagged value}. */
public record ScannedRow(Key key, long writeVersion, byte[] value) implements Encodable {
  @Override
  public void encode(BinaryWriter writer) {
    key.encode(writer);
    writer.writeLong(writeVersion);
    writer.writeBytes(TaggedValues.convertToFormat(value, writer.getFormatVersion()));
  }

  public static ScannedRow decode(BinaryReader reader) {
    return new ScannedRow(Key.decode(reader), reader.readNonNegativeLong(), reader.readBytes());
  }
}
