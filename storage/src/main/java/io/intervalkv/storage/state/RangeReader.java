package io.intervalkv.storage.state;

import io.intervalkv.protocol.FeedNamespaces;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.message.ScannedRow;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineReader;
import io.intervalkv.storage.engine.KeySpace;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one page of a range of rows at one version. Runs on a reader thread. */
final class RangeReader implements AutoCloseable {
  /** The cost of visiting a row, in addition to its bytes, which bounds pages of tombstones. */
  private static final int ROW_OVERHEAD_BYTES = 32;

  /** Bounds the entries that one read decodes, whichever of their versions it returns. */
  private static final int MAX_READ_BYTES = 4 << 20;

  private static final PageLimits NO_PAGE = new PageLimits(1, 1);

  private final EngineReader engine;
  private final SkippingCursor cursor;
  private final BinaryWriter keyWriter = new BinaryWriter();
  private final long version;
  private final PageLimits limits;
  private final List<ScannedRow> rows = new ArrayList<>();
  private long maxVersion;
  private long visitedBytes;
  private long readBytes;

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
   * keys or bytes than those of a page are newer, it stops, and returns the lowest possible result.
   */
  static long findNextVersion(
      EngineReader engine, DeletedRangeIndex deletedRanges, KeyRange range, long version) {
    try (RangeReader reader = new RangeReader(engine, deletedRanges, version, NO_PAGE)) {
      return reader.findNextVersion(range);
    }
  }

  private long findNextVersion(KeyRange range) {
    HeadCursor heads = new HeadCursor(cursor, range.startKey(), range.endKey(), false);
    long nextVersion = 0;
    int newerCount = 0;
    while (heads.moveToNextKey()) {
      if (RowFormat.getVersion(heads.getRowKey()) > version) {
        if (++newerCount > Limits.MAX_PAGE_ROW_COUNT || readBytes >= MAX_READ_BYTES) {
          return version + 1;
        }
        long keyVersion = findNextKeyVersion(heads);
        nextVersion = nextVersion == 0 ? keyVersion : Math.min(nextVersion, keyVersion);
      }
    }
    return nextVersion;
  }

  /** Searches the entry of the current key that has the lowest head above the version. */
  private long findNextKeyVersion(HeadCursor heads) {
    if (heads.hasOlderEntry()) {
      byte[] userKey = RowFormat.getUserKey(heads.getRowKey());
      EngineCursor history = getHistoryCursor();
      if (history.seekLast(userKey, RowFormat.encodeRowKey(userKey, version))) {
        return findNextEntryVersion(history.getKey(), history.getValue());
      }
    }
    return findNextEntryVersion(heads.getRowKey(), heads.getEntry());
  }

  private long findNextEntryVersion(byte[] rowKey, byte[] entry) {
    long nextVersion = LargeEntries.getStubMinVersion(rowKey, entry);
    if (nextVersion <= version) {
      VersionChain chain = loadChain(rowKey, entry);
      do {
        nextVersion = chain.getVersion();
      } while (chain.moveToOlder() && chain.getVersion() > version);
    }
    return nextVersion;
  }

  private VersionChain loadChain(byte[] rowKey, byte[] entry) {
    byte[] completeEntry = LargeEntries.resolveEntry(engine, rowKey, entry);
    readBytes += completeEntry.length;
    return new VersionChain(rowKey, completeEntry);
  }

  private EngineCursor getHistoryCursor() {
    if (historyCursor == null) {
      historyCursor = engine.openCursor(KeySpace.ROWS);
    }
    return historyCursor;
  }

  RowPage readPartition(ScanRange range, boolean isReverse) {
    return readRange(RowFormat.createKeyRange(range), range.partition().getNamespace(), isReverse);
  }

  /** Reads the rows of {@code namespace}, or of any if it is null, in {@code range}. */
  RowPage readRange(KeyRange range, @Nullable String namespace, boolean isReverse) {
    HeadCursor heads = new HeadCursor(cursor, range.startKey(), range.endKey(), isReverse);
    Key lastKey = null;
    long startPosition = -1;
    while (heads.moveToNextKey()) {
      Key key = RowFormat.decodeKey(heads.getRowKey(), keyWriter);
      if (FeedNamespaces.isRecordKey(key) && !FeedNamespaces.RECORDS.equals(namespace)) {
        // Only the shard itself reads these rows. Each shard has one partition of them.
        heads.skipToKey(RowFormat.encodePartitionEnd(key));
        continue;
      }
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
      if (finishKey(key)
          && (lastKey != null || position - startPosition > EnumerationPlanner.MIN_HASH_GAP)) {
        return createPage(
            lastKey != null
                ? lastKey
                : EnumerationPlanner.findKeyBetween(namespace, startPosition, position));
      }
      heads.skipToKey(RowFormat.encodePartitionEnd(key));
    }
    return createPage(null);
  }

