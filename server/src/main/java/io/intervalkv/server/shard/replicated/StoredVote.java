package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.server.shard.replicated.ShardCommand.Accept;
import io.intervalkv.server.shard.replicated.ShardCommand.PendingAdd;
import io.intervalkv.server.shard.replicated.ShardCommand.PendingWrite;
import io.intervalkv.storage.state.ArrayPrefetcher;
import io.intervalkv.storage.state.ShardState;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An undecided {@link Accept} in a replica's memory. Both forms have the encoding of the command.
 */
sealed interface StoredVote extends Encodable {
  /** The heap of a vote, or of a decoded key, without its bytes. */
  int OVERHEAD_BYTES = 128;

  long lower();

  long upper();

  AttemptId getId();

  Accept toAccept();

  /** Returns the approximate heap of this vote, once it is detached from its entry. */
  long estimateSizeBytes();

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
   * @param effectsOffset the result of {@link Accept#skipAfterVote}
   */
  record Slice(
      byte[] entry, int startOffset, int effectsOffset, int endOffset, long lower, long upper)
      implements StoredVote {
    private static final int MAX_PREFETCHED_BYTES = 1024;

    /** Consumes an {@link Accept} with its tag. {@code entry} is the input of {@code reader}. */
    static Slice readCommand(byte[] entry, BinaryReader reader) {
      int startOffset = reader.getPosition();
      reader.skipBytes(ShardCommand.TAG_BYTES);
      Vote vote = Accept.skipToVote(reader);
      int effectsOffset = Accept.skipAfterVote(reader);
      return new Slice(
          entry, startOffset, effectsOffset, reader.getPosition(), vote.lower(), vote.upper());
    }

    /** Returns whether this vote keeps the bytes of other commands in memory. */
    boolean isPartOfEntry() {
      return endOffset - startOffset < entry.length;
    }

    private boolean isReadOnly() {
      return effectsOffset == Accept.NO_EFFECTS;
    }

    void prefetchWrites(ArrayPrefetcher prefetcher) {
      if (!isReadOnly()) {
        prefetcher.loadBytes(
            entry, effectsOffset, Math.min(endOffset, effectsOffset + MAX_PREFETCHED_BYTES));
      }
    }

    Slice copyBytes() {
      byte[] copy = Arrays.copyOfRange(entry, startOffset, endOffset);
      return readCommand(copy, new BinaryReader(copy));
    }

    @Override
    public AttemptId getId() {
      return AttemptId.decode(createReader(startOffset + ShardCommand.TAG_BYTES));
    }

    @Override
    public long estimateSizeBytes() {
      return (long) OVERHEAD_BYTES + endOffset - startOffset;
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
      reader.selectRange(entry, effectsOffset, endOffset - effectsOffset);
      return Accept.visitEffects(
          reader,
          (keyOffset, previousVersion, valueOffset, valueLength) -> {
            store.putEncodedRow(
                entry, keyOffset, valueOffset, valueLength, version, previousVersion);
            if (listener != null) {
              Key key = Key.decode(createReader(keyOffset));
              listener.handleRow(key, previousVersion, version, entry, valueOffset, valueLength);
            }
          });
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
    public long estimateSizeBytes() {
      long sizeBytes = OVERHEAD_BYTES * (1L + accept.heldRanges().size());
      for (Key key : accept.heldReads()) {
        sizeBytes += OVERHEAD_BYTES + key.getSizeBytes();
      }
      for (PendingWrite write : accept.writes()) {
        byte[] value = write.value();
        sizeBytes +=
            OVERHEAD_BYTES + write.key().getSizeBytes() + (value == null ? 0 : value.length);
      }
      for (PendingAdd add : accept.adds()) {
        sizeBytes += OVERHEAD_BYTES + add.key().getSizeBytes();
      }
      return sizeBytes;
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
