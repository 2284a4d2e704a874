package io.intervalkv.storage.state;

import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.storage.engine.CacheMissException;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineReader;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.file.CorruptStorageException;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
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
      long maxVersion = query.maxVersion();
      row = readRow(engine, lookupCursor.getKey(), lookupCursor.getValue(), maxVersion);
      if (row == null) {
        if (engine == null) {
          return;
        }
        try (EngineCursor cursor = engine.openCursor(KeySpace.ROWS)) {
          row =
              seekVersion(
                  cursor,
                  userKey,
                  maxVersion,
                  (rowKey, entry) -> readRow(engine, rowKey, entry, maxVersion));
        }
      }
      setRow(index, row == null ? StoredRow.NONE : row);
    }
  }

  /**
   * Returns the newest row of {@code entry} at or below {@code maxVersion}. The result is null if
   * there is none, or if it needs a large entry and {@code engine} is null.
   */
  private @Nullable StoredRow readRow(
      @Nullable EngineReader engine, byte[] rowKey, byte[] entry, long maxVersion) {
    int stubLength = LargeEntries.getStubValueLength(entry);
    byte[] completeEntry = entry;
    if (stubLength > 0) {
      long version = RowFormat.getVersion(rowKey);
      if (version <= maxVersion && stubLength > computeValueLimit()) {
        return new StoredRow(version, stubLength, null);
      }
      if (engine == null || LargeEntries.getStubMinVersion(rowKey, entry) > maxVersion) {
        return null;
      }
      completeEntry = LargeEntries.resolveEntry(engine, rowKey, entry);
    }
    VersionChain chain = new VersionChain(rowKey, completeEntry);
    return chain.moveToVersion(maxVersion) ? createRow(chain) : null;
  }

  /**
   * Reads the newest version of {@code userKey} at or below {@code maxVersion}, or returns null.
   * That version is in the entry with the lowest head above {@code maxVersion}, or is the next
   * head.
   *
   * @param versionReader gets a row key and its entry or stub, and returns null if that has no
   *     version at or below {@code maxVersion}
   */
  static <T> @Nullable T seekVersion(
      EngineCursor cursor,
      byte[] userKey,
      long maxVersion,
      BiFunction<byte[], byte[], @Nullable T> versionReader) {
    if (maxVersion <= 0) {
      return null;
    }
    byte[] rowKey = RowFormat.encodeRowKey(userKey, maxVersion);
    if (cursor.seekLast(userKey, rowKey)) {
      T result = versionReader.apply(cursor.getKey(), cursor.getValue());
      if (result != null) {
        return result;
      }
    }
    return cursor.seek(rowKey, RowFormat.encodeRowKey(userKey, 0))
        ? versionReader.apply(cursor.getKey(), cursor.getValue())
        : null;
  }

  private StoredRow createRow(VersionChain chain) {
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
