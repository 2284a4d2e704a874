package io.intervalkv.client.internal;

import io.intervalkv.client.ScanPage;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.message.ScanAccess;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One call of a scan method of an attempt and, once it is shown, the range that it depends on. */
final class ScanCall extends PendingCall<ScanPage> {
  private record RowVersion(Key key, long writeVersion) {}

  final ScanQuery query;
  private final AccessSet accesses;
  boolean isRequested;

  /** The transaction's own writes in the range at the time of the call. */
  private Map<Key, BufferedWrite> writesByKey;

  /** Dropped when it is shown, so that a long scan does not retain its values. */
  private @Nullable RangeResult stored;

  private List<ScanRange> shownPageRanges = List.of();
  private List<RowVersion> shownRows = List.of();
  private ScanRange coveredRange;
  private long validFrom;
  private long validThrough;

  ScanCall(ScanQuery query, Map<Key, BufferedWrite> writesByKey, AccessSet accesses) {
    this.query = query;
    this.writesByKey = writesByKey;
    this.accesses = accesses;
    this.coveredRange = query.range();
  }

  boolean isShown() {
    return !shownPageRanges.isEmpty();
  }

  long getValidThrough() {
    return validThrough;
  }

  /** Returns the request for the first rows, or, once they are shown, for the covered range. */
  RangeRead createRead(ReadScope scope, long atVersion) {
    if (isShown()) {
      // One more row is enough to prove a difference.
      return new RangeRead(
          scope,
          coveredRange,
          query.isReverse(),
          atVersion,
          shownRows.size() + 1,
          /* isSizeLimited= */ false);
    }
    int deleteCount = 0;
    for (BufferedWrite write : writesByKey.values()) {
      deleteCount += write.isOverwrite() && write.value() == null ? 1 : 0;
    }
    return new RangeRead(
        scope,
        query.range(),
        query.isReverse(),
        atVersion,
        query.limit() + deleteCount,
        /* isSizeLimited= */ true);
  }

  /**
   * Accepts the result of {@link #createRead}, or returns a key that differs from the shown rows.
   */
  @Nullable Key acceptResult(RangeResult newResult) {
    if (isShown()) {
      Key changedKey = findChangedKey(listVersions(newResult));
      if (changedKey != null) {
        return changedKey;
      }
    } else {
      stored = newResult;
    }
    validFrom = newResult.validFrom();
    validThrough = newResult.validThrough();
    return null;
  }

  private @Nullable Key findChangedKey(List<RowVersion> newRows) {
    int commonCount = Math.min(shownRows.size(), newRows.size());
    for (int index = 0; index < commonCount; index++) {
      if (!shownRows.get(index).equals(newRows.get(index))) {
        Key oldKey = shownRows.get(index).key();
        Key newKey = newRows.get(index).key();
        return (oldKey.compareTo(newKey) < 0) == query.isReverse() ? newKey : oldKey;
      }
    }
    List<RowVersion> longerRows = shownRows.size() > commonCount ? shownRows : newRows;
    return longerRows.size() > commonCount ? longerRows.get(commonCount).key() : null;
  }

  private static List<RowVersion> listVersions(RangeResult rangeResult) {
    return rangeResult.rows().stream()
        .map(row -> new RowVersion(row.key(), row.writeVersion()))
        .toList();
  }

  @Override
  ScanPage showResult(long viewVersion) {
    RangeResult rangeResult = Objects.requireNonNull(stored);
    Map<Key, BufferedWrite> ownWrites = writesByKey;
    stored = null;
    writesByKey = Map.of();
    accesses.addPages(rangeResult.pageRanges());
    shownPageRanges = rangeResult.pageRanges();
    shownRows = listVersions(rangeResult);
    coveredRange = rangeResult.getCoveredRange(query);
    return rangeResult.createPage(query, ownWrites);
  }

  /** Returns what the commit must validate; nothing unless the result was shown. */
  List<ScanAccess> createAccesses() {
    return shownPageRanges.stream()
        .map(range -> new ScanAccess(range, validFrom, validThrough))
        .toList();
  }
}
