package io.intervalkv.storage.state;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.message.ScannedRow;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineReader;
import io.intervalkv.storage.engine.KeySpace;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one page of a range of rows at one version. Runs on a reader thread. */
final class RangeReader implements AutoCloseable {
  /** The cost of visiting a row, in addition to its bytes, which bounds pages of tombstones. */
  private static final int ROW_OVERHEAD_BYTES = 32;

  /** {@link #findKeyBetween} then needs at most about a million attempts. */
  private static final long MIN_HASH_GAP = 4096;

  private final EngineReader engine;
  private final SkippingCursor cursor;
  private final BinaryWriter keyWriter = new BinaryWriter();
  private final long version;
  private final PageLimits limits;
  private final List<ScannedRow> rows = new ArrayList<>();
  private long maxVersion;
  private long visitedBytes;

  /** The key with which the page became full, or null. */
  private @Nullable Key limitKey;

  /** Searches the older entries of a key. Opened on demand. */
  private @Nullable EngineCursor historyCursor;

  RangeReader(
      EngineReader engine, DeletedRangeIndex deletedRanges, long version, PageLimits limits) {
    this.engine = engine;
    this.cursor = new SkippingCursor(engine.openCursor(KeySpace.ROWS), deletedRanges, version);
    this.version = version;
    this.limits = limits;
  }

  /**
   * Returns the lowest version above {@code version} of any row in {@code range}, or 0. If more
   * entries than those of a page are newer, it stops, and returns the lowest possible result.
   */
  static long findNextVersion(
      EngineReader engine, DeletedRangeIndex deletedRanges, KeyRange range, long version) {
    try (EngineCursor cursor =
        new SkippingCursor(engine.openCursor(KeySpace.ROWS), deletedRanges, version)) {
      return findNextVersion(LargeEntries.resolveCursor(engine, cursor), range, version);
    }
  }

  private static long findNextVersion(EngineCursor cursor, KeyRange range, long version) {
    long nextVersion = 0;
    int newerCount = 0;
    for (boolean isValid = cursor.seek(range.startKey(), range.endKey());
        isValid;
        isValid = cursor.next()) {
      byte[] rowKey = cursor.getKey();
      if (RowFormat.getVersion(rowKey) > version) {
        if (++newerCount > Limits.MAX_PAGE_ROW_COUNT) {
          return version + 1;
        }
        VersionChain chain = new VersionChain(rowKey, cursor.getValue());
        do {
          if (nextVersion == 0 || chain.getVersion() < nextVersion) {
            nextVersion = chain.getVersion();
          }
        } while (chain.moveToOlder() && chain.getVersion() > version);
      }
    }
    return nextVersion;
  }

  /** Reads the rows of {@code namespace}, or of any if it is null, in {@code range}. */
  RowPage readRange(KeyRange range, @Nullable String namespace, boolean isReverse) {
    HeadCursor heads = new HeadCursor(cursor, range.startKey(), range.endKey(), isReverse);
    Key lastKey = null;
    long startPosition = -1;
    while (heads.moveToNextKey()) {
      Key key = RowFormat.decodeKey(heads.getRowKey(), keyWriter);
      if (namespace == null || key.getNamespace().equals(namespace)) {
        addRow(key, findVisibleVersion(heads));
        if (finishKey(key) && heads.hasNextKey()) {
          return createPage(key);
        }
        lastKey = key;
        continue;
      }
      // Namespaces whose hashes collide share a range.
      long position = Integer.toUnsignedLong(key.getHashPosition());
      startPosition = startPosition < 0 ? position : startPosition;
      if (finishKey(key) && (lastKey != null || position - startPosition > MIN_HASH_GAP)) {
        return createPage(
            lastKey != null ? lastKey : findKeyBetween(namespace, startPosition, position));
      }
      heads.skipToKey(RowFormat.encodePartitionEnd(key));
    }
    return createPage(null);
  }

  /**
   * Returns a key of {@code namespace} whose hash position is strictly between the given ones. A
   * cursor is a key of its own namespace, also after a page that has met only another one.
   */
  private static Key findKeyBetween(String namespace, long startPosition, long endPosition) {
    for (long number = 0; ; number++) {
      Key key =
          Key.of(namespace, ByteBuffer.allocate(Long.BYTES).putLong(number).array(), new byte[0]);
      long position = Integer.toUnsignedLong(key.getHashPosition());
      if (position > startPosition && position < endPosition) {
        return key;
      }
    }
  }

  private RowPage createPage(@Nullable Key lastKey) {
    return new RowPage(rows, lastKey, Math.max(maxVersion, cursor.getMaxSkippedVersion()));
  }

  /** Reads the rows in {@code hashRange} after {@code afterKey}, by ascending namespace hash. */
  RowPage readAllNamespaces(HashRange hashRange, @Nullable Key afterKey) {
    byte[] position =
        afterKey == null
            ? RowFormat.encodePrefix(0, 0)
            : RowFormat.encodeRowKey(RowFormat.encodeUserKey(afterKey), 0);
    while (cursor.seek(position, RowFormat.END_KEY)) {
      int namespaceHash = RowFormat.getNamespaceHash(cursor.getKey());
      KeyRange range = RowFormat.createKeyRange(namespaceHash, hashRange);
      if (Arrays.compareUnsigned(position, range.startKey()) > 0) {
        range = new KeyRange(KeySpace.ROWS, position, range.endKey());
      }
      readRange(range, null, false);
      if (limitKey != null || namespaceHash == -1) {
        break;
      }
      position = RowFormat.encodePrefix(namespaceHash + 1, 0);
    }
    return createPage(limitKey);
  }

  /** Starts at the newest entry of a key, and returns null if it has no row at the version. */
  private @Nullable VersionChain findVisibleVersion(HeadCursor heads) {
    byte[] rowKey = heads.getRowKey();
    VersionChain chain =
        new VersionChain(rowKey, LargeEntries.resolveEntry(engine, rowKey, heads.getEntry()));
    if (chain.moveToVersion(version)) {
      return chain;
    }
    if (!heads.hasOlderEntry()) {
      return null;
    }
    if (historyCursor == null) {
      historyCursor = LargeEntries.resolveCursor(engine, engine.openCursor(KeySpace.ROWS));
    }
    return RowLookup.seekVersion(historyCursor, RowFormat.getUserKey(rowKey), version);
  }

  private void addRow(Key key, @Nullable VersionChain chain) {
    if (chain == null) {
      return;
    }
    maxVersion = Math.max(maxVersion, chain.getVersion());
    byte[] value = chain.getValue();
    if (value != null) {
      visitedBytes += value.length;
      rows.add(new ScannedRow(key, chain.getVersion(), value));
    }
  }

  /** Accounts for a visited key, and returns whether the page is full. */
  private boolean finishKey(Key key) {
    visitedBytes += ROW_OVERHEAD_BYTES + key.getSizeBytes();
    if (rows.size() >= limits.maxRowCount() || visitedBytes >= limits.targetBytes()) {
      limitKey = key;
    }
    return limitKey != null;
  }

  @Override
  public void close() {
    cursor.close();
    if (historyCursor != null) {
      historyCursor.close();
    }
  }
}
