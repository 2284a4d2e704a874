package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.FeedChecksums;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The replicated change feeds of a shard. It copies each installed row into the next {@link
 * FeedRecord} of the feeds that cover its key. The versions of one key are installed in ascending
 * order, so its changes have that order too.
 *
 * <p>A record stays open in the header until it is full, a watermark follows it, or a consumer asks
 * for it. Large records go to blob files, which compactions do not rewrite. In format 6, each log
 * entry ends its records. All replicas must divide the changes equally.
 */
public final class FeedLedger {
  private final ShardRecords records;
  private final List<OpenFeed> feeds = new ArrayList<>();
  private final IntSupplier formatVersion;

  /**
   * A feed between two log entries, as the shard's header stores it. Another thread encodes it.
   *
   * @param openChanges begins with the {@code openBytes} of the unfinished record, which never
   *     change
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record StoredFeed(FeedState state, byte[] openChanges, int openBytes, long openMaxVersion)
      implements Encodable {
    @Override
    public void encode(BinaryWriter writer) {
      state.encode(writer);
      if (writer.getFormatVersion() >= FormatRange.VERSION_7) {
        writer.writeVarLong(openBytes);
        writer.writeRawBytes(openChanges, 0, openBytes);
        writer.writeVarLong(openMaxVersion);
      }
    }

    static StoredFeed decode(BinaryReader reader) {
      FeedState state = FeedState.decode(reader);
      if (reader.getFormatVersion() < FormatRange.VERSION_7) {
        return new StoredFeed(state, new byte[0], 0, 0);
      }
      byte[] openChanges = reader.readBytes();
      return new StoredFeed(state, openChanges, openChanges.length, reader.readVarLong());
    }
  }

  /** A feed with the changes of its unfinished record. */
  private final class OpenFeed {
    FeedState state;
    BinaryWriter changes = new BinaryWriter();
    long maxVersion;

    // Only format 6 uses these.
    int changeCount;
    int unencodedBytes;

    OpenFeed(FeedState state) {
      this.state = state;
    }

    void addChange(Key key, long version, byte[] source, int valueOffset, int valueLength) {
      FeedRecord.writeChange(changes, key, version, source, valueOffset, valueLength);
      maxVersion = Math.max(maxVersion, version);
      changeCount++;
      unencodedBytes += key.getEncodedLength() + Long.BYTES + Math.max(valueLength, 0);
      if ((isChained() ? changes.getSize() : unencodedBytes) >= FeedRecord.TARGET_BYTES) {
        finishRecord();
      }
    }

    void finishRecord() {
      if (changes.getSize() > 0) {
        byte[] row =
            isChained()
                ? FeedRecord.encodeRow(state.checksum(), state.watermark(), changes)
                : FeedRecord.encodeUnchainedRow(state.watermark(), changeCount, changes);
        changeCount = 0;
        unencodedBytes = 0;
        records.putRecord(createKey(state, state.nextSequence()), row);
        state = state.addRecord(row, maxVersion);
        // Format 6 does not store it, so a replica that has restarted would have another header.
        maxVersion = 0;
        // An earlier header may still refer to the old array.
        changes = new BinaryWriter(Math.min(row.length, FeedRecord.TARGET_BYTES) * 9 / 8);
      }
    }
  }

  FeedLedger(ShardRecords records, List<StoredFeed> storedFeeds, IntSupplier formatVersion) {
    this.records = records;
    this.formatVersion = formatVersion;
    for (StoredFeed stored : storedFeeds) {
      OpenFeed feed = new OpenFeed(stored.state);
      feed.changes.writeRawBytes(stored.openChanges, 0, stored.openBytes);
      feed.maxVersion = stored.openMaxVersion;
      feeds.add(feed);
    }
  }

  private boolean isChained() {
    return formatVersion.getAsInt() >= FormatRange.VERSION_7;
  }

  /** Returns whether there is no feed, and no deleted one has rows left. */
  public boolean isEmpty() {
    return feeds.isEmpty();
  }

  /** Returns the feed of {@code namespace}, unless it is absent or deleted. */
  public @Nullable FeedState findFeed(String namespace) {
    return listFeeds().stream()
        .filter(state -> state.namespace().equals(namespace))
        .findFirst()
        .orElse(null);
  }

