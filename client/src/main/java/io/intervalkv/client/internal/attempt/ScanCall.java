package io.intervalkv.client.internal.attempt;

import io.intervalkv.client.ScanPage;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.internal.read.BufferedWrite;
import io.intervalkv.client.internal.read.RangeRead;
import io.intervalkv.client.internal.read.RangeResult;
import io.intervalkv.client.internal.read.ReadScope;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.ScanAccess;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One call of a scan method of an attempt and, once it is observed, the range that it depends on.
 */
public final class ScanCall extends PendingCall<ScanPage> {
  private record RowVersion(Key key, long writeVersion) {}

  final ScanQuery query;
  private final AccessSet accesses;
  boolean isRequested;

  /** Whether an earlier scan had the same range. Polling must not keep the attempt's intents. */
  boolean isRepetition;

  /** The transaction's own writes in the range at the time of the call. */
  private Map<Key, BufferedWrite> writesByKey;

  /** Dropped when it is observed, so that a long scan does not retain its values. */
  private @Nullable RangeResult stored;

  private List<ScanRange> observedPageRanges = List.of();
  private List<RowVersion> observedRows = List.of();

  /** The range of the query, without a beginning whose stored rows the attempt has overwritten. */
  private ScanRange requestedRange;

  /** The part of {@link #requestedRange} that the observed pages cover. */
  private ScanRange coveredRange;

  /** The part of the query's range that the page returned; null until it is observed. */
  private @Nullable ScanRange returnedRange;

  private long validFrom;
  private long validThrough;

  ScanCall(ScanQuery query, Map<Key, BufferedWrite> writesByKey, AccessSet accesses) {
    this.query = query;
    this.writesByKey = writesByKey;
    this.accesses = accesses;
    this.requestedRange = query.range();
    this.coveredRange = query.range();
  }

  Key getPartition() {
    return query.range().partition();
  }

  boolean isObserved() {
    return !observedPageRanges.isEmpty();
  }

  boolean hasRangeOf(ScanCall other) {
    return query.range().containsRange(other.query.range())
        && other.query.range().containsRange(query.range());
  }

  long getValidThrough() {
    return validThrough;
  }

  /**
   * Returns the version of one of {@code earlierScans} that has returned this whole range, so that
   * a repetition cannot abort the attempt. Otherwise returns {@code LATEST}, because a key that the
   * attempt reads for the first time must be fresh.
   */
  long selectVersion(List<ScanCall> earlierScans) {
    for (ScanCall scan : earlierScans) {
      if (scan.returnedRange != null && scan.returnedRange.containsRange(query.range())) {
        return scan.validThrough;
      }
    }
    return Request.Read.LATEST;
  }

  /**
   * Skips the first stored rows if {@code earlierScans} have returned them, and the attempt has
   * overwritten them since. Those scans keep validating that part. Otherwise a transaction that
   * pops a queue would read all of its own deletes again for each row.
   */
  void skipOverwrittenRows(List<ScanCall> earlierScans) {
    if (!writesByKey.isEmpty()) {
      earlierScans.stream()
          .filter(scan -> scan.query.isReverse() == query.isReverse())
          .forEach(this::skipOverwrittenRowsOf);
    }
  }

  private void skipOverwrittenRowsOf(ScanCall scan) {
    for (RowVersion row : scan.observedRows) {
      if (!requestedRange.contains(row.key())) {
        continue;
      }
      BufferedWrite write = writesByKey.get(row.key());
      ScanRange skippedRange = requestedRange.getPartThrough(row.key(), query.isReverse());
      ScanRange rest = requestedRange.getPartAfter(row.key(), query.isReverse());
      if (write == null
          || !write.isOverwrite()
          || rest.isEmpty()
          || scan.returnedRange == null
          || !scan.returnedRange.containsRange(skippedRange)
          || !scan.coveredRange.containsRange(skippedRange)) {
        return;
      }
      requestedRange = rest;
    }
  }

  /** Returns the request for the first rows, or, once they are observed, for the covered range. */
  RangeRead createRead(ReadScope scope, long atVersion) {
    if (isObserved()) {
      // One more row is enough to prove a difference.
      return new RangeRead(
          scope,
          coveredRange,
          query.isReverse(),
          atVersion,
          observedRows.size() + 1,
          /* isSizeLimited= */ false);
    }
    int deleteCount = 0;
    for (Map.Entry<Key, BufferedWrite> entry : writesByKey.entrySet()) {
      boolean isDelete = entry.getValue().isOverwrite() && entry.getValue().value() == null;
      deleteCount += isDelete && requestedRange.contains(entry.getKey()) ? 1 : 0;
    }
    return new RangeRead(
        scope,
        requestedRange,
        query.isReverse(),
        atVersion,
        query.limit() + deleteCount,
        /* isSizeLimited= */ true);
  }

  /**
   * Accepts the result of {@link #createRead}, or returns a key that differs from the observed
   * rows.
   */
  @Nullable Key acceptResult(RangeResult newResult) {
    if (isObserved()) {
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
    int commonCount = Math.min(observedRows.size(), newRows.size());
    for (int index = 0; index < commonCount; index++) {
      if (!observedRows.get(index).equals(newRows.get(index))) {
        Key oldKey = observedRows.get(index).key();
        Key newKey = newRows.get(index).key();
        return (oldKey.compareTo(newKey) < 0) == query.isReverse() ? newKey : oldKey;
      }
    }
    List<RowVersion> longerRows = observedRows.size() > commonCount ? observedRows : newRows;
    return longerRows.size() > commonCount ? longerRows.get(commonCount).key() : null;
  }

  private static List<RowVersion> listVersions(RangeResult rangeResult) {
    return rangeResult.rows().stream()
        .map(row -> new RowVersion(row.key(), row.writeVersion()))
        .toList();
  }

  @Override
  ScanPage observeResult(long viewVersion) {
    RangeResult rangeResult = Objects.requireNonNull(stored);
    Map<Key, BufferedWrite> ownWrites = writesByKey;
    stored = null;
    writesByKey = Map.of();
    accesses.addPages(rangeResult.pageRanges(), isRepetition);
    observedPageRanges = rangeResult.pageRanges();
    observedRows = listVersions(rangeResult);
    coveredRange = rangeResult.getCoveredPart(requestedRange, query.isReverse());
    ScanPage page = rangeResult.createPage(query, ownWrites);
    returnedRange =
        page.continuation().isPresent() && page.rows().size() == query.limit()
            ? query
                .range()
                .getPartThrough(page.rows().get(query.limit() - 1).key(), query.isReverse())
            : rangeResult.getCoveredPart(query.range(), query.isReverse());
    return page;
  }

  /** Returns what the commit must validate; nothing unless the result was observed. */
  public List<ScanAccess> createAccesses() {
    return observedPageRanges.stream()
        .map(range -> new ScanAccess(range, validFrom, validThrough))
        .toList();
  }
}
