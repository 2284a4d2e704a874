package io.intervalkv.storage.state;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.storage.engine.EngineReader;
import io.intervalkv.storage.engine.KeySpace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Compares the row versions that a receiver has listed with those of the source. The answer has the
 * required versions that the list lacks, and the deletions of the listed ones that are not
 * required. Versions are immutable, so no value is compared. The source has applied at least as
 * much as the receiver had, so it lacks a listed version only if that is garbage.
 */
final class RowComparison implements ChunkSource {
  /**
   * A list also ends once its scanned entries, or its whole keys, have this multiple of its size.
   */
  private static final int MAX_LIST_SCAN_FACTOR = 64;

  private static final byte[] DELETION = {};

  private final ReplicaKeys keys;
  private final byte[] endKey;
  private final KeyRange range;

  /** Stays compressed, since the whole keys can be hundreds of times as large. */
  private final BinaryReader list;

  /** The next key of {@link #list}, or null after the last one. */
  private byte @Nullable [] listedKey;

  private byte[] nextKey;

  private RowComparison(ReplicaKeys keys, KeyRange range, BinaryReader list) {
    this.keys = keys;
    this.nextKey = range.startKey();
    this.endKey = range.endKey();
    this.range = range;
    this.list = list;
    readListedKey();
  }

  private void readListedKey() {
    if (!list.hasRemaining()) {
      listedKey = null;
      return;
    }
    byte[] previousKey = Objects.requireNonNullElse(listedKey, range.startKey());
    listedKey = KeyCompression.readKey(previousKey, range, listedKey == null, list);
    if (!keys.isRowKey(listedKey)) {
      throw new MalformedDataException("a query lists a row that is invalid for " + keys);
    }
  }

  /** Lists the receiver's versions from {@code startKey} on, in about {@code targetBytes}. */
  static void encodeQuery(
      EngineReader snapshot,
      ReplicaKeys keys,
      byte[] startKey,
      int targetBytes,
      BinaryWriter writer) {
    BinaryWriter list = new BinaryWriter();
    try (VersionCursor cursor = new VersionCursor(snapshot, keys, startKey, RowFormat.END_KEY)) {
      cursor.seekStart();
      byte[] previousKey = startKey;
      long keyBytes = 0;
      VersionCursor.Row row;
      while ((row = cursor.peekRow()) != null
          && (list.getSize() == 0
              || (list.getSize() < targetBytes
                  && Math.max(cursor.getScannedBytes(), keyBytes)
                      < (long) MAX_LIST_SCAN_FACTOR * targetBytes))) {
        KeyCompression.writeKey(previousKey, row.rowKey, list);
        previousKey = row.rowKey;
        keyBytes += row.rowKey.length;
        cursor.skipRow();
      }
      writer.writeEnum(QueryType.ROWS);
      writer.writeBytes(startKey);
      writer.writeBytes(row == null ? RowFormat.END_KEY : row.rowKey);
      writer.writeRawBytes(list.getBuffer(), 0, list.getSize());
    }
  }

  static RowComparison decodeQuery(BinaryReader reader, ReplicaKeys keys) {
    KeyRange range = keys.checkRepairRange(KeySpace.ROWS, reader.readBytes(), reader.readBytes());
    RowComparison comparison = new RowComparison(keys, range, reader.duplicate());
    // An invalid list fails here, and not in the middle of the answer.
    RowComparison validation = new RowComparison(keys, range, reader);
    while (validation.listedKey != null) {
      validation.readListedKey();
    }
    return comparison;
  }

  @Override
  public SnapshotChunk readChunk(EngineReader snapshot, int targetBytes) {
    byte[] startKey = nextKey;
    List<RepairChunk.Difference> differences = new ArrayList<>();
    long sentBytes = 0;
    try (VersionCursor cursor = new VersionCursor(snapshot, keys, startKey, endKey)) {
      cursor.seekStart();
      nextKey = findNextKey(cursor);
      boolean isFull = false;
      while (!isFull && !Arrays.equals(nextKey, endKey)) {
        RepairChunk.Difference difference = compareVersion(nextKey, cursor);
        if (difference != null) {
          differences.add(difference);
          sentBytes += difference.key().length + difference.entry().length;
        }
        isFull =
            sentBytes >= targetBytes
                || cursor.getScannedBytes() >= (long) MAX_SCAN_FACTOR * targetBytes;
        nextKey = findNextKey(cursor);
      }
      RepairChunk chunk =
          new RepairChunk(RepairProgress.Phase.ROWS, startKey, nextKey, differences);
      return new SnapshotChunk(
          chunk.encodeToBytes(), Arrays.equals(nextKey, endKey), cursor.getScannedBytes());
    }
  }

  /** Returns the lowest remaining row key of either replica, or {@link #endKey}. */
  private byte[] findNextKey(VersionCursor cursor) {
    VersionCursor.Row row = cursor.peekRow();
    byte[] otherKey = Objects.requireNonNullElse(listedKey, endKey);
    return row != null && Arrays.compareUnsigned(row.rowKey, otherKey) < 0 ? row.rowKey : otherKey;
  }

  /** Passes {@code rowKey} on both sides, and returns their difference, if any. */
  private RepairChunk.@Nullable Difference compareVersion(byte[] rowKey, VersionCursor cursor) {
    boolean isListed = Arrays.equals(listedKey, rowKey);
    if (isListed) {
      readListedKey();
    }
    VersionCursor.Row row = cursor.peekRow();
    if (row != null && Arrays.equals(row.rowKey, rowKey)) {
      cursor.skipRow();
      if (row.isRequired) {
        return isListed
            ? null
            : new RepairChunk.Difference(rowKey, row.readEntry(), row.previousVersion);
      }
    }
    return isListed ? new RepairChunk.Difference(rowKey, DELETION, 0) : null;
  }
}
