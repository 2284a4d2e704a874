package io.intervalkv.protocol.message;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.util.concurrent.TimeUnit;

/**
 * Asks for write intents along with a read. Intents are advisory: losing one is always safe.
 *
 * @param ownerId random and not 0; identifies the attempt until it has an id
 * @param startMicros server time at the start of the first attempt; older transactions go first
 * @param isRenewed whether the client renews its intents, which gives them a longer lease
 * @param readMode whether the request reads its keys once it has the intents
 * @param isLongWait whether {@code maxWaitMicros} derives from the transaction's deadline, so that
 *     a refusal fails the transaction
 * @param maxWaitMicros how long the request may queue for one key
 * @param queueDelayMicros the request queues as if its transaction had started this much later
 * @param plainKeyCount how many of the last claimed keys the attempt is not known to write. See
 *     #getType}.
 * @param minLeaseMicros the lease that the latency of the client needs. The leader bounds it.
 */
public record IntentClaim(
    long ownerId,
    long startMicros,
    boolean isRenewed,
    ReadMode readMode,
    boolean isLongWait,
    int maxWaitMicros,
    int queueDelayMicros,
    int plainKeyCount,
    int minLeaseMicros)
    implements Encodable {
  /**
   * A request that reads nothing gets an empty reply, and keeps its intents. Its client then reads
   * all keys of the transaction while the previous owner commits, instead of afterward.
   */
  public enum ReadMode {
    ALWAYS,
    /** Reads nothing if the request has queued, and the previous owner is still undecided. */
    UNLESS_QUEUED,
    NEVER
  }

  /** How one key is claimed. */
  public enum Type {
    /** The attempt will write the key. */
    EXCLUSIVE,
    /** The attempt keeps writers off a key that it reads, together with other such attempts. */
    SHARED,
    /** The attempt may write the key. It waits briefly, and otherwise reads without the intent. */
    TENTATIVE
  }

  private static final ReadMode[] READ_MODES = ReadMode.values();

  public static final long NO_OWNER = 0;

  /** How often a client sends {@link Request.UpdateIntents} for renewed intents. */
  public static final long RENEWAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Creates a claim whose lease depends only on the leader's latency. */
  public IntentClaim(
      long ownerId,
      long startMicros,
      boolean isRenewed,
      ReadMode readMode,
      boolean isLongWait,
      int maxWaitMicros,
      int queueDelayMicros,
      int plainKeyCount) {
    this(
        ownerId,
        startMicros,
        isRenewed,
        readMode,
        isLongWait,
        maxWaitMicros,
        queueDelayMicros,
        plainKeyCount,
        0);
  }

  /** Creates a claim whose keys are all {@link Type#EXCLUSIVE}. */
  public IntentClaim(
      long ownerId,
      long startMicros,
      boolean isRenewed,
      ReadMode readMode,
      boolean isLongWait,
      int maxWaitMicros,
      int queueDelayMicros) {
    this(ownerId, startMicros, isRenewed, readMode, isLongWait, maxWaitMicros, queueDelayMicros, 0);
  }

  /** Returns the type for the key at {@code keyIndex}, which is below {@code claimedKeyCount}. */
  public Type getType(int keyIndex, int claimedKeyCount) {
    if (keyIndex < claimedKeyCount - plainKeyCount) {
      return Type.EXCLUSIVE;
    }
    return isRenewed ? Type.SHARED : Type.TENTATIVE;
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(ownerId);
    writer.writeLong(startMicros);
    writer.writeBoolean(isRenewed);
    writer.writeEnum(readMode);
    writer.writeBoolean(isLongWait);
    writer.writeVarLong(maxWaitMicros);
    writer.writeVarLong(queueDelayMicros);
    writer.writeVarLong(plainKeyCount);
    writer.writeVarLong(minLeaseMicros);
  }

  public static IntentClaim decode(BinaryReader reader) {
    return new IntentClaim(
        reader.readLong(),
        reader.readNonNegativeLong(),
        reader.readBoolean(),
        reader.readEnum(READ_MODES),
        reader.readBoolean(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt());
  }
}
