package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.DeferredReads;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.protocol.message.RestoreRecord;
import io.intervalkv.storage.state.StoredRow;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One command of a shard's log. A log entry is a sequence of commands. */
public sealed interface ShardCommand extends Encodable {
  int TAG_BYTES = 1;

  // The first byte of each command. These values are part of the durable format.
  int ACCEPT_TAG = 0;
  int REJECT_TAG = 1;
  int FINISH_TAG = 2;
  int BARRIER_TAG = 3;
  int SET_BOUNDS_TAG = 4;
  int SETTLE_TAG = 5;
  int SET_PINS_TAG = 6;
  int COMMITTED_ADDS_TAG = 7;
  int FRAGMENT_TAG = 8;
  int DISCARD_FRAGMENTS_TAG = 9;
  int STAGED_ACCEPT_TAG = 10;
  int STORED_FRAGMENTS_TAG = 11;
  int SET_RESTORE_TAG = 12;
  int SET_EARLY_COLLECTION_TAG = 14;
  int SET_ELAPSED_TIME_TAG = 17;
  int SET_EXPIRY_LIMITS_TAG = 18;
  int INDEXED_ACCEPT_TAG = 19;
  int SET_FEED_TAG = 20;
  int ADVANCE_FEEDS_TAG = 21;
  int REMOVE_EXPIRIES_TAG = 22;
  int FINISH_FEED_RECORD_TAG = 23;
  int FINISH_EXPIRING_TAG = 24;
  int SET_FORMAT_VERSION_TAG = 30;

  /**
   * A write that takes effect if its transaction commits.
   *
   * @param previousVersion the key's latest version at the vote. The hold keeps it the latest, so
   *     followers learn without a lookup which row the write supersedes.
   * @param value null for a delete
   */
  record PendingWrite(Key key, long previousVersion, byte @Nullable [] value) implements Encodable {
    @Override
    public void encode(BinaryWriter writer) {
      key.encode(writer);
      writer.writeLong(previousVersion);
      writer.writeNullableBytes(value);
    }

    static PendingWrite decode(BinaryReader reader) {
      return new PendingWrite(Key.decode(reader), reader.readLong(), reader.readNullableBytes());
    }

    /** Receives the positions of a write in the array that holds its encoding. */
    interface Visitor {
      /**
       * @param valueLength {@link StoredRow#ABSENT} for a delete
       */
      void visitWrite(int keyOffset, long previousVersion, int valueOffset, int valueLength);
    }

    /** Consumes a list of writes without copying them. */
    static void visitList(BinaryReader reader, Visitor visitor) {
      for (int count = reader.readVarInt(); count > 0; count--) {
        int keyOffset = reader.getPosition();
        Key.skipEncoding(reader);
        long previousVersion = reader.readLong();
        int valueLength = reader.skipNullableBytes();
        int valueOffset = reader.getPosition() - Math.max(valueLength, 0);
        visitor.visitWrite(
            keyOffset,
            previousVersion,
            valueOffset,
            valueLength < 0 ? StoredRow.ABSENT : valueLength);
      }
    }
  }

  /** An add that takes effect if its transaction commits. */
  record PendingAdd(Key key, CounterAdd add) implements Encodable {
    @Override
    public void encode(BinaryWriter writer) {
      key.encode(writer);
      add.encode(writer);
    }

    static PendingAdd decode(BinaryReader reader) {
      return new PendingAdd(Key.decode(reader), CounterAdd.decode(reader));
    }
  }

