package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.FeedChecksums;
import io.intervalkv.protocol.FeedLimits;
import io.intervalkv.protocol.FeedNamespaces;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.message.FeedSummary;
import java.util.concurrent.TimeUnit;

/**
 * A shard's part of one change feed, apart from its {@link FeedRecord}s. Those have consecutive
 * sequence numbers.
 *
 * @param feedId the index of the log entry that has created the feed
 * @param retentionMicros 0 after the feed's deletion, while some of its rows remain
 * @param deletedSequence the rows before this one are deleted. It follows {@code history} in steps.
 * @param recordBytes the size of all records before {@code nextSequence}, deleted ones included,
 *     apart from those of format 6
 * @param checksum that of the last {@link FeedRecord}'s row
 * @param maxVersion at or above each change that precedes {@code nextSequence}
 * @param watermark no record from {@code nextSequence} on has a change at or below this version
 */
public record FeedState(
    String namespace,
    long feedId,
    long retentionMicros,
    FeedHistory history,
    long deletedSequence,
    long nextSequence,
    long recordBytes,
    int checksum,
    long maxVersion,
    long watermark)
    implements Encodable {
  /** Bounds the deletions of one command, beyond twice the records since the previous one. */
  private static final int BASE_DELETION_COUNT = 512;

  private static final int LOW_SPACE_DELETION_COUNT = 4096;

  /** A new cursor at the oldest change has this fraction of the retention for its first reads. */
  private static final int MARGIN_DIVISOR = 8;

  private static final long MAX_MARGIN_MICROS = TimeUnit.MINUTES.toMicros(10);

  public boolean isDeleted() {
    return retentionMicros == 0;
  }

  public FeedSummary createSummary() {
    FeedHistory.Checkpoint start = history.checkpoints().getFirst();
    return new FeedSummary(
        namespace,
        retentionMicros,
        start.maxVersion(),
        watermark,
        recordBytes - start.recordBytes());
  }

  boolean coversKey(Key key) {
    return !isDeleted()
        && (namespace.equals(FeedNamespaces.ALL) || namespace.equals(key.getNamespace()));
  }

  FeedState withRetention(long newMicros) {
    return new FeedState(
        namespace,
        feedId,
        newMicros,
        history,
        deletedSequence,
        nextSequence,
        recordBytes,
        checksum,
        maxVersion,
        watermark);
  }

  /** Returns the state after one more record, whose highest change has {@code recordVersion}. */
  FeedState addRecord(byte[] row, long recordVersion) {
    return new FeedState(
        namespace,
        feedId,
        retentionMicros,
        history,
        deletedSequence,
        nextSequence + 1,
        recordBytes + (FeedRecord.isChained(row) ? row.length : 0),
        FeedRecord.computeChecksum(row),
        Math.max(maxVersion, recordVersion),
        watermark);
  }

  /**
   * Applies the retention, and counts some more of the expired rows as deleted.
   *
   * @param hasMargin whether records outlast the retention, as they do from format 7 on
   */
  FeedState advanceTo(ShardCommand.AdvanceFeeds command, long newWatermark, boolean hasMargin) {
    FeedHistory.Checkpoint last = history.checkpoints().getLast();
    long maxDeletionCount =
        2 * (nextSequence - last.sequence())
            + (command.maxAgeMicros() < FeedLimits.MAX_RETENTION_MICROS
                ? LOW_SPACE_DELETION_COUNT
                : BASE_DELETION_COUNT);
    FeedHistory.Checkpoint present =
        new FeedHistory.Checkpoint(
            Math.max(command.elapsedMicros(), last.elapsedMicros()),
            nextSequence,
            recordBytes,
            checksum,
            maxVersion);
    long maxAgeMicros = Math.min(retentionMicros, command.maxAgeMicros());
    if (hasMargin && maxAgeMicros == retentionMicros) {
      maxAgeMicros += Math.min(retentionMicros / MARGIN_DIVISOR, MAX_MARGIN_MICROS);
    }
    FeedHistory newHistory = history.advanceTo(present, maxAgeMicros);
    return new FeedState(
        namespace,
        feedId,
        retentionMicros,
        newHistory,
        Math.min(newHistory.getFirstSequence(), deletedSequence + maxDeletionCount),
        nextSequence,
        recordBytes,
        checksum,
        maxVersion,
        Math.max(watermark, newWatermark));
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeString(namespace);
    writer.writeVarLong(feedId);
    writer.writeVarLong(retentionMicros);
    history.encode(writer);
    writer.writeVarLong(deletedSequence);
    writer.writeVarLong(nextSequence);
    if (writer.getFormatVersion() >= FormatRange.VERSION_7) {
      writer.writeVarLong(recordBytes);
    }
    FeedChecksums.writeChecksum(checksum, writer);
    writer.writeVarLong(maxVersion);
    writer.writeVarLong(watermark);
  }

  static FeedState decode(BinaryReader reader) {
    return new FeedState(
        reader.readString(),
        reader.readVarLong(),
        reader.readVarLong(),
        FeedHistory.decode(reader),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.getFormatVersion() >= FormatRange.VERSION_7 ? reader.readVarLong() : 0,
        FeedChecksums.readChecksum(reader),
        reader.readVarLong(),
        reader.readVarLong());
  }
}
