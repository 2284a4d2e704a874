package io.intervalkv.storage.state;

import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineReader;
import io.intervalkv.storage.engine.KeySpace;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the row versions of one replica in the order of their row keys, however its batches
 * have grouped them into entries. It returns each version that a read at or above the gc version
 * can see, and the head of each other entry. A large value is read only if its entry is newer than
 * the gc version and may have several versions, or on request.
 */
final class VersionCursor implements AutoCloseable {
  /** One version of a key. */
  final class Row {
    final byte[] rowKey;

    /** False if garbage collection may delete this version. */
    final boolean isRequired;

    /** The next older stored version, or 0. It is known only above the gc version. */
    long previousVersion;

    /** An entry or a stub whose head is this version. */
    private final byte[] entry;

    private Row(byte[] rowKey, byte[] entry, boolean isRequired) {
      this.rowKey = rowKey;
      this.entry = entry;
      this.isRequired = isRequired;
    }

    /** Returns an entry that holds only this version. */
    byte[] readEntry() {
      return VersionChain.removeHistory(LargeEntries.resolveEntry(snapshot, rowKey, entry));
    }
  }

  private final EngineReader snapshot;
  private final ReplicaKeys keys;
  private final long gcVersion;
  private final byte[] startKey;
  private final byte[] endKey;

  /** Follows all versions of the key of {@link #endKey}. No seek steps over deletions beyond it. */
  private final byte[] seekEndKey;

  private final EngineCursor cursor;
  private final ArrayDeque<Row> loadedRows = new ArrayDeque<>();

  /** The key of the entry that {@link #cursor} is at, or null at {@link #seekEndKey}. */
  private byte @Nullable [] entryKey;

  /** The last loaded version that is its key's newest one at or below the gc version. */
  private byte[] baseRowKey = {};

  private long scannedBytes;

  /** Covers the row keys from {@code startKey} up to, but excluding, {@code endKey}. */
  VersionCursor(EngineReader snapshot, ReplicaKeys keys, byte[] startKey, byte[] endKey) {
    this.snapshot = snapshot;
    this.keys = keys;
    this.gcVersion = keys.readBounds(snapshot).gcVersion();
    this.startKey = startKey;
    this.endKey = endKey;
    this.seekEndKey =
        Arrays.equals(endKey, RowFormat.END_KEY)
            ? endKey
            : RowFormat.encodeRowKey(RowFormat.getUserKey(endKey), 0);
    this.cursor = snapshot.openCursor(KeySpace.ROWS);
  }

  /** Precedes the other calls. The entry before {@code startKey} may hold versions after it. */
  void seekStart() {
    boolean hasNewerEntry =
        startKey.length > 0 && cursor.seekLast(RowFormat.getUserKey(startKey), startKey);
    seekEntry(hasNewerEntry ? cursor.getKey() : startKey);
  }

  private void seekEntry(byte[] key) {
    entryKey = keys.seekRow(cursor, key, seekEndKey) ? cursor.getKey() : null;
  }

  /** Returns the next version without passing it, or null at the end. */
  @Nullable Row peekRow() {
    while (loadedRows.isEmpty() && entryKey != null && isBeforeEnd(entryKey)) {
      loadEntry(entryKey);
      loadedRows.removeIf(
          row -> Arrays.compareUnsigned(row.rowKey, startKey) < 0 || !isBeforeEnd(row.rowKey));
    }
    return loadedRows.peekFirst();
  }

  /** Passes the result of {@link #peekRow}. */
  void skipRow() {
    loadedRows.removeFirst();
  }

  long getScannedBytes() {
    return scannedBytes;
  }

  private boolean isBeforeEnd(byte[] rowKey) {
    return Arrays.compareUnsigned(rowKey, endKey) < 0;
  }

  private void loadEntry(byte[] headKey) {
    byte[] entry = cursor.getValue();
    if (cursor.next()) {
      entryKey = cursor.getKey();
    } else {
      int namespaceHash = RowFormat.getNamespaceHash(headKey);
      seekEntry(RowFormat.createKeyRange(namespaceHash, keys.hashRange()).endKey());
    }
    scannedBytes += headKey.length + entry.length;
    if (RowFormat.hasSameUserKey(headKey, baseRowKey)) {
      loadedRows.add(new Row(headKey, entry, false));
    } else if (RowFormat.getVersion(headKey) <= gcVersion) {
      addRow(headKey, entry);
    } else if (LargeEntries.getStubMinVersion(headKey, entry) == RowFormat.getVersion(headKey)) {
      linkToNextEntry(addRow(headKey, entry));
    } else {
      scannedBytes += LargeEntries.getStubValueLength(entry);
      loadChain(headKey, LargeEntries.resolveEntry(snapshot, headKey, entry));
    }
  }

  private void loadChain(byte[] headKey, byte[] entry) {
    byte[] userKey = RowFormat.getUserKey(headKey);
    VersionChain chain = new VersionChain(headKey, entry);
    Row row = addRow(headKey, entry);
    while (chain.getVersion() > gcVersion && chain.moveToOlder()) {
      row.previousVersion = chain.getVersion();
      row =
          addRow(
              RowFormat.encodeRowKey(userKey, chain.getVersion()),
              VersionChain.encodeEntry(chain.getValue()));
    }
    if (chain.getVersion() > gcVersion) {
      linkToNextEntry(row);
    }
  }

  /** {@code row} is the oldest version of the entry that {@link #cursor} has just left. */
  private void linkToNextEntry(Row row) {
    if (entryKey != null && RowFormat.hasSameUserKey(row.rowKey, entryKey)) {
      row.previousVersion = RowFormat.getVersion(entryKey);
    }
  }

  private Row addRow(byte[] rowKey, byte[] entry) {
    boolean isBase = RowFormat.getVersion(rowKey) <= gcVersion;
    if (isBase) {
      baseRowKey = rowKey;
    }
    Row row = new Row(rowKey, entry, !(isBase && VersionChain.startsWithTombstone(entry)));
    loadedRows.add(row);
    return row;
  }

  @Override
  public void close() {
    cursor.close();
  }
}
