package io.intervalkv.storage.state;

import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineReader;
import io.intervalkv.storage.engine.EngineWriter;
import io.intervalkv.storage.engine.KeySpace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The disjoint {@link DeletedRange}s of one replica, in memory and in its metadata. Only writer
 * tasks change it, and any thread may search it. A missing range only makes reads slower.
 */
final class DeletedRangeIndex {
  private final ReplicaKeys keys;
  private final LongSupplier memoryLimit;
  private final NavigableMap<byte[], DeletedRange> rangesByStart =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
  private long memoryBytes;

  /**
   * @param memoryLimit supplies the bytes above which the ranges with the fewest keys are removed
   */
  DeletedRangeIndex(ReplicaKeys keys, LongSupplier memoryLimit) {
    this.keys = keys;
    this.memoryLimit = memoryLimit;
  }

  void loadRanges(EngineReader reader) {
    rangesByStart.clear();
    memoryBytes = 0;
    try (EngineCursor cursor = reader.openCursor(KeySpace.METADATA)) {
      byte[] startKey = keys.createKey(ReplicaKeys.DELETED_RANGE);
      byte[] endKey = keys.createKey(ReplicaKeys.DELETED_RANGE + 1);
      for (boolean isValid = cursor.seek(startKey, endKey); isValid; isValid = cursor.next()) {
        putRange(DeletedRange.decodeEntry(cursor.getKey(), cursor.getValue()));
      }
    }
  }

  @Nullable DeletedRange findContainingRange(byte[] rowKey) {
    DeletedRange range = getRange(rangesByStart.floorEntry(rowKey));
    return range != null && range.containsKey(rowKey) ? range : null;
  }

  /** Returns the first range that ends above {@code rowKey}. */
  @Nullable DeletedRange findNextRange(byte[] rowKey) {
    DeletedRange range = findContainingRange(rowKey);
    return range != null ? range : getRange(rangesByStart.higherEntry(rowKey));
  }

  /** Returns the last range that starts below {@code rowKey}. */
  @Nullable DeletedRange findPreviousRange(byte[] rowKey) {
    return getRange(rangesByStart.lowerEntry(rowKey));
  }

  /** Returns the ranges that start in {@code bounds}, in ascending order. */
  List<DeletedRange> listRanges(KeyRange bounds) {
    return List.copyOf(rangesByStart.subMap(bounds.startKey(), bounds.endKey()).values());
  }

  /** Changes the index at once. The caller must write {@code batch} before any later batch. */
  void replaceRanges(
      List<DeletedRange> oldRanges, List<DeletedRange> newRanges, EngineWriter batch) {
    Set<DeletedRange> removedRanges = new LinkedHashSet<>(oldRanges);
    // Additions come first, so that a concurrent read does not traverse keys that stay covered.
    for (DeletedRange range : newRanges.reversed()) {
      DeletedRange replacedRange = putRange(range);
      removedRanges.remove(replacedRange);
      byte[] value = range.encodeValue();
      if (replacedRange == null || !Arrays.equals(value, replacedRange.encodeValue())) {
        batch.put(KeySpace.METADATA, range.encodeKey(keys, ReplicaKeys.DELETED_RANGE), value);
      }
    }
    removedRanges.forEach(range -> removeRange(range, batch));
  }

  /**
   * Enforces the memory limit. A probe derives versions from the ranges that it has skipped, so
   * this must not run during one.
   */
  void evictRanges(EngineWriter batch) {
    long maxBytes = memoryLimit.getAsLong();
    if (memoryBytes <= maxBytes) {
      return;
    }
    // The margin amortizes the sort.
    long targetBytes = maxBytes - maxBytes / 4;
    List<DeletedRange> ranges = new ArrayList<>(rangesByStart.values());
    ranges.sort(Comparator.comparingLong(DeletedRange::keyCount));
    for (int index = 0; memoryBytes > targetBytes; index++) {
      removeRange(ranges.get(index), batch);
    }
  }

  private @Nullable DeletedRange putRange(DeletedRange range) {
    DeletedRange replacedRange = rangesByStart.put(range.startKey(), range);
    memoryBytes +=
        range.getMemoryBytes() - (replacedRange == null ? 0 : replacedRange.getMemoryBytes());
    return replacedRange;
  }

  private void removeRange(DeletedRange range, EngineWriter batch) {
    // An earlier change of the same batch may have evicted the range.
    if (rangesByStart.remove(range.startKey(), range)) {
      memoryBytes -= range.getMemoryBytes();
      batch.delete(KeySpace.METADATA, range.encodeKey(keys, ReplicaKeys.DELETED_RANGE));
    }
  }

  private static @Nullable DeletedRange getRange(Map.@Nullable Entry<byte[], DeletedRange> entry) {
    return entry == null ? null : entry.getValue();
  }
}