  /**
   * Accepts an attempt. It holds all that a new leader needs to finish it without the client.
   *
   * @param heldReads the keys that are held as a reader and not written
   */
  record Accept(
      AttemptId id,
      long mapEpoch,
      int decisionFunctionVersion,
      int[] participants,
      @Nullable DeferredReads deferredReads,
      Vote vote,
      List<Key> heldReads,
      List<ScanRange> heldRanges,
      List<PendingWrite> writes,
      List<PendingAdd> adds)
      implements ShardCommand {
    /** A result of {@link #skipAfterVote}: the vote has neither a write nor an add. */
    static final int NO_EFFECTS = -1;

    private static final int EMPTY_LIST_BYTES = 1;

    public boolean modifiesNamespace(String namespace) {
      return getModifiedKeys().anyMatch(key -> key.getNamespace().equals(namespace));
    }

    /** Returns this vote with {@code mapper} applied to each value, in the order of the writes. */
    Accept mapValues(UnaryOperator<byte[]> mapper) {
      List<PendingWrite> newWrites = new ArrayList<>(writes.size());
      for (PendingWrite write : writes) {
        byte[] value = write.value();
        newWrites.add(
            value == null
                ? write
                : new PendingWrite(write.key(), write.previousVersion(), mapper.apply(value)));
      }
      return new Accept(
          id,
          mapEpoch,
          decisionFunctionVersion,
          participants,
          deferredReads,
          vote,
          heldReads,
          heldRanges,
          newWrites,
          adds);
    }

    Accept mapKeys(UnaryOperator<Key> mapper) {
      return new Accept(
          id,
          mapEpoch,
          decisionFunctionVersion,
          participants,
          deferredReads,
          vote,
          heldReads.stream().map(mapper).toList(),
          heldRanges,
          writes.stream()
              .map(
                  write ->
                      new PendingWrite(
                          mapper.apply(write.key()), write.previousVersion(), write.value()))
              .toList(),
          adds.stream().map(add -> new PendingAdd(mapper.apply(add.key()), add.add())).toList());
    }

    public Stream<Key> getModifiedKeys() {
      return Stream.concat(
          writes.stream().map(PendingWrite::key), adds.stream().map(PendingAdd::key));
    }

    /** See {@link TaggedValues#resolveTtl}. */
    Accept resolveTtls(long commitMicros) {
      List<PendingWrite> newWrites =
          writes.stream()
              .map(
                  write ->
                      new PendingWrite(
                          write.key,
                          write.previousVersion,
                          TaggedValues.resolveTtl(write.value, commitMicros)))
              .toList();
      return new Accept(
          id,
          mapEpoch,
          decisionFunctionVersion,
          participants,
          deferredReads,
          vote,
          heldReads,
          heldRanges,
          newWrites,
          adds);
    }

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(ACCEPT_TAG);
      encodeFields(writer);
    }

    private void encodeFields(BinaryWriter writer) {
      id.encode(writer);
      writer.writeVarLong(mapEpoch);
      writer.writeVarLong(decisionFunctionVersion);
      writer.writeIntArray(participants);
      DeferredReads.encode(writer, decisionFunctionVersion, deferredReads);
      vote.encode(writer);
      writer.writeList(heldReads);
      writer.writeList(heldRanges);
      writer.writeList(writes);
      writer.writeList(adds);
    }

    private static Accept decodeFields(BinaryReader reader) {
      AttemptId id = AttemptId.decode(reader);
      long mapEpoch = reader.readVarLong();
      int decisionFunctionVersion = reader.readVarInt();
      return new Accept(
          id,
          mapEpoch,
          decisionFunctionVersion,
          reader.readIntArray(),
          DeferredReads.decode(reader, decisionFunctionVersion),
          Vote.decode(reader),
          reader.readList(Key::decode),
          reader.readList(ScanRange::decode),
          reader.readList(PendingWrite::decode),
          reader.readList(PendingAdd::decode));
    }

    /**
     * Like {@link #decodeFields}, but consumes only the fields through the vote, and copies none.
     */
    static Vote skipToVote(BinaryReader reader) {
      reader.skipBytes(AttemptId.ENCODED_BYTES);
      reader.readVarLong();
      int decisionFunctionVersion = reader.readVarInt();
      reader.skipIntArray();
      var _ = DeferredReads.decode(reader, decisionFunctionVersion);
      return Vote.decode(reader);
    }

    /**
     * Follows {@link #skipToVote}, and consumes the remaining fields.
     *
     * @return the position for {@link #visitEffects}, or {@link #NO_EFFECTS}
     */
    static int skipAfterVote(BinaryReader reader) {
      for (int count = reader.readVarInt(); count > 0; count--) {
        Key.skipEncoding(reader);
      }
      reader.readList(ScanRange::decode);
      int effectsOffset = reader.getPosition();
      var _ = visitEffects(reader, (_, _, _, _) -> {});
      return reader.getPosition() - effectsOffset == 2 * EMPTY_LIST_BYTES
          ? NO_EFFECTS
          : effectsOffset;
    }

