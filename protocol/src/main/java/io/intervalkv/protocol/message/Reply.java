package io.intervalkv.protocol.message;

import io.intervalkv.protocol.FeedChecksums;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.access.OwnedIds;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's answer to a {@link Request}. */
public sealed interface Reply extends Encodable {
  /**
   * The node's newest cluster map.
   *
   * @param minPreferredVersion no later vote of any shard prefers a lower version, whatever the
   *     clocks show; 0 if unknown
   * @param ownerSeed what the receiver passes to {@link OwnedIds#createId}. Behind a proxy or in a
   *     gateway, a session does not know the name under which it acts.
   */
  record MapReply(ClusterMap map, long minPreferredVersion, long ownerSeed) implements Reply {
    public MapReply(ClusterMap map, long minPreferredVersion) {
      this(map, minPreferredVersion, OwnedIds.NO_SEED);
    }

    public MapReply(ClusterMap map) {
      this(map, 0);
    }

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(0);
      map.encode(writer);
      writer.writeVarLong(minPreferredVersion);
      if (writer.getFormatVersion() >= FormatRange.VERSION_7) {
        writer.writeLong(ownerSeed);
      }
    }
  }

  /** The state of the node that was asked. */
  record StatusReply(NodeStatus status) implements Reply {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(1);
      status.encode(writer);
    }
  }

  /**
   * Results for a non-empty prefix of the requested keys, in their order. The prefix is shorter
   * than the request if the values are large; the client requests the remaining keys again. It is
   * empty only if the {@link IntentClaim#readMode} of a claim allows that.
   *
   * @param isVersionInDoubt whether a snapshot of release 0.3.0 must run a version query, because
   *     the version may be below an acknowledged commit of another shard
   * @param maxReaderVersion what other transactions' reads of the claimed keys already require a
   *     write by this attempt to exceed: 0 without a claim, and {@link Long#MAX_VALUE} if the
   *     attempt lacks an intent. It only predicts a vote.
   */
  record ReadReply(List<ReadResult> results, boolean isVersionInDoubt, long maxReaderVersion)
      implements Reply {
    public ReadReply(List<ReadResult> results) {
      this(results, false, 0);
    }

    @Override
    public void encode(BinaryWriter writer) {
      encodeHeader(writer, isVersionInDoubt, maxReaderVersion, results.size());
      results.forEach(result -> result.encode(writer));
    }

    /** Writes what precedes the results, for a sender that creates no reply object. */
    public static void encodeHeader(
        BinaryWriter writer, boolean isVersionInDoubt, long maxReaderVersion, int resultCount) {
      writer.writeByte(2);
      writer.writeBoolean(isVersionInDoubt);
      writer.writeVarLong(maxReaderVersion);
      writer.writeVarLong(resultCount);
    }
  }

  /** A participant's state, which is always committed in its log. */
  record StateReply(ParticipantState state) implements Reply {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(3);
      state.encode(writer);
    }
  }

  /**
   * Each attempt created before {@code watermarkMicros} is resolved on all shards. 0 if unknown.
   *
   * @param clusterMicros the metadata leader's cluster time, which is at least every reported one
   */
  record WatermarkReply(long watermarkMicros, long clusterMicros) implements Reply {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(4);
      writer.writeLong(watermarkMicros);
      writer.writeLong(clusterMicros);
    }
  }

  /**
   * The request was not served.
   *
   * @param leaderHint for {@link ErrorCode#NOT_LEADER} the leader's endpoint if it is known,
   *     otherwise {@link Endpoints#NONE}
   */
  record Failure(ErrorCode code, int leaderHint, String message) implements Reply {
    public Failure(ErrorCode code, String message) {
      this(code, Endpoints.NONE, message);
    }

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(5);
      boolean isCodeKnown =
          code != ErrorCode.PERMISSION_DENIED || writer.getFormatVersion() >= FormatRange.VERSION_7;
      writer.writeEnum(isCodeKnown ? code : ErrorCode.INVALID_REQUEST);
      writer.writeVarLong(leaderHint);
      writer.writeString(message);
    }
  }

  /**
   * One page of a scan or an enumeration. Every key of the covered range, present or absent, has
   * the reported state at every version from {@code validFrom} through {@code validThrough}.
   *
   * @param lastKey null if the page covers the whole range. Otherwise the page covers the range
   *     through this key, which may be absent; such a page may have no row.
   * @param isVersionInDoubt see {@link ReadReply}
   * @param hasOmittedWriter whether the page has selected its version without waiting for a writer
   *     beyond {@code lastKey}. That version is then not fresh for the rest of the range.
   */
  record ScanReply(
      List<ScannedRow> rows,
      @Nullable Key lastKey,
      long validFrom,
      long validThrough,
      boolean isVersionInDoubt,
      boolean hasOmittedWriter)
      implements Reply {
    public ScanReply(
        List<ScannedRow> rows, @Nullable Key lastKey, long validFrom, long validThrough) {
      this(rows, lastKey, validFrom, validThrough, false, false);
    }

    @Override
    public void encode(BinaryWriter writer) {
      boolean hasFlag = writer.getFormatVersion() >= FormatRange.VERSION_7;
      if (hasOmittedWriter && !hasFlag) {
        // A receiver of format 6 would take the version as fresh for the whole range.
        new Failure(ErrorCode.WAIT_EXPIRED, "an undecided transaction holds a key of the range")
            .encode(writer);
        return;
      }
      writer.writeByte(6);
      writer.writeList(rows);
      writer.writeNullable(lastKey);
      writer.writeLong(validFrom);
      writer.writeLong(validThrough);
      writer.writeBoolean(isVersionInDoubt);
      if (hasFlag) {
        writer.writeBoolean(hasOmittedWriter);
      }
    }
  }

  /**
   * A position in a shard's part of a change feed.
   *
   * @param feedId differs from that of each earlier feed of the shard
   * @param checksum that of the records before {@code sequence}
   * @param minVersion the records from {@code sequence} on have each change above this version
   */
  record FeedStart(long feedId, long sequence, int checksum, long minVersion) implements Reply {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(61);
      writer.writeLong(feedId);
      writer.writeLong(sequence);
      FeedChecksums.writeChecksum(checksum, writer);
      writer.writeLong(minVersion);
    }
  }

  /**
   * The changes of consecutive records, in the order in which the shard has installed them.
   *
   * @param nextChecksum that of the records before {@code nextSequence}
   * @param watermark no record from {@code nextSequence} on has a change at or below this version
   * @param isAtEnd whether the shard had no further record
   */
  record FeedPage(
      List<ChangedRow> changes,
      long nextSequence,
      int nextChecksum,
      long watermark,
      boolean isAtEnd)
      implements Reply {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(62);
      writer.writeList(changes);
      writer.writeLong(nextSequence);
      FeedChecksums.writeChecksum(nextChecksum, writer);
      writer.writeLong(watermark);
      writer.writeBoolean(isAtEnd);
    }
  }

  /** The feeds of a shard, without the deleted ones. */
  record FeedList(List<FeedSummary> feeds) implements Reply {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(63);
      writer.writeList(feeds);
    }
  }

  /** See {@link Request.GetFreshVersion}. */
  record VersionReply(long version) implements Reply {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(29);
      writer.writeLong(version);
    }
  }

  /** The highest {@link VersionReply} of all data shards other than {@code silentShardIds}. */
  record ClusterVersionReply(long version, List<Integer> silentShardIds) implements Reply {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(30);
      writer.writeLong(version);
      writer.writeIntList(silentShardIds);
    }
  }

  /** The shard has committed a pin at or below {@code version}, or the pin's removal. */
  record PinReply(long version) implements Reply {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(7);
      writer.writeLong(version);
    }
  }

  /**
   * The queue for a key's intent is longer than the request may wait. Nothing was read, and the
   * intents that this request had acquired are released.
   */
  record KeyOverloaded(Key key, int expectedWaitMicros) implements Reply {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(8);
      key.encode(writer);
      writer.writeVarLong(expectedWaitMicros);
    }
  }

  /** A hash of one replica's logical state after the log entry {@code appliedIndex}. */
  record ChecksumReply(long appliedIndex, long checksum) implements Reply {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(9);
      writer.writeLong(appliedIndex);
      writer.writeLong(checksum);
    }
  }

  /**
   * The oldest undecided votes of a shard, in descending order of age.
   *
   * @param omittedCount the votes of the requested age beyond {@link #MAX_VOTE_COUNT}
   */
  record UndecidedReply(List<UndecidedVote> votes, int omittedCount) implements Reply {
    public static final int MAX_VOTE_COUNT = 100;

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(20);
      writer.writeList(votes);
      writer.writeVarLong(omittedCount);
    }
  }

  /**
   * Answers {@link Request.UpdateTicket}.
   *
   * @param arbiterNanos the sender's monotonic clock
   */
  record TicketReply(long ticketId, PromiseStatus status, long arbiterNanos) implements Reply {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(45);
      writer.writeLong(ticketId);
      writer.writeEnum(status);
      writer.writeLong(arbiterNanos);
    }
  }

  /** The restore record that the shard has committed. */
  record RestoreReply(RestoreRecord record) implements Reply {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(10);
      record.encode(writer);
    }
  }

  /** A {@link Request.Guarded} request was not served. It may be sent again with {@code nonce}. */
  record StaleNonce(long nonce) implements Reply {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(11);
      writer.writeLong(nonce);
    }
  }

  static boolean isReadOrStateType(int type) {
    return type == 2 || type == 3;
  }

  static Reply decode(BinaryReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case 0 ->
          new MapReply(
              ClusterMap.decode(reader),
              reader.readVarLong(),
              reader.getFormatVersion() >= FormatRange.VERSION_7
                  ? reader.readLong()
                  : OwnedIds.NO_SEED);
      case 1 -> new StatusReply(NodeStatus.decode(reader));
      case 2 -> {
        boolean isVersionInDoubt = reader.readBoolean();
        long maxReaderVersion = reader.readVarLong();
        yield new ReadReply(
            reader.readList(ReadResult::decode), isVersionInDoubt, maxReaderVersion);
      }
      case 3 -> new StateReply(ParticipantState.decode(reader));
      case 4 -> new WatermarkReply(reader.readNonNegativeLong(), reader.readNonNegativeLong());
      case 5 ->
          new Failure(
              reader.readEnum(ErrorCode.values()), reader.readVarInt(), reader.readString());
      case 6 ->
          new ScanReply(
              reader.readList(ScannedRow::decode),
              reader.readNullable(Key::decode),
              reader.readNonNegativeLong(),
              reader.readNonNegativeLong(),
              reader.readBoolean(),
              reader.getFormatVersion() >= FormatRange.VERSION_7 && reader.readBoolean());
      case 7 -> new PinReply(reader.readNonNegativeLong());
      case 8 -> new KeyOverloaded(Key.decode(reader), reader.readVarInt());
      case 61 ->
          new FeedStart(
              reader.readNonNegativeLong(),
              reader.readNonNegativeLong(),
              FeedChecksums.readChecksum(reader),
              reader.readNonNegativeLong());
      case 62 ->
          new FeedPage(
              reader.readList(ChangedRow::decode),
              reader.readNonNegativeLong(),
              FeedChecksums.readChecksum(reader),
              reader.readNonNegativeLong(),
              reader.readBoolean());
      case 63 -> new FeedList(reader.readList(FeedSummary::decode));
      case 9 -> new ChecksumReply(reader.readNonNegativeLong(), reader.readLong());
      case 10 -> new RestoreReply(RestoreRecord.decode(reader));
      case 11 -> new StaleNonce(reader.readLong());
      case 20 -> new UndecidedReply(reader.readList(UndecidedVote::decode), reader.readVarInt());
      case 45 ->
          new TicketReply(reader.readLong(), PromiseStatus.decode(reader), reader.readLong());
      case 30 ->
          new ClusterVersionReply(
              reader.readNonNegativeLong(), reader.readList(BinaryReader::readVarInt));
      case 29 -> new VersionReply(reader.readNonNegativeLong());
      default -> throw new MalformedDataException("unknown reply type " + type);
    };
  }
}
