package io.intervalkv.protocol.message;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.util.concurrent.TimeUnit;

/**
 * Asks for write intents along with a read. Intents are advisory, and play no part in safety.
 *
 * @param ownerId random and not 0; identifies the attempt until it has an id
 * @param startMicros server time at the start of the first attempt; older transactions go first
 * @param isRenewed whether the client renews its intents, which gives them a longer lease
 * @param isGrantOnly whether the request reads nothing, and gets an empty reply with its intents
 * @param maxWaitMicros how long the request may queue for one key
 */
public record IntentClaim(
    long ownerId, long startMicros, boolean isRenewed, boolean isGrantOnly, int maxWaitMicros)
    implements Encodable {
  public static final long NO_OWNER = 0;

  /** How often a client sends {@link Request.UpdateIntents} for renewed intents. */
  public static final long RENEWAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(ownerId);
    writer.writeLong(startMicros);
    writer.writeBoolean(isRenewed);
    writer.writeBoolean(isGrantOnly);
    writer.writeVarLong(maxWaitMicros);
  }

  public static IntentClaim decode(BinaryReader reader) {
    return new IntentClaim(
        reader.readLong(),
        reader.readNonNegativeLong(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readVarInt());
  }
}
