package io.intervalkv.protocol.message;

import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;

/**
 * A range that a transaction scanned, and the versions at which the shard declared it unchanged.
 */
public record ScanAccess(ScanRange range, long validFrom, long validThrough) implements Encodable {
  @Override
  public void encode(BinaryWriter writer) {
    range.encode(writer);
    writer.writeLong(validFrom);
    writer.writeLong(validThrough);
  }

  public static ScanAccess decode(BinaryReader reader) {
    return new ScanAccess(
        ScanRange.decode(reader), reader.readNonNegativeLong(), reader.readNonNegativeLong());
  }
}
