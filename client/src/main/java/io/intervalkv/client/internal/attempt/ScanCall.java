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

  /** Whether an earlier scan had the same range. Polling must not keep the attempt's intents. */
  boolean isRepetition;

  /** The transaction's first puts and adds in the range, at the time of the call. */
  private Map<Key, BufferedWrite> writesByKey;

  /** The count of the attempt's earlier scans. */
  private final int scanIndex;

  /** Dropped when it is observed, so that a long scan does not retain its values. */
  private @Nullable RangeResult stored;

  private List<ScanRange> observedPageRanges = List.of();
  private List<RowVersion> observedRows = List.of();

  /** The range of the query, without a beginning whose stored rows the attempt has overwritten. */
  private ScanRange requestedRange;

  /** The key that precedes {@link #requestedRange}, or null if that is the whole range. */
  private @Nullable Key lastSkippedKey;

  /** The part of {@link #requestedRange} that the observed pages cover. */
  private ScanRange coveredRange;

  /** The part of the query's range that the page returned; null until it is observed. */
  @Nullable ScanRange returnedRange;

  /** Whether the shard has not waited for a writer beyond the rows of {@link #stored}. */
  private boolean isPartlyFresh;

  private long validFrom;
  private long validThrough;

  ScanCall(
      ScanQuery query, Map<Key, BufferedWrite> writesByKey, int scanIndex, AccessSet accesses) {
    this.query = query;
    this.writesByKey = writesByKey;
    this.scanIndex = scanIndex;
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

  private boolean isDeleted(Key key) {
    return accesses.wasDeleted(key, scanIndex);
  }

  long getValidThrough() {
    return validThrough;
  }

  /**
   * Skips the first stored rows if {@code previous}, which has the same start and direction, has
   * skipped or returned them, and the attempt has overwritten them. The earlier scans keep
   * validating that part. Otherwise a transaction that pops a queue would read all of its own
   * deletes again for each row.
   */
  void skipOverwrittenRows(ScanCall previous) {
    if (previous.scanIndex > scanIndex
        || (previous.lastSkippedKey != null && !trySkipThrough(previous.lastSkippedKey))) {
      return;
    }
    for (RowVersion row : previous.observedRows) {
      BufferedWrite write = writesByKey.get(row.key());
      if (!(write == null ? isDeleted(row.key()) : write.isOverwrite())
          || !Objects.requireNonNull(previous.returnedRange).contains(row.key())
          || !trySkipThrough(row.key())) {
        return;
      }
    }
  }

  private boolean trySkipThrough(Key key) {
    ScanRange rest = query.range().getPartAfter(key, query.isReverse());
    if (!rest.isEmpty()) {
      requestedRange = rest;
      lastSkippedKey = key;
    }
    return !rest.isEmpty();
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
          /* isSizeLimited= */ false,
          key -> false);
    }
    return new RangeRead(
        scope,
        requestedRange,
        query.isReverse(),
        isPartlyFresh ? Request.Read.LATEST : atVersion,
        query.limit(),
        /* isSizeLimited= */ true,
        this::isDeleted);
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
      isPartlyFresh = newResult.hasOmittedWriter();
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
    ScanPage page = rangeResult.createPage(query, ownWrites, this::isDeleted);
    accesses.recordExpiryTimes(page.rows());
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
