package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.DeferredReads;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.server.shard.replicated.ShardCommand.Accept;
import io.intervalkv.server.shard.replicated.ShardCommand.PendingAdd;
import io.intervalkv.server.shard.replicated.ShardCommand.PendingWrite;
import io.intervalkv.storage.state.ArrayPrefetcher;
import io.intervalkv.storage.state.ShardState;
import io.intervalkv.storage.state.StoredRow;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An undecided {@link Accept} in a replica's memory. Both forms have the encoding of the command.
 */
sealed interface StoredVote extends Encodable {
  long lower();

  long upper();

  AttemptId getId();

  Accept toAccept();

  /**
   * Writes the vote's rows at {@code version}, and returns its adds. It may replace the input of
   * {@code reader}, which saves an allocation.
   */
  List<PendingAdd> installWrites(
      ShardState store, long version, @Nullable RowListener listener, BinaryReader reader);

  /**
   * A part of a log entry. Only a new leader needs most fields of a vote, so replicas do not decode
   * them.
   *
   * @param writesOffset the position of the list of writes, which the list of adds follows
   */
  record Slice(
      byte[] entry, int startOffset, int writesOffset, int endOffset, long lower, long upper)
      implements StoredVote {
    private static final int EMPTY_LIST_BYTES = 1;
    private static final int MAX_PREFETCHED_BYTES = 1024;

    /**
     * Consumes the fields that follow the id of the command at {@code startOffset} of {@code
     * entry}.
     */
    static Slice readAfterId(byte[] entry, int startOffset, BinaryReader reader) {
      // The map's epoch, the decision function's version and the participants.
      reader.readVarLong();
      int decisionFunctionVersion = reader.readVarInt();
      for (int count = reader.readVarInt(); count > 0; count--) {
        reader.readVarInt();
      }
      var _ = DeferredReads.decode(reader, decisionFunctionVersion);
      // The type, the interval and the preferred version of a Vote.
      reader.skipBytes(1);
      long lower = reader.readLong();
      long encodedUpper = reader.readVarLong();
      long upper = encodedUpper == 0 ? Vote.UNBOUNDED : encodedUpper;
      reader.skipBytes(Long.BYTES);
      for (int count = reader.readVarInt(); count > 0; count--) {
        Key.skipEncoding(reader);
      }
      reader.readList(ScanRange::decode);
      int writesOffset = reader.getPosition();
      for (int count = reader.readVarInt(); count > 0; count--) {
        Key.skipEncoding(reader);
        reader.skipBytes(Long.BYTES);
        reader.skipBytes(reader.readBoolean() ? reader.readVarInt() : 0);
      }
      for (int count = reader.readVarInt(); count > 0; count--) {
        Key.skipEncoding(reader);
        CounterAdd.decode(reader);
      }
      return new Slice(entry, startOffset, writesOffset, reader.getPosition(), lower, upper);
    }

    /** Returns whether this vote keeps the bytes of other commands in memory. */
    boolean isPartOfEntry() {
      return endOffset - startOffset < entry.length;
    }

    private boolean isReadOnly() {
      return endOffset - writesOffset == 2 * EMPTY_LIST_BYTES;
    }

    void prefetchWrites(ArrayPrefetcher prefetcher) {
      if (!isReadOnly()) {
        prefetcher.loadBytes(
            entry, writesOffset, Math.min(endOffset, writesOffset + MAX_PREFETCHED_BYTES));
      }
    }

    Slice copyBytes() {
      byte[] copy = Arrays.copyOfRange(entry, startOffset, endOffset);
      return new Slice(copy, 0, writesOffset - startOffset, copy.length, lower, upper);
    }

    @Override
    public AttemptId getId() {
      return AttemptId.decode(createReader(startOffset + 1));
    }

    @Override
    public Accept toAccept() {
      return (Accept) ShardCommand.decode(createReader(startOffset));
    }

    @Override
    public List<PendingAdd> installWrites(
        ShardState store, long version, @Nullable RowListener listener, BinaryReader reader) {
      if (isReadOnly()) {
        return List.of();
      }
      reader.selectRange(entry, writesOffset, endOffset - writesOffset);
      for (int count = reader.readVarInt(); count > 0; count--) {
        int keyOffset = reader.getPosition();
        Key.skipEncoding(reader);
        long previousVersion = reader.readLong();
        int valueLength = reader.readBoolean() ? reader.readVarInt() : StoredRow.ABSENT;
        store.putEncodedRow(
            entry, keyOffset, reader.getPosition(), valueLength, version, previousVersion);
        if (listener != null) {
          listener.handleRow(
              Key.decode(createReader(keyOffset)),
              previousVersion,
              version,
              entry,
              reader.getPosition(),
              valueLength);
        }
        reader.skipBytes(Math.max(valueLength, 0));
      }
      return reader.getRemainingBytes() == EMPTY_LIST_BYTES
          ? List.of()
          : reader.readList(PendingAdd::decode);
    }

    private BinaryReader createReader(int offset) {
      return new BinaryReader(entry, offset, endOffset - offset);
    }

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeRawBytes(entry, startOffset, endOffset - startOffset);
    }
  }

  /**
   * A vote that is in no single entry, because it was assembled from fragments or read from the
   * store.
   */
  record Decoded(Accept accept) implements StoredVote {
    @Override
    public long lower() {
      return accept.vote().lower();
    }

    @Override
    public long upper() {
      return accept.vote().upper();
    }

    @Override
    public AttemptId getId() {
      return accept.id();
    }

    @Override
    public Accept toAccept() {
      return accept;
    }

    @Override
    public List<PendingAdd> installWrites(
        ShardState store, long version, @Nullable RowListener listener, BinaryReader reader) {
      for (PendingWrite write : accept.writes()) {
        store.putRow(write.key(), version, write.value(), write.previousVersion());
        if (listener != null) {
          listener.handleRow(write.key(), write.previousVersion(), version, write.value());
        }
      }
      return accept.adds();
    }

    @Override
    public void encode(BinaryWriter writer) {
      accept.encode(writer);
    }
  }
}
