package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.util.concurrent.TimeUnit;

/**
 * The last time that a shard ignored a pin or its version retention, for error messages.
 *
 * @param version the shard did so for the versions below this one
 * @param nodeId the node whose disk was almost full
 */
public record EarlyCollection(long version, int nodeId) implements Encodable {
  static final EarlyCollection NONE = new EarlyCollection(0, 0);

  /** Each shard pins its own current version, and the pin's token has the highest of these. */
  private static final long MAX_PIN_SPREAD_MICROS = TimeUnit.SECONDS.toMicros(10);

  /** Returns the end of a message that says that {@code lostVersion} is unreadable. */
  public String describeCause(long lostVersion) {
    return version == 0 || lostVersion >= version + MAX_PIN_SPREAD_MICROS
        ? ""
        : "; the shard dropped pins and old versions because the disk of node "
            + nodeId
            + " was almost full";
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(version);
    writer.writeVarLong(nodeId);
  }

  static EarlyCollection decode(BinaryReader reader) {
    return new EarlyCollection(reader.readLong(), reader.readVarInt());
  }
}
