package io.intervalkv.protocol.message;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.util.List;

/**
 * A leader's description of a vote that has no decision.
 *
 * @param tag empty for a vote of an earlier leader
 * @param participants the ids of all participating shards
 * @param keys up to {@link #MAX_KEY_COUNT} of the held keys, the written ones first
 * @param waiterCount the reads and outcome queries that wait for the decision
 * @param isResolving whether the leader is asking the other participants
 */
public record UndecidedVote(
    AttemptId id,
    TransactionTag tag,
    long ageMillis,
    List<Integer> participants,
    List<Key> keys,
    int waiterCount,
    boolean isResolving)
    implements Encodable {
  public static final int MAX_KEY_COUNT = 3;

  @Override
  public void encode(BinaryWriter writer) {
    id.encode(writer);
    tag.encode(writer);
    writer.writeVarLong(ageMillis);
    writer.writeIntList(participants);
    writer.writeList(keys);
    writer.writeVarLong(waiterCount);
    writer.writeBoolean(isResolving);
  }

  public static UndecidedVote decode(BinaryReader reader) {
    return new UndecidedVote(
        AttemptId.decode(reader),
        TransactionTag.decode(reader),
        reader.readVarLong(),
        reader.readList(BinaryReader::readVarInt),
        reader.readList(Key::decode, MAX_KEY_COUNT),
        reader.readVarInt(),
        reader.readBoolean());
  }
}
