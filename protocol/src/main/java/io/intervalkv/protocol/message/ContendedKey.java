package io.intervalkv.protocol.message;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;

/**
 * A key, and about how many waits, rejections and refusals it caused in the last 5 to 10 seconds.
 */
public record ContendedKey(Key key, long conflictCount) implements Encodable {
  @Override
  public void encode(BinaryWriter writer) {
    key.encode(writer);
    writer.writeVarLong(conflictCount);
  }

  public static ContendedKey decode(BinaryReader reader) {
    return new ContendedKey(Key.decode(reader), reader.readVarLong());
  }
}
