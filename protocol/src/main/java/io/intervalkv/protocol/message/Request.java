package io.intervalkv.protocol.message;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.List;

/**
 * A message to a node. Every request is idempotent, so a sender may repeat it to any replica. Any
 * request that has a reply may be answered with {@link Reply.Failure}.
 */
public sealed interface Request extends Encodable {
  /** Any node answers with {@link Reply.MapReply}. The envelope's shard id is ignored. */
  record GetClusterMap() implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(0);
    }
  }

  /** Any node answers with {@link Reply.StatusReply}. The envelope's shard id is ignored. */
  record GetStatus() implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(1);
    }
  }

  /**
   * Reads keys of one shard; answered with {@link Reply.ReadReply}.
   *
   * @param atVersion the version to read at, or {@link #LATEST}
   */
  record Read(long sessionVersion, long atVersion, List<Key> keys) implements Request {
    public static final long LATEST = 0;

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(2);
      writer.writeLong(sessionVersion);
      writer.writeVarLong(atVersion);
      writer.writeList(keys);
    }
  }

  /**
   * Asks a participant to validate and vote; answered with {@link Reply.StateReply}.
   *
   * @param participants the ids of all participating shards, ascending, including the home shard
   * @param startMicros server time at the start of the first attempt; older transactions wait
   *     longer
   * @param attemptNumber 1 for the first attempt
   * @param transactionBytes the size of the whole transaction, which extends the recovery delay
   * @param accesses this shard's keys, each at most once; empty only for the home shard
   */
  record Prepare(
      AttemptId id,
      int decisionFunctionVersion,
      int[] participants,
      long sessionVersion,
      long startMicros,
      int attemptNumber,
      int transactionBytes,
      List<KeyAccess> accesses)
      implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(3);
      id.encode(writer);
      writer.writeVarLong(decisionFunctionVersion);
      writer.writeIntArray(participants);
      writer.writeLong(sessionVersion);
      writer.writeLong(startMicros);
      writer.writeVarLong(attemptNumber);
      writer.writeVarLong(transactionBytes);
      writer.writeList(accesses);
    }
  }

  /** Reports the result of the decision function. It has no reply: recovery repairs a loss. */
  record Decide(AttemptId id, Decision decision, boolean isFromResolver) implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(4);
      id.encode(writer);
      decision.encode(writer);
      writer.writeBoolean(isFromResolver);
    }
  }

  /**
   * Asks for a participant's state; answered with {@link Reply.StateReply}. A participant that has
   * not voted logs a rejection first.
   */
  record Resolve(AttemptId id) implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(5);
      id.encode(writer);
    }
  }

  /**
   * Asks the home shard to resolve an attempt; answered with a {@link Reply.StateReply} that holds
   * the decision, or {@code Forgotten} if the outcome has expired.
   */
  record GetOutcome(AttemptId id) implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(6);
      id.encode(writer);
    }
  }

  /**
   * Tells the metadata shard that no attempt created before {@code resolvedBeforeMicros} is, or
   * will be, undecided on {@code shardId}; answered with {@link Reply.WatermarkReply}.
   */
  record ReportResolved(int shardId, long resolvedBeforeMicros) implements Request {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(7);
      writer.writeVarLong(shardId);
      writer.writeLong(resolvedBeforeMicros);
    }
  }

  static Request decode(BinaryReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case 0 -> new GetClusterMap();
      case 1 -> new GetStatus();
      case 2 ->
          new Read(
              reader.readNonNegativeLong(),
              reader.readVarLong(),
              reader.readList(Key::decode, Limits.MAX_TRANSACTION_KEY_COUNT));
      case 3 ->
          new Prepare(
              AttemptId.decode(reader),
              reader.readVarInt(),
              reader.readIntArray(),
              reader.readNonNegativeLong(),
              reader.readNonNegativeLong(),
              reader.readVarInt(),
              reader.readVarInt(),
              reader.readList(KeyAccess::decode, Limits.MAX_TRANSACTION_KEY_COUNT));
      case 4 ->
          new Decide(
              AttemptId.decode(reader),
              ParticipantState.decode(reader, Decision.class),
              reader.readBoolean());
      case 5 -> new Resolve(AttemptId.decode(reader));
      case 6 -> new GetOutcome(AttemptId.decode(reader));
      case 7 -> new ReportResolved(reader.readVarInt(), reader.readNonNegativeLong());
      default -> throw new MalformedDataException("unknown request type " + type);
    };
  }
}