    /** Passes the writes to {@code visitor}, and returns the adds. */
    static List<PendingAdd> visitEffects(BinaryReader reader, PendingWrite.Visitor visitor) {
      PendingWrite.visitList(reader, visitor);
      return reader.readList(PendingAdd::decode);
    }
  }

  /** Rejects an attempt that has no record. */
  record Reject(AttemptId id, boolean isFromResolver) implements ShardCommand {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(REJECT_TAG);
      id.encode(writer);
      writer.writeBoolean(isFromResolver);
    }
  }

  /**
   * Finishes an accepted attempt.
   *
   * @param version the commit version, or {@link ShardState#ABORTED}
   */
  record Finish(AttemptId id, long version, boolean isFromResolver) implements ShardCommand {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(FINISH_TAG);
      encodeFields(writer);
    }

    private void encodeFields(BinaryWriter writer) {
      id.encode(writer);
      writer.writeLong(version);
      writer.writeBoolean(isFromResolver);
    }

    static Finish decodeFields(BinaryReader reader) {
      return new Finish(AttemptId.decode(reader), reader.readLong(), reader.readBoolean());
    }

    /** Consumes what {@link #decodeFields} would. The readers below take its start. */
    static void skipFields(BinaryReader reader) {
      reader.skipBytes(AttemptId.ENCODED_BYTES + Long.BYTES + 1);
    }

    static long readVersion(byte[] entry, int idOffset) {
      return ByteBuffer.wrap(entry).getLong(idOffset + AttemptId.ENCODED_BYTES);
    }

    static boolean readIsFromResolver(byte[] entry, int idOffset) {
      return entry[idOffset + AttemptId.ENCODED_BYTES + Long.BYTES] != 0;
    }
  }

  /**
   * Replaces the {@link Finish} of a commit that writes an expiring row.
   *
   * @param commitMicros the cluster time of this command, from which each TTL counts. The version
   *     can be as old as the transaction's first read, and the vote can be long before the
   *     decision.
   */
  record FinishExpiring(Finish finish, long commitMicros) implements ShardCommand {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(FINISH_EXPIRING_TAG);
      finish.encodeFields(writer);
      writer.writeLong(commitMicros);
    }
  }

  /** Makes the promise durable that no later leader accepts a write at or below {@code version}. */
  record Barrier(long version) implements ShardCommand {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(BARRIER_TAG);
      writer.writeLong(version);
    }
  }

  /** Replaces the retention bounds. */
  record SetBounds(LoggedBounds bounds) implements ShardCommand {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(SET_BOUNDS_TAG);
      bounds.encode(writer);
    }
  }

  /**
   * Turns the committed adds to {@code key} at or below {@code throughVersion} into rows, starting
   * from the key's latest row.
   */
  record Settle(Key key, long baseVersion, long baseValue, long throughVersion)
      implements ShardCommand {
    @Override
    public String toString() {
      return "Settle[key=%s, baseVersion=%d, throughVersion=%d]"
          .formatted(key, baseVersion, throughVersion);
    }

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(SETTLE_TAG);
      key.encode(writer);
      writer.writeLong(baseVersion);
      writer.writeLong(baseValue);
      writer.writeLong(throughVersion);
    }
  }

  /** Replaces all pins. */
  record SetPins(List<SnapshotPin> pins) implements ShardCommand {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(SET_PINS_TAG);
      writer.writeList(pins);
    }
  }

  /**
   * The unsettled adds of a committed attempt. It is never logged, but stored in place of the vote.
   */
  record CommittedAdds(AttemptId id, long version, List<PendingAdd> adds) implements ShardCommand {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(COMMITTED_ADDS_TAG);
      id.encode(writer);
      writer.writeLong(version);
      writer.writeList(adds);
    }
  }

  /** The next part of the concatenated keys and values of an attempt that has no vote yet. */
  record Fragment(AttemptId id, byte[] bytes) implements ShardCommand {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(FRAGMENT_TAG);
      id.encode(writer);
      writer.writeBytes(bytes);
    }
  }

  /** Deletes the fragments that an earlier leader has logged for an attempt. */
  record DiscardFragments(AttemptId id) implements ShardCommand {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(DISCARD_FRAGMENTS_TAG);
      id.encode(writer);
    }
  }

  /**
   * Accepts an attempt whose values are in its fragments.
   *
   * @param accept each of its values is replaced by the value's length, in 4 bytes
   */
  record StagedAccept(Accept accept) implements ShardCommand {
    public static StagedAccept removeValues(Accept accept) {
      return new StagedAccept(
          accept.mapValues(
              value -> ByteBuffer.allocate(Integer.BYTES).putInt(value.length).array()));
    }

    Accept restoreValues(ByteSequence values) {
      return accept.mapValues(length -> values.readBytes(ByteBuffer.wrap(length).getInt()));
    }

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(STAGED_ACCEPT_TAG);
      accept.encodeFields(writer);
    }
  }

  /**
   * Accepts an attempt whose fragments hold the keys of its request, and then its values.
   *
   * @param keyLengths the size of each key's encoding
   * @param staged each of its keys is replaced by the key's index in the request, in 4 bytes
   */
  record IndexedAccept(int[] keyLengths, StagedAccept staged) implements ShardCommand {
    public static IndexedAccept removeKeysAndValues(Accept accept, List<Key> requestKeys) {
      Map<Key, Key> indexesByKey = new HashMap<>();
      int[] keyLengths = new int[requestKeys.size()];
      for (int index = 0; index < keyLengths.length; index++) {
        Key key = requestKeys.get(index);
        keyLengths[index] = key.encodeToBytes().length;
        indexesByKey.put(key, Key.of(ByteBuffer.allocate(Integer.BYTES).putInt(index).array()));
      }
      return new IndexedAccept(
          keyLengths,
          StagedAccept.removeValues(
              accept.mapKeys(key -> Objects.requireNonNull(indexesByKey.get(key)))));
    }

    Accept restoreKeysAndValues(ByteSequence bytes) {
      List<Key> keys = new ArrayList<>(keyLengths.length);
      for (int keyLength : keyLengths) {
        keys.add(Key.decode(new BinaryReader(bytes.readBytes(keyLength))));
      }
      return staged
          .restoreValues(bytes)
          .mapKeys(index -> keys.get(ByteBuffer.wrap(index.getPartition()).getInt()));
    }

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(INDEXED_ACCEPT_TAG);
      writer.writeIntArray(keyLengths);
      staged.accept().encodeFields(writer);
    }
  }

  /** The fragments of an attempt so far. It is never logged, but stored in place of the vote. */
  record StoredFragments(AttemptId id, List<byte[]> fragments) implements ShardCommand {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(STORED_FRAGMENTS_TAG);
      id.encode(writer);
      writer.writeVarLong(fragments.size());
      fragments.forEach(writer::writeBytes);
    }
  }

  /** Replaces the shard's copy of the restore record. */
  record SetRestore(RestoreRecord restore) implements ShardCommand {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(SET_RESTORE_TAG);
      restore.encode(writer);
    }
  }

  /**
   * Creates the change feed of {@code namespace}, or changes its retention. A retention of 0
   * deletes it. An entry has at most one such command, because its index is the id of a new feed.
   */
  record SetFeed(String namespace, long retentionMicros) implements ShardCommand {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(SET_FEED_TAG);
      writer.writeString(namespace);
      writer.writeLong(retentionMicros);
    }
  }

  /**
   * Raises the watermarks of all change feeds, and deletes their expired records.
   *
   * @param promisedVersion each later vote that modifies a key has its {@code lower} above this
   * @param elapsedMicros the present time of the {@link RetentionClock}
   * @param maxAgeMicros replaces each retention that is longer
   */
  record AdvanceFeeds(long promisedVersion, long elapsedMicros, long maxAgeMicros)
      implements ShardCommand {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(ADVANCE_FEEDS_TAG);
      writer.writeLong(promisedVersion);
      writer.writeLong(elapsedMicros);
      writer.writeLong(maxAgeMicros);
    }
  }

  /** Ends the open record of a feed, so that a consumer can read its changes. */
  record FinishFeedRecord(String namespace) implements ShardCommand {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(FINISH_FEED_RECORD_TAG);
      writer.writeString(namespace);
    }
  }

  /** Removes entries of the {@link ExpiryIndex} whose rows are deleted or overwritten. */
  record RemoveExpiries(List<ExpiryEntry.Position> positions) implements ShardCommand {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(REMOVE_EXPIRIES_TAG);
      writer.writeList(positions);
    }
  }

  /** Replaces the elapsed time of the {@link RetentionClock}. */
  record SetElapsedTime(long elapsedMicros) implements ShardCommand {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(SET_ELAPSED_TIME_TAG);
      writer.writeLong(elapsedMicros);
    }
  }

  /** Replaces the limits of the {@link RetentionClock}. */
  record SetExpiryLimits(RetentionClock.ExpiryLimits limits) implements ShardCommand {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(SET_EXPIRY_LIMITS_TAG);
      limits.encode(writer);
    }
  }

  record SetEarlyCollection(EarlyCollection collection) implements ShardCommand {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(SET_EARLY_COLLECTION_TAG);
      collection.encode(writer);
    }
  }

  /** Precedes the first command of a later format, and stops a replica whose build lacks it. */
  record SetFormatVersion(int formatVersion) implements ShardCommand {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(SET_FORMAT_VERSION_TAG);
      writer.writeVarLong(formatVersion);
    }
  }

  static ShardCommand decode(BinaryReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case ACCEPT_TAG -> Accept.decodeFields(reader);
      case REJECT_TAG -> new Reject(AttemptId.decode(reader), reader.readBoolean());
      case FINISH_TAG -> Finish.decodeFields(reader);
      case FINISH_EXPIRING_TAG ->
          new FinishExpiring(Finish.decodeFields(reader), reader.readLong());
      case BARRIER_TAG -> new Barrier(reader.readLong());
      case SET_BOUNDS_TAG -> new SetBounds(LoggedBounds.decode(reader));
      case SETTLE_TAG ->
          new Settle(Key.decode(reader), reader.readLong(), reader.readLong(), reader.readLong());
      case SET_PINS_TAG -> new SetPins(reader.readList(SnapshotPin::decode));
      case COMMITTED_ADDS_TAG ->
          new CommittedAdds(
              AttemptId.decode(reader), reader.readLong(), reader.readList(PendingAdd::decode));
      case FRAGMENT_TAG -> new Fragment(AttemptId.decode(reader), reader.readBytes());
      case DISCARD_FRAGMENTS_TAG -> new DiscardFragments(AttemptId.decode(reader));
      case STAGED_ACCEPT_TAG -> new StagedAccept(Accept.decodeFields(reader));
      case INDEXED_ACCEPT_TAG ->
          new IndexedAccept(reader.readIntArray(), new StagedAccept(Accept.decodeFields(reader)));
      case STORED_FRAGMENTS_TAG ->
          new StoredFragments(AttemptId.decode(reader), reader.readList(BinaryReader::readBytes));
      case SET_FEED_TAG -> new SetFeed(reader.readString(), reader.readLong());
      case ADVANCE_FEEDS_TAG ->
          new AdvanceFeeds(reader.readLong(), reader.readLong(), reader.readLong());
      case REMOVE_EXPIRIES_TAG -> new RemoveExpiries(reader.readList(ExpiryEntry.Position::decode));
      case FINISH_FEED_RECORD_TAG -> new FinishFeedRecord(reader.readString());
      case SET_RESTORE_TAG -> new SetRestore(RestoreRecord.decode(reader));
      case SET_ELAPSED_TIME_TAG -> new SetElapsedTime(reader.readLong());
      case SET_EXPIRY_LIMITS_TAG -> new SetExpiryLimits(RetentionClock.ExpiryLimits.decode(reader));
      case SET_EARLY_COLLECTION_TAG -> new SetEarlyCollection(EarlyCollection.decode(reader));
      case SET_FORMAT_VERSION_TAG -> new SetFormatVersion(reader.readVarInt());
      default -> throw new MalformedDataException("unknown shard command type " + type);
    };
  }
}