  private RowPage createPage(@Nullable Key lastKey) {
    return new RowPage(rows, lastKey, Math.max(maxVersion, cursor.getMaxSkippedVersion()));
  }

  /** Reads the rows of {@code namespace} in {@code hashRange} after {@code afterKey}. */
  RowPage readNamespace(
      EnumerationPlanner planner, String namespace, HashRange hashRange, @Nullable Key afterKey) {
    return readNamespaceHash(
        planner, RowFormat.computeNamespaceHash(namespace), namespace, hashRange, afterKey);
  }

  /** Reads the rows in {@code hashRange} after {@code afterKey}, by ascending namespace hash. */
  RowPage readAllNamespaces(
      EnumerationPlanner planner, HashRange hashRange, @Nullable Key afterKey) {
    Integer namespaceHash =
        afterKey == null
            ? findNamespaceHash(planner, 0)
            : Integer.valueOf(RowFormat.computeNamespaceHash(afterKey.getNamespace()));
    for (Key startKey = afterKey; namespaceHash != null; startKey = null) {
      RowPage page = readNamespaceHash(planner, namespaceHash, null, hashRange, startKey);
      if (page.lastKey() != null) {
        return page;
      }
      if (limitKey != null || namespaceHash == -1) {
        break;
      }
      namespaceHash = findNamespaceHash(planner, namespaceHash + 1);
    }
    return createPage(limitKey);
  }

  /** Returns the first hash from {@code minHash} that may have rows, or null if none has. */
  private @Nullable Integer findNamespaceHash(EnumerationPlanner planner, int minHash) {
    Integer endHash = planner.findSeekEnd(minHash);
    byte[] endKey = endHash == null ? RowFormat.END_KEY : RowFormat.encodePrefix(endHash, 0);
    return cursor.seek(RowFormat.encodePrefix(minHash, 0), endKey)
        ? Integer.valueOf(RowFormat.getNamespaceHash(cursor.getKey()))
        : endHash;
  }

  /** Reads the rows of {@code namespace}, or of any with {@code namespaceHash} if it is null. */
  private RowPage readNamespaceHash(
      EnumerationPlanner planner,
      int namespaceHash,
      @Nullable String namespace,
      HashRange hashRange,
      @Nullable Key afterKey) {
    KeyRange allKeys = RowFormat.createKeyRange(namespaceHash, hashRange);
    byte[] startKey =
        afterKey == null
            ? allKeys.startKey()
            : RowFormat.encodeRowKey(RowFormat.encodeUserKey(afterKey), 0);
    EnumerationPlanner.PageEnd end =
        namespace == null || EnumerationPlanner.canFindKey(namespace)
            ? planner.findPageEnd(startKey, hashRange.end())
            : null;
    byte[] endKey =
        end == null ? allKeys.endKey() : RowFormat.encodePrefix(namespaceHash, end.endPosition());
    int previousRowCount = rows.size();
    RowPage page = readRange(new KeyRange(KeySpace.ROWS, startKey, endKey), namespace, false);
    if (end == null || page.lastKey() != null) {
      return page;
    }
    if (rows.size() > previousRowCount
        && Integer.toUnsignedLong(rows.getLast().key().getHashPosition()) >= end.position()) {
      return createPage(rows.getLast().key());
    }
    return createPage(
        EnumerationPlanner.findKeyBetween(
            namespace == null ? EnumerationPlanner.findNamespace(namespaceHash) : namespace,
            end.position(),
            end.endPosition()));
  }

  /** Starts at the newest entry of a key, and returns null if it has no row at the version. */
  private @Nullable VersionChain findVisibleVersion(HeadCursor heads) {
    VersionChain chain = findVersionInEntry(heads.getRowKey(), heads.getEntry());
    if (chain != null || !heads.hasOlderEntry()) {
      return chain;
    }
    return RowLookup.seekVersion(
        getHistoryCursor(),
        RowFormat.getUserKey(heads.getRowKey()),
        version,
        this::findVersionInEntry);
  }

  private @Nullable VersionChain findVersionInEntry(byte[] rowKey, byte[] entry) {
    if (LargeEntries.getStubMinVersion(rowKey, entry) > version) {
      return null;
    }
    VersionChain chain = loadChain(rowKey, entry);
    return chain.moveToVersion(version) ? chain : null;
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
    if (rows.size() >= limits.maxRowCount()
        || visitedBytes >= limits.targetBytes()
        || readBytes >= MAX_READ_BYTES) {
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
