package io.intervalkv.storage.state;

import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.storage.engine.CacheMissException;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineReader;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.file.CorruptStorageException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One call of {@link ShardState#readRows}. Buffers answer first, and the engine the rest. */
final class RowLookup {
  /** Bounds the time that one lookup takes on the event loop. */
  private static final int MAX_CACHED_QUERY_COUNT = 8;

  private static final int MIN_LARGE_READ_BYTES = 32 << 10;

  private final List<RowQuery> queries;
  private final int maxValueBytes;
  private final int maxTotalBytes;

  /** Null where a query has no result yet. */
  private final @Nullable StoredRow[] rows;

  private int remainingBytes;
  private int missingCount;

  RowLookup(List<RowQuery> queries, int maxValueBytes, int maxTotalBytes) {
    this.queries = queries;
    this.maxValueBytes = maxValueBytes;
    this.maxTotalBytes = maxTotalBytes;
    this.rows = new StoredRow[queries.size()];
    this.remainingBytes = maxTotalBytes;
    this.missingCount = rows.length;
  }

  /**
   * Searches {@code buffers}, which are ordered newest first. Returns false if the search was
   * abandoned: the engine must then have all their rows before {@link #searchEngine}.
   */
  boolean searchBuffers(Iterable<MutationBuffer> buffers) {
    for (int index = 0; index < rows.length; index++) {
      for (MutationBuffer buffer : buffers) {
        int address = buffer.rows.findRow(queries.get(index));
        if (address == RowBuffer.TOO_MANY_ROWS) {
          return false;
        }
        if (address != RowBuffer.NO_ROW) {
          int valueLength = buffer.rows.getValueLength(address);
          byte[] value = reserveValue(valueLength) ? buffer.rows.getValue(address) : null;
          setRow(index, new StoredRow(buffer.rows.getVersion(address), valueLength, value));
          break;
        }
      }
    }
    return true;
  }

  boolean hasFewMissingRows() {
    return missingCount > 0 && missingCount <= MAX_CACHED_QUERY_COUNT;
  }

  /** Answers the remaining queries, if {@code cachedCursor} has their rows. */
  void searchCache(EngineCursor cachedCursor) {
    try {
      searchCursor(cachedCursor, null);
    } catch (CacheMissException | CorruptStorageException _) {
      // The lookup stays incomplete, and continues with searchEngine.
    }
  }

  /** Answers the remaining queries. {@code lookupCursor} is a row lookup cursor of the engine. */
  void searchEngine(EngineReader engine, EngineCursor lookupCursor) {
    searchCursor(lookupCursor, engine);
  }

  /** Without {@code engine}, stops at the first value that is large or not in the newest entry. */
  private void searchCursor(EngineCursor lookupCursor, @Nullable EngineReader engine) {
    // The size limit applies in the order of the queries, whatever their source.
    remainingBytes = maxTotalBytes;
    for (int index = 0; index < rows.length; index++) {
      StoredRow row = rows[index];
      if (row != null) {
        if (row.value() != null && !reserveValue(row.valueLength())) {
          rows[index] = new StoredRow(row.version(), row.valueLength(), null);
        }
        continue;
      }
      RowQuery query = queries.get(index);
      byte[] userKey = RowFormat.encodeUserKey(query.key());
      if (!lookupCursor.seek(
          RowFormat.encodeRowKey(userKey, Long.MAX_VALUE), RowFormat.encodeRowKey(userKey, 0))) {
        setRow(index, StoredRow.NONE);
        continue;
      }
      byte[] rowKey = lookupCursor.getKey();
      byte[] entry = lookupCursor.getValue();
      int stubLength = LargeEntries.getStubValueLength(entry);
      if (stubLength > 0) {
        long version = RowFormat.getVersion(rowKey);
        if (version <= query.maxVersion() && stubLength > computeValueLimit()) {
          setRow(index, new StoredRow(version, stubLength, null));
          continue;
        }
        if (engine == null) {
          return;
        }
        entry = LargeEntries.resolveEntry(engine, rowKey, entry);
      }
      VersionChain chain = new VersionChain(rowKey, entry);
      if (!chain.moveToVersion(query.maxVersion())) {
        if (engine == null) {
          return;
        }
        try (EngineCursor cursor =
            LargeEntries.resolveCursor(engine, engine.openCursor(KeySpace.ROWS))) {
          chain = seekVersion(cursor, userKey, query.maxVersion());
        }
      }
      setRow(index, createRow(chain));
    }
  }

  private static @Nullable VersionChain seekHead(
      EngineCursor cursor, byte[] userKey, long maxVersion) {
    return cursor.seek(
            RowFormat.encodeRowKey(userKey, maxVersion), RowFormat.encodeRowKey(userKey, 0))
        ? new VersionChain(cursor.getKey(), cursor.getValue())
        : null;
  }

  /**
   * Returns a chain at the newest version of {@code userKey} at or below {@code maxVersion}, or
   * null. That version is in the entry with the lowest head above {@code maxVersion}, or is the
   * next head.
   */
  static @Nullable VersionChain seekVersion(EngineCursor cursor, byte[] userKey, long maxVersion) {
    if (maxVersion <= 0) {
      return null;
    }
    if (cursor.seekLast(userKey, RowFormat.encodeRowKey(userKey, maxVersion))) {
      VersionChain chain = new VersionChain(cursor.getKey(), cursor.getValue());
      if (chain.moveToVersion(maxVersion)) {
        return chain;
      }
    }
    return seekHead(cursor, userKey, maxVersion);
  }

  private StoredRow createRow(@Nullable VersionChain chain) {
    if (chain == null) {
      return StoredRow.NONE;
    }
    byte[] value = chain.getValue();
    return value == null || reserveValue(value.length)
        ? StoredRow.createRow(chain.getVersion(), value)
        : new StoredRow(chain.getVersion(), value.length, null);
  }

  /** Returns whether the result includes a value of {@code valueLength}, and accounts for it. */
  private boolean reserveValue(int valueLength) {
    if (valueLength > computeValueLimit()) {
      return false;
    }
    remainingBytes -= Math.max(valueLength, 0);
    return true;
  }

  private int computeValueLimit() {
    return Math.max(Math.min(maxValueBytes, remainingBytes), TaggedValues.COUNTER_BYTES);
  }

  boolean mayReadLargeValues() {
    return maxValueBytes >= MIN_LARGE_READ_BYTES;
  }

  private void setRow(int index, StoredRow row) {
    rows[index] = row;
    missingCount--;
  }

  boolean isComplete() {
    return missingCount == 0;
  }

  @SuppressWarnings("NullAway") // A complete lookup has no null element.
  List<StoredRow> getRows() {
    return Arrays.asList(rows);
  }
}
