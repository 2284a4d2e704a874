package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.message.ChangedRow;
import io.intervalkv.storage.state.ShardState;
import io.intervalkv.storage.state.StoredRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicated change feeds of a shard. It copies each installed row into the next {@link
 * FeedRecord} of the feeds that cover its key. The versions of one key are installed in ascending
 * order, so its changes have that order too.
 */
public final class FeedLedger {
  private final ShardState store;
  private final HashRange range;
  private final List<OpenFeed> feeds = new ArrayList<>();
  private byte @Nullable [] partition;

  /** A feed with the changes of its unfinished record. */
  private final class OpenFeed {
    FeedState state;
    final List<ChangedRow> changes = new ArrayList<>();
    long maxVersion;
    int sizeBytes;

    OpenFeed(FeedState state) {
      this.state = state;
    }

    void addChange(ChangedRow change) {
      changes.add(change);
      maxVersion = Math.max(maxVersion, change.version());
      sizeBytes += change.getSizeBytes();
      if (sizeBytes >= FeedRecord.TARGET_BYTES) {
        finishRecord();
      }
    }

    void finishRecord() {
      if (!changes.isEmpty()) {
        byte[] row = new FeedRecord(state.watermark(), changes).encodeRow();
        store.putRow(createKey(state, state.nextSequence()), FeedRecord.ROW_VERSION, row, 0);
        state = state.addRecord(maxVersion);
        changes.clear();
        sizeBytes = 0;
      }
    }
  }

  FeedLedger(ShardState store, HashRange range, List<FeedState> states) {
    this.store = store;
    this.range = range;
    states.forEach(state -> feeds.add(new OpenFeed(state)));
  }

  /** Returns whether there is no feed, and no deleted one has rows left. */
  public boolean isEmpty() {
    return feeds.isEmpty();
  }

  /** Returns the feed of {@code namespace}, unless it is absent or deleted. */
  public @Nullable FeedState findFeed(String namespace) {
    return feeds.stream()
        .map(feed -> feed.state)
        .filter(state -> !state.isDeleted() && state.namespace().equals(namespace))
        .findFirst()
        .orElse(null);
  }

  public long countFeeds() {
    return feeds.stream().filter(feed -> !feed.state.isDeleted()).count();
  }

  public Key createKey(FeedState feed, long sequence) {
    if (partition == null) {
      partition = FeedRecord.findPartition(range);
    }
    return FeedRecord.createKey(partition, feed.feedId(), sequence);
  }

  /** Returns a listener that records each row, and passes it to {@code nextListener}. */
  RowListener createRecorder(@Nullable RowListener nextListener) {
    return (key, previousVersion, version, source, valueOffset, valueLength) -> {
      for (OpenFeed feed : feeds) {
        if (feed.state.coversKey(key)) {
          byte[] value =
              valueLength == StoredRow.ABSENT
                  ? null
                  : Arrays.copyOfRange(source, valueOffset, valueOffset + valueLength);
          feed.addChange(new ChangedRow(key, version, value));
        }
      }
      if (nextListener != null) {
        nextListener.handleRow(key, previousVersion, version, source, valueOffset, valueLength);
      }
    };
  }

  /** Writes the unfinished records, and returns the feeds for the shard's header. */
  List<FeedState> finishRecords() {
    if (feeds.isEmpty()) {
      return List.of();
    }
    feeds.forEach(OpenFeed::finishRecord);
    return feeds.stream().map(feed -> feed.state).toList();
  }

  /**
   * @param feedId that of the feed, if it is new
   * @param maxVersion at or above each row that the shard has installed
   */
  void applySetFeed(ShardCommand.SetFeed command, long feedId, long maxVersion) {
    finishRecords();
    for (OpenFeed feed : feeds) {
      if (!feed.state.isDeleted() && feed.state.namespace().equals(command.namespace())) {
        feed.state = feed.state.withRetention(command.retentionMicros());
        return;
      }
    }
    if (command.retentionMicros() > 0) {
      FeedHistory history = new FeedHistory(List.of(new FeedHistory.Checkpoint(0, 0, maxVersion)));
      feeds.add(
          new OpenFeed(
              new FeedState(
                  command.namespace(),
                  feedId,
                  command.retentionMicros(),
                  history,
                  /* deletedSequence= */ 0,
                  /* nextSequence= */ 0,
                  maxVersion,
                  /* watermark= */ 0)));
    }
  }

  /** {@code pendingChanges} has a lower bound of each version that the shard may still install. */
  void applyAdvanceFeeds(ShardCommand.AdvanceFeeds command, List<PendingChange> pendingChanges) {
    finishRecords();
    for (OpenFeed feed : feeds) {
      FeedState oldState = feed.state;
      long watermark =
          pendingChanges.stream()
              .filter(change -> oldState.coversKey(change.key))
              .mapToLong(change -> change.minVersion - 1)
              .reduce(command.promisedVersion(), Math::min);
      feed.state = oldState.advanceTo(command, watermark);
      for (long sequence = oldState.deletedSequence();
          sequence < feed.state.deletedSequence();
          sequence++) {
        store.putRow(
            createKey(oldState, sequence),
            FeedRecord.ROW_VERSION + 1,
            null,
            FeedRecord.ROW_VERSION);
      }
    }
    feeds.removeIf(
        feed ->
            feed.state.isDeleted() && feed.state.deletedSequence() == feed.state.nextSequence());
  }

  /** A write or an add of an undecided vote, or an unsettled add. */
  record PendingChange(Key key, long minVersion) {}
}
