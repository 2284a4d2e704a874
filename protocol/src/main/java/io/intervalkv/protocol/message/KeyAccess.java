package io.intervalkv.protocol.message;

import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction did to one key: a read, a write, both, or only an add.
 *
 * @param observedVersion the write version that the read returned (0 for a key without a row), or
 *     {@link #NOT_READ}
 * @param value the written {@linkplain TaggedValues tagged value}; null for a delete, and if {@code
 *     isWrite} is false
 */
public record KeyAccess(
    Key key,
    long observedVersion,
    boolean isWrite,
    byte @Nullable [] value,
    @Nullable CounterAdd add)
    implements Encodable {
  public static final long NOT_READ = -1;

  private static final int READ_ONLY = 0;
  private static final int WRITE = 1;
  private static final int ADD = 2;

  public KeyAccess(Key key, long observedVersion, boolean isWrite, byte @Nullable [] value) {
    this(key, observedVersion, isWrite, value, null);
  }

  public KeyAccess(Key key, CounterAdd add) {
    this(key, NOT_READ, false, null, add);
  }

  public boolean isRead() {
    return observedVersion != NOT_READ;
  }

  /** Returns the size that counts toward the transaction limit. */
  public int getSizeBytes() {
    return key.getSizeBytes() + (value == null ? 0 : TaggedValues.getPayloadBytes(value));
  }

  @Override
  public void encode(BinaryWriter writer) {
    key.encode(writer);
    if (add != null) {
      writer.writeByte(ADD);
      add.encode(writer);
      return;
    }
    writer.writeByte(isWrite ? WRITE : READ_ONLY);
    writer.writeVarLong(observedVersion + 1);
    if (isWrite) {
      writer.writeNullableBytes(value);
    }
  }

  public static KeyAccess decode(BinaryReader reader) {
    Key key = Key.decode(reader);
    int type = reader.readByte();
    if (type == ADD) {
      return new KeyAccess(key, CounterAdd.decode(reader));
    }
    long observedVersion = reader.readVarLong() - 1;
    boolean isWrite = type == WRITE;
    if (type > ADD
        || observedVersion < (isWrite ? NOT_READ : 0)
        || observedVersion == Long.MAX_VALUE) {
      throw new MalformedDataException(
          "invalid type=" + type + " or observedVersion=" + observedVersion + " of " + key);
    }
    return new KeyAccess(
        key, observedVersion, isWrite, isWrite ? reader.readNullableBytes() : null);
  }
}
