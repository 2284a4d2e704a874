package io.intervalkv.protocol.message;

import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * The state of one key at every version from {@code validFrom} through {@code validThrough}. An
 * attempt that claimed the key with this read may itself overwrite it inside that range.
 *
 * @param value the {@linkplain TaggedValues tagged value}, or null if the key is absent
 * @param writeVersion the version of the row or tombstone, or 0 if the key has neither
 */
public record ReadResult(
    byte @Nullable [] value, long writeVersion, long validFrom, long validThrough)
    implements Encodable {
  @Override
  public void encode(BinaryWriter writer) {
    TaggedValues.writeNullableValue(value, writer);
    encodeVersions(writer, writeVersion, validFrom, validThrough);
  }

  /** Writes what follows the value. */
  public static void encodeVersions(
      BinaryWriter writer, long writeVersion, long validFrom, long validThrough) {
    writer.writeLong(writeVersion);
    writer.writeVarLong(validFrom - writeVersion);
    writer.writeLong(validThrough);
  }

  public static ReadResult decode(BinaryReader reader) {
    byte[] value = reader.readNullableBytes();
    long writeVersion = reader.readNonNegativeLong();
    return new ReadResult(
        value, writeVersion, writeVersion + reader.readVarLong(), reader.readNonNegativeLong());
  }
}
