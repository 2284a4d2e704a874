package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.protocol.message.RestoreRecord;
import java.util.List;

/**
 * The scalar part of a shard's replicated state. Optional sections follow {@code pins}: each has a
 * tag byte, and is written only if it differs from its initial value. So a new section changes no
 * stored header.
 *
 * @param maxVersion the maximum of all commit versions and read barriers in the log
 * @param outcomeCreationTimes contains the creation time of each id that has a stored outcome. It
 *     must not be modified, because another thread encodes the header.
 * @param formatVersion that of the last {@link ShardCommand.SetFormatVersion}, if there was one
 */
record ShardHeader(
    long maxVersion,
    CreationTimeSet outcomeCreationTimes,
    LoggedBounds bounds,
    RetentionClock retentionClock,
    List<SnapshotPin> pins,
    EarlyCollection earlyCollection,
    RestoreRecord restore,
    List<FeedLedger.StoredFeed> feeds,
    long nextExpirySequence,
    int formatVersion)
    implements Encodable {
  static final ShardHeader INITIAL =
      new ShardHeader(
          0,
          new CreationTimeSet(),
          LoggedBounds.INITIAL,
          RetentionClock.INITIAL,
          List.of(),
          EarlyCollection.NONE,
          RestoreRecord.INITIAL,
          List.of(),
          0,
          FormatRange.NO_VERSION);

  private static final int RESTORE_TAG = 1;
  private static final int EARLY_COLLECTION_TAG = 2;
  private static final int RETENTION_CLOCK_TAG = 4;
  private static final int FEEDS_TAG = 5;
  private static final int EXPIRY_INDEX_TAG = 6;
  private static final int FORMAT_VERSION_TAG = 10;

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(maxVersion);
    outcomeCreationTimes.encode(writer);
    bounds.encode(writer);
    writer.writeList(pins);
    if (formatVersion != FormatRange.NO_VERSION) {
      writer.writeByte(FORMAT_VERSION_TAG);
      writer.writeVarLong(formatVersion);
    }
    if (restore.sequenceNumber() > 0) {
      writer.writeByte(RESTORE_TAG);
      restore.encode(writer);
    }
    if (earlyCollection.version() > 0) {
      writer.writeByte(EARLY_COLLECTION_TAG);
      earlyCollection.encode(writer);
    }
    if (!retentionClock.equals(RetentionClock.INITIAL)) {
      writer.writeByte(RETENTION_CLOCK_TAG);
      retentionClock.encode(writer);
    }
    if (!feeds.isEmpty()) {
      int outerVersion = writer.getFormatVersion();
      writer.writeByte(FEEDS_TAG);
      writer.setFormatVersion(formatVersion);
      writer.writeList(feeds);
      writer.setFormatVersion(outerVersion);
    }
    if (nextExpirySequence > 0) {
      writer.writeByte(EXPIRY_INDEX_TAG);
      writer.writeVarLong(nextExpirySequence);
    }
  }

  static ShardHeader decode(BinaryReader reader) {
    long maxVersion = reader.readLong();
    CreationTimeSet outcomeCreationTimes = CreationTimeSet.decode(reader);
    LoggedBounds bounds = LoggedBounds.decode(reader);
    List<SnapshotPin> pins = reader.readList(SnapshotPin::decode);
    RestoreRecord restore = INITIAL.restore;
    RetentionClock retentionClock = INITIAL.retentionClock;
    EarlyCollection earlyCollection = INITIAL.earlyCollection;
    List<FeedLedger.StoredFeed> feeds = INITIAL.feeds;
    long nextExpirySequence = INITIAL.nextExpirySequence;
    int formatVersion = INITIAL.formatVersion;
    while (reader.hasRemaining()) {
      int tag = reader.readByte();
      switch (tag) {
        case FORMAT_VERSION_TAG -> formatVersion = reader.readVarInt();
        case FEEDS_TAG -> {
          // The section with the format version precedes this one.
          reader.setFormatVersion(formatVersion);
          feeds = reader.readList(FeedLedger.StoredFeed::decode);
        }
        case EXPIRY_INDEX_TAG -> nextExpirySequence = reader.readVarLong();
        case RESTORE_TAG -> restore = RestoreRecord.decode(reader);
        case EARLY_COLLECTION_TAG -> earlyCollection = EarlyCollection.decode(reader);
        case RETENTION_CLOCK_TAG -> retentionClock = RetentionClock.decode(reader);
        default -> throw new MalformedDataException("unknown shard header section " + tag);
      }
    }
    return new ShardHeader(
        maxVersion,
        outcomeCreationTimes,
        bounds,
        retentionClock,
        pins,
        earlyCollection,
        restore,
        feeds,
        nextExpirySequence,
        formatVersion);
  }
}
