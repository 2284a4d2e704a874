package io.intervalkv.protocol;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** What one shard durably knows about an attempt. */
public sealed interface ParticipantState extends Encodable {
  /**
   * The shard accepts any commit version from {@code lower} through {@code upper}.
   *
   * @param preferredVersion the leader's clock in microseconds when it voted
   */
  record Vote(long lower, long upper, long preferredVersion) implements ParticipantState {
    public static final long UNBOUNDED = Long.MAX_VALUE;

    public boolean contains(long version) {
      return version >= lower && version <= upper;
    }

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(0);
      writer.writeLong(lower);
      writer.writeVarLong(upper == UNBOUNDED ? 0 : upper);
      writer.writeLong(preferredVersion);
    }

    /** Decodes a state that must be a vote. */
    public static Vote decode(BinaryReader reader) {
      int type = reader.readByte();
      if (type != 0) {
        throw new MalformedDataException("expected Vote, found participant state " + type);
      }
      return decodeFields(reader);
    }

    private static Vote decodeFields(BinaryReader reader) {
      long lower = reader.readLong();
      long upper = reader.readVarLong();
      Vote vote = new Vote(lower, upper == 0 ? UNBOUNDED : upper, reader.readNonNegativeLong());
      if (vote.lower <= 0 || vote.lower > vote.upper) {
        throw new MalformedDataException("invalid interval in " + vote);
      }
      return vote;
    }
  }

  /** The final outcome of an attempt. */
  sealed interface Decision extends ParticipantState {}

  /** The attempt committed at {@code version}. */
  record Committed(long version) implements Decision {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(1);
      writer.writeLong(version);
    }
  }

  /** The shard rejected the attempt, or knows that it aborted. */
  record Aborted(AbortReason reason, @Nullable Key key) implements Decision {
    public static final Aborted UNSPECIFIED = new Aborted(AbortReason.UNSPECIFIED, null);

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(2);
      writer.writeEnum(reason);
      writer.writeNullable(key);
    }
  }

  /** The shard may have dropped its record. This is not a vote, and implies no outcome. */
  record Forgotten() implements ParticipantState {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(3);
    }
  }

  static ParticipantState decode(BinaryReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case 0 -> Vote.decodeFields(reader);
      case 1 -> new Committed(reader.readNonNegativeLong());
      case 2 ->
          new Aborted(reader.readEnum(AbortReason.values()), reader.readNullable(Key::decode));
      case 3 -> new Forgotten();
      default -> throw new MalformedDataException("unknown participant state " + type);
    };
  }

  /** Decodes a state that must be an instance of {@code expectedType}. */
  static <T extends ParticipantState> T decode(BinaryReader reader, Class<T> expectedType) {
    ParticipantState state = decode(reader);
    if (!expectedType.isInstance(state)) {
      throw new MalformedDataException(
          "expected " + expectedType.getSimpleName() + ", found " + state);
    }
    return expectedType.cast(state);
  }
}
