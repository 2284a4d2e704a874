package io.intervalkv.client.internal.read;

import io.intervalkv.client.ScanPage;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.ScannedRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive pages of a range, which are all valid from {@code validFrom} through {@code
 * validThrough}.
 *
 * @param pageRanges the part that each page covers
 * @param lastKey the last covered key, or null if the pages cover the whole range
 * @param hasOmittedWriter see {@link Reply.ScanReply#hasOmittedWriter}
 */
public record RangeResult(
    List<ScannedRow> rows,
    List<ScanRange> pageRanges,
    @Nullable Key lastKey,
    long validFrom,
    long validThrough,
    boolean hasOmittedWriter) {

  public ScanRange getCoveredPart(ScanRange range, boolean isReverse) {
    return lastKey == null ? range : range.getPartThrough(lastKey, isReverse);
  }

  /**
   * Merges a transaction's own writes into the rows, and applies the limit of {@code query}.
   *
   * @param writesByKey in the order of {@code query}, and without the deletes
   */
  public ScanPage createPage(
      ScanQuery query, Map<Key, BufferedWrite> writesByKey, Predicate<Key> isDeleted) {
    ScanRange coveredRange = getCoveredPart(query.range(), query.isReverse());
    Comparator<Key> order =
        query.isReverse() ? Comparator.reverseOrder() : Comparator.naturalOrder();
    ArrayDeque<Key> writtenKeys =
        new ArrayDeque<>(writesByKey.keySet().stream().filter(coveredRange::contains).toList());
    ArrayDeque<ScannedRow> storedRows = new ArrayDeque<>(rows);
    storedRows.removeIf(row -> isDeleted.test(row.key()));
    List<VersionedValue> values = new ArrayList<>();
    while (values.size() < query.limit() && !(writtenKeys.isEmpty() && storedRows.isEmpty())) {
      Key writtenKey = writtenKeys.peek();
      ScannedRow row = storedRows.peek();
      if (row != null && (writtenKey == null || order.compare(row.key(), writtenKey) < 0)) {
        values.add(Values.decodeRow(storedRows.remove(), validThrough));
        continue;
      }
      Key key = writtenKeys.remove();
      byte[] storedValue =
          row != null && row.key().equals(key) ? storedRows.remove().value() : null;
      byte[] value = Objects.requireNonNull(writesByKey.get(key)).computeValue(key, storedValue);
      values.add(Values.decodeOwnWrite(key, value));
    }
    Key endKey =
        writtenKeys.isEmpty() && storedRows.isEmpty()
            ? lastKey
            : values.get(values.size() - 1).key();
    return new ScanPage(
        values,
        Optional.ofNullable(endKey)
            .map(query::withStartAfter)
            .filter(rest -> !rest.range().isEmpty()));
  }
}
