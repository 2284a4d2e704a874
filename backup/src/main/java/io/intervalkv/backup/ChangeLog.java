package io.intervalkv.backup;

import io.intervalkv.client.Change;
import io.intervalkv.client.FeedCursor;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.protocol.CrcSuffix;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The changes that follow the snapshot of a backup, in consecutively numbered segments. Each ends
 * with the feed cursor of the next one, and none is replaced. The segments through one of them have
 * each change at or below its cursor's watermark. Thread-safe.
 */
final class ChangeLog {
  /** A segment ends with the page of the feed at which it reaches this size. */
  static final int TARGET_SEGMENT_BYTES = 16 << 20;

  private static final int MAX_SEGMENT_BYTES = 4 * TARGET_SEGMENT_BYTES;
  private static final int TARGET_BLOCK_BYTES = 512 << 10;

  private final ObjectStore store;
  private final SnapshotToken snapshotToken;
  private final SegmentNames segmentNames;

  /** The blocks of a segment that is not yet stored. Confined to one thread at a time. */
  final class SegmentWriter {
    private final long segmentIndex;
    private final ByteArrayOutputStream content = new ByteArrayOutputStream();
    private long checksum;
    private long changeCount;

    private SegmentWriter(long segmentIndex) {
      this.segmentIndex = segmentIndex;
      this.checksum = computeInitialChecksum(segmentIndex);
    }

    void addChanges(List<Change> changes) {
      List<Change> block = new ArrayList<>();
      int blockBytes = 0;
      for (Change change : changes) {
        block.add(change);
        blockBytes += BlockFormat.estimateChangeBytes(change);
        if (blockBytes >= TARGET_BLOCK_BYTES) {
          addBlock(BlockFormat.encodeChanges(block, checksum));
          block.clear();
          blockBytes = 0;
        }
      }
      if (!block.isEmpty()) {
        addBlock(BlockFormat.encodeChanges(block, checksum));
      }
      changeCount += changes.size();
    }

    private void addBlock(BlockFormat.EncodedBlock block) {
      content.writeBytes(block.bytes());
      checksum = block.checksum();
    }

    long getSegmentIndex() {
      return segmentIndex;
    }

    int getSizeBytes() {
      return content.size();
    }

    long getChangeCount() {
      return changeCount;
    }

    void addTrailer(FeedCursor nextCursor) {
      addBlock(
          BlockFormat.encodeTrailer(
              new BlockFormat.Trailer(snapshotToken.toString(), changeCount, nextCursor.toString()),
              checksum));
    }

    /** See {@link ObjectStore#createObject}. It leaves no gap before this segment. */
    boolean storeSegment() throws IOException {
      checkPredecessor(segmentIndex);
      return store.createObject(
          segmentNames.formatChangesName(segmentIndex), content.toByteArray());
    }
  }

  ChangeLog(ObjectStore store, SnapshotToken snapshotToken, SegmentNames segmentNames) {
    this.store = store;
    this.snapshotToken = snapshotToken;
    this.segmentNames = segmentNames;
  }

  /** Counts a missing segment too, if a later one exists. */
  long countSegments() throws IOException {
    return store.listObjects().keySet().stream()
            .flatMapToLong(name -> segmentNames.findChangesIndex(name).stream())
            .max()
            .orElse(-1)
        + 1;
  }

  /** Like {@link #countSegments}, but throws if no time after some segment can be restored. */
  long countConsecutiveSegments() throws IOException {
    long segmentCount = countSegments();
    // A listing beside another writer can miss a segment that precedes one which it has.
    Set<String> names = store.listObjects().keySet();
    for (long index = 0; index < segmentCount; index++) {
      if (!names.contains(segmentNames.formatChangesName(index))) {
        throw new TransferException(
            "the backup cannot continue: %s is missing. It keeps the times before that segment; start another one in an empty location"
                .formatted(store.describeObject(segmentNames.formatChangesName(index))));
      }
    }
    return segmentCount;
  }

