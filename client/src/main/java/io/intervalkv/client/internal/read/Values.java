package io.intervalkv.client.internal.read;

import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.message.ReadResult;
import io.intervalkv.protocol.message.ScannedRow;
import org.jspecify.annotations.Nullable;

/** Converts values from their wire form to their public form. */
public final class Values {
  private Values() {}

  public static VersionedValue decodeRead(Key key, ReadResult read) {
    return decodeRead(key, read, read.validThrough());
  }

  public static VersionedValue decodeRead(Key key, ReadResult read, long validThrough) {
    return new VersionedValue(
        key, decodeValue(read.value()), read.writeVersion(), read.validFrom(), validThrough);
  }

  /** Converts a row of a page that is valid through {@code validThrough}. */
  public static VersionedValue decodeRow(ScannedRow row, long validThrough) {
    return new VersionedValue(
        row.key(), decodeValue(row.value()), row.writeVersion(), row.writeVersion(), validThrough);
  }

  public static VersionedValue decodeOwnWrite(Key key, byte @Nullable [] tagged) {
    long version = VersionedValue.UNCOMMITTED;
    return new VersionedValue(key, decodeValue(tagged), version, version, version);
  }

  public static @Nullable Value decodeValue(byte @Nullable [] tagged) {
    if (tagged == null) {
      return null;
    }
    return TaggedValues.isCounter(tagged)
        ? new Value.Counter(TaggedValues.decodeCounter(tagged))
        : new Value.Bytes(TaggedValues.decodeByteString(tagged));
  }
}
