package io.intervalkv.protocol.message;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction did to one key: a read, a write, or both.
 *
 * @param observedVersion the write version that the read returned (0 for a key without a row), or
 *     {@link #NOT_READ}
 * @param value the written value; null for a delete, and if {@code isWrite} is false
 */
public record KeyAccess(Key key, long observedVersion, boolean isWrite, byte @Nullable [] value)
    implements Encodable {
  public static final long NOT_READ = -1;

  public boolean isRead() {
    return observedVersion != NOT_READ;
  }

  /** Returns the size that counts toward the transaction limit. */
  public int getSizeBytes() {
    return key.getSizeBytes() + (value == null ? 0 : value.length);
  }

  @Override
  public void encode(BinaryWriter writer) {
    key.encode(writer);
    writer.writeVarLong(observedVersion + 1);
    writer.writeBoolean(isWrite);
    if (isWrite) {
      writer.writeNullableBytes(value);
    }
  }

  public static KeyAccess decode(BinaryReader reader) {
    Key key = Key.decode(reader);
    long observedVersion = reader.readVarLong() - 1;
    boolean isWrite = reader.readBoolean();
    if (observedVersion < (isWrite ? NOT_READ : 0) || observedVersion == Long.MAX_VALUE) {
      throw new MalformedDataException("invalid observedVersion=" + observedVersion + " of " + key);
    }
    return new KeyAccess(
        key, observedVersion, isWrite, isWrite ? reader.readNullableBytes() : null);
  }
}
