package io.intervalkv.server.statemachine;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.message.IntentClaim;
import java.util.List;

/**
 * What a leader has only in memory, for its successor. Only its read versions affect safety.
 * Without this state, a leader starts every read version at the shard's max version.
 *
 * @param meanUndecidedNanos the mean time from a vote to its decision
 */
public record LeaderState(
    ReadVersions readVersions,
    long meanUndecidedNanos,
    List<VoteTimeouts> votes,
    List<Intents> intents,
    List<Queue> queues)
    implements Encodable {

  /** The time until the recovery of an undecided vote, and how long it may block a request. */
  public record VoteTimeouts(AttemptId id, long recoveryDelayNanos, long blockingLimitNanos)
      implements Encodable {
    @Override
    public void encode(BinaryWriter writer) {
      id.encode(writer);
      writer.writeVarLong(recoveryDelayNanos);
      writer.writeVarLong(blockingLimitNanos);
    }

    static VoteTimeouts decode(BinaryReader reader) {
      return new VoteTimeouts(AttemptId.decode(reader), reader.readVarLong(), reader.readVarLong());
    }
  }

  /**
   * The keys and ranges whose intents the owner of {@code claim} has.
   *
   * @param foreignReadVersion covers the promises for {@code keys} that bind the owner
   */
  public record Intents(
      IntentClaim claim, List<Key> keys, List<ScanRange> ranges, long foreignReadVersion)
      implements Encodable {
    @Override
    public void encode(BinaryWriter writer) {
      claim.encode(writer);
      writer.writeList(keys);
      writer.writeList(ranges);
      writer.writeVarLong(foreignReadVersion);
    }

    static Intents decode(BinaryReader reader) {
      return new Intents(
          IntentClaim.decode(reader),
          reader.readList(Key::decode),
          reader.readList(ScanRange::decode),
          reader.readVarLong());
    }
  }

  /** The claims that wait for the intent of {@code key}, and the estimated times per owner. */
  public record Queue(Key key, long holdNanos, long sustainedHoldNanos, List<IntentClaim> claims)
      implements Encodable {
    @Override
    public void encode(BinaryWriter writer) {
      key.encode(writer);
      writer.writeVarLong(holdNanos);
      writer.writeVarLong(sustainedHoldNanos);
      writer.writeList(claims);
    }

    static Queue decode(BinaryReader reader) {
      return new Queue(
          Key.decode(reader),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readList(IntentClaim::decode));
    }
  }

  @Override
  public void encode(BinaryWriter writer) {
    readVersions.encode(writer);
    writer.writeVarLong(meanUndecidedNanos);
    writer.writeList(votes);
    writer.writeList(intents);
    writer.writeList(queues);
  }

  public static LeaderState decode(BinaryReader reader) {
    return new LeaderState(
        ReadVersions.decode(reader),
        reader.readVarLong(),
        reader.readList(VoteTimeouts::decode),
        reader.readList(Intents::decode),
        reader.readList(Queue::decode));
  }
}