  /**
   * Throws an {@link IOException} while the store lacks its backup, as with an unmounted volume,
   * and a {@link TransferException} if it lacks the segment that precedes {@code segmentIndex}.
   */
  private void checkPredecessor(long segmentIndex) throws IOException {
    if (!BackupPlan.hasPinRecord(store, snapshotToken.pinId())
        && store.findSize(Manifest.OBJECT_NAME).isEmpty()) {
      throw new IOException(store.getLocation() + " no longer holds the backup");
    }
    if (segmentIndex > 0) {
      var _ = readCursor(segmentIndex - 1);
    }
  }

  /** Returns the first index from {@code segmentIndex} on that has no segment. */
  long findEnd(long segmentIndex) throws IOException {
    long index = segmentIndex;
    while (store.findSize(segmentNames.formatChangesName(index)).isPresent()) {
      index++;
    }
    return index;
  }

  SegmentWriter createWriter(long segmentIndex) {
    return new SegmentWriter(segmentIndex);
  }

  /** Returns the cursor after the changes of a segment. */
  FeedCursor readCursor(long segmentIndex) throws IOException {
    String name = segmentNames.formatChangesName(segmentIndex);
    try {
      BlockFormat.Trailer trailer = BlockFormat.readTrailer(store, name, readSize(name)).trailer();
      if (!trailer.snapshotToken().equals(snapshotToken.toString())) {
        throw new MalformedDataException("it belongs to another backup");
      }
      return FeedCursor.parse(trailer.nextCursor());
    } catch (MalformedDataException | IllegalArgumentException exception) {
      throw createDamageFailure(name, exception);
    }
  }

  /** Returns the highest version that the first {@code segmentCount} segments can restore. */
  long readWatermark(long segmentCount) throws IOException {
    return segmentCount == 0
        ? snapshotToken.version()
        : readCursor(segmentCount - 1).getWatermark();
  }

  /**
   * Returns how many of the first {@code segmentCount} segments have all changes through {@code
   * version}, or else {@code segmentCount}. A damaged segment counts as sufficient, so that it
   * fails only the versions that need it.
   */
  long countRequiredSegments(long version, long segmentCount) throws IOException {
    long lowCount = 0;
    long highCount = segmentCount;
    while (lowCount < highCount) {
      long middleCount = (lowCount + highCount) / 2;
      if (isBelowVersion(middleCount, version)) {
        lowCount = middleCount + 1;
      } else {
        highCount = middleCount;
      }
    }
    return lowCount;
  }

  private boolean isBelowVersion(long segmentCount, long version) throws IOException {
    try {
      return readWatermark(segmentCount) < version;
    } catch (TransferException _) {
      return false;
    }
  }

  /**
   * Checks a segment, passes the changes of each block to {@code visitor}, and returns its size.
   */
  int visitChanges(long segmentIndex, Consumer<List<Change>> visitor) throws IOException {
    String name = segmentNames.formatChangesName(segmentIndex);
    long sizeBytes = readSize(name);
    try {
      if (sizeBytes > MAX_SEGMENT_BYTES) {
        throw new MalformedDataException("it has " + sizeBytes + " bytes");
      }
      BlockFormat.decodeChangeSegment(
          ByteBuffer.wrap(store.readRange(name, 0, (int) sizeBytes)),
          computeInitialChecksum(segmentIndex),
          visitor);
      return (int) sizeBytes;
    } catch (MalformedDataException exception) {
      throw createDamageFailure(name, exception);
    }
  }

  /** A segment of another backup, or with another index, then fails at its first block. */
  private long computeInitialChecksum(long segmentIndex) {
    return Integer.toUnsignedLong(
        CrcSuffix.computeChecksum(
            (snapshotToken + segmentNames.formatChangesName(segmentIndex))
                .getBytes(StandardCharsets.UTF_8)));
  }

  private long readSize(String name) throws IOException {
    return store
        .findSize(name)
        .orElseThrow(() -> new TransferException(store.describeObject(name) + " is missing"));
  }

  private TransferException createDamageFailure(String name, RuntimeException cause) {
    return new TransferException(
        "%s is damaged: %s".formatted(store.describeObject(name), cause.getMessage()), cause);
  }
}