  /** Omits the deleted feeds. */
  public List<FeedState> listFeeds() {
    return feeds.stream().map(feed -> feed.state).filter(state -> !state.isDeleted()).toList();
  }

  public Key createKey(FeedState feed, long sequence) {
    return records.createKey(feed.feedId(), sequence);
  }

  /** Returns a listener that records each row, and passes it to {@code nextListener}. */
  RowListener createRecorder(@Nullable RowListener nextListener) {
    return (key, previousVersion, version, source, valueOffset, valueLength) -> {
      for (OpenFeed feed : feeds) {
        if (feed.state.coversKey(key)) {
          feed.addChange(key, version, source, valueOffset, valueLength);
        }
      }
      if (nextListener != null) {
        nextListener.handleRow(key, previousVersion, version, source, valueOffset, valueLength);
      }
    };
  }

  /** Returns whether the feed of {@code namespace} has a change that is in no record yet. */
  public boolean hasOpenChanges(String namespace) {
    return feeds.stream()
        .anyMatch(feed -> feed.changes.getSize() > 0 && feed.state.namespace().equals(namespace));
  }

  /** Writes the unfinished record of the feed of {@code namespace}. */
  void finishRecord(String namespace) {
    feeds.stream()
        .filter(feed -> feed.state.namespace().equals(namespace))
        .forEach(OpenFeed::finishRecord);
  }

  /** Ends a log entry, and returns the feeds for the shard's header. */
  List<StoredFeed> finishEntry() {
    if (feeds.isEmpty()) {
      return List.of();
    }
    if (!isChained()) {
      feeds.forEach(OpenFeed::finishRecord);
    }
    List<StoredFeed> storedFeeds = new ArrayList<>(feeds.size());
    for (OpenFeed feed : feeds) {
      storedFeeds.add(
          new StoredFeed(
              feed.state, feed.changes.getBuffer(), feed.changes.getSize(), feed.maxVersion));
    }
    return storedFeeds;
  }

  /**
   * @param feedId that of the feed, if it is new
   * @param maxVersion at or above each row that the shard has installed
   */
  void applySetFeed(ShardCommand.SetFeed command, long feedId, long maxVersion) {
    if (isChained()) {
      finishRecord(command.namespace());
    } else {
      feeds.forEach(OpenFeed::finishRecord);
    }
    for (OpenFeed feed : feeds) {
      if (!feed.state.isDeleted() && feed.state.namespace().equals(command.namespace())) {
        feed.state = feed.state.withRetention(command.retentionMicros());
        return;
      }
    }
    if (command.retentionMicros() > 0) {
      // After a loss of commits, another feed can get the same id, but not at the same version.
      int checksum = isChained() ? Long.hashCode(maxVersion) : FeedChecksums.NO_CHECKSUM;
      FeedHistory history =
          new FeedHistory(List.of(new FeedHistory.Checkpoint(0, 0, 0, checksum, maxVersion)));
      feeds.add(
          new OpenFeed(
              new FeedState(
                  command.namespace(),
                  feedId,
                  command.retentionMicros(),
                  history,
                  /* deletedSequence= */ 0,
                  /* nextSequence= */ 0,
                  /* recordBytes= */ 0,
                  checksum,
                  maxVersion,
                  /* watermark= */ 0)));
    }
  }

  /** {@code pendingChanges} has a lower bound of each version that the shard may still install. */
  void applyAdvanceFeeds(ShardCommand.AdvanceFeeds command, List<PendingChange> pendingChanges) {
    for (OpenFeed feed : feeds) {
      feed.finishRecord();
      FeedState oldState = feed.state;
      long watermark =
          pendingChanges.stream()
              .filter(change -> oldState.coversKey(change.key))
              .mapToLong(change -> change.minVersion - 1)
              .reduce(command.promisedVersion(), Math::min);
      feed.state = oldState.advanceTo(command, watermark, /* hasMargin= */ isChained());
      for (long sequence = oldState.deletedSequence();
          sequence < feed.state.deletedSequence();
          sequence++) {
        records.deleteRecord(createKey(oldState, sequence));
      }
    }
    feeds.removeIf(
        feed ->
            feed.state.isDeleted() && feed.state.deletedSequence() == feed.state.nextSequence());
  }

  /** A write or an add of an undecided vote, or an unsettled add. */
  record PendingChange(Key key, long minVersion) {}
}
