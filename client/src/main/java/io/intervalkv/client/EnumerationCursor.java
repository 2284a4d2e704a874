package io.intervalkv.client;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one namespace and hash range that remain to be read from a {@link PinnedSnapshot}. It
 * is immutable and names no shard, so it does not depend on the shard map.
 *
 * @param namespace a name, or {@link #ALL_NAMESPACES}
 * @param lastKey the key after which the rows start, or null for the start of {@code hashRange}
 */
public record EnumerationCursor(
    SnapshotToken snapshotToken, String namespace, HashRange hashRange, @Nullable Key lastKey) {
  /** Selects every namespace. The hash range of such a cursor must be that of one shard. */
  public static final String ALL_NAMESPACES = "";

  private static final int FORMAT_VERSION = 1;

  public EnumerationCursor {
    if (hashRange.start() >= hashRange.end()) {
      throw new IllegalArgumentException("the cursor's " + hashRange + " is empty");
    }
    if (lastKey != null
        && !((namespace.equals(ALL_NAMESPACES) || lastKey.getNamespace().equals(namespace))
            && hashRange.contains(lastKey.getHashPosition()))) {
      throw new IllegalArgumentException(
          "lastKey=" + lastKey + " is outside the cursor's namespace or " + hashRange);
    }
  }

  /** Parses the result of {@link #toString}. */
  public static EnumerationCursor parse(String text) {
    try {
      BinaryReader reader = new BinaryReader(Base64.getUrlDecoder().decode(text));
      int formatVersion = reader.readByte();
      if (formatVersion != FORMAT_VERSION) {
        throw new MalformedDataException("unknown format version " + formatVersion);
      }
      EnumerationCursor cursor =
          new EnumerationCursor(
              new SnapshotToken(reader.readLong(), reader.readLong(), reader.readLong()),
              reader.readString(),
              HashRange.decode(reader),
              reader.readNullable(Key::decode));
      reader.requireEnd();
      return cursor;
    } catch (IllegalArgumentException | MalformedDataException exception) {
      throw new IllegalArgumentException(
          "the text is not an enumeration cursor: " + exception.getMessage(), exception);
    }
  }

  /** Returns URL-safe Base64, which includes the snapshot's token and the last key. */
  @Override
  public String toString() {
    BinaryWriter writer = new BinaryWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeLong(snapshotToken.clusterId());
    writer.writeLong(snapshotToken.pinId());
    writer.writeLong(snapshotToken.version());
    writer.writeString(namespace);
    hashRange.encode(writer);
    writer.writeNullable(lastKey);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
  }
}
