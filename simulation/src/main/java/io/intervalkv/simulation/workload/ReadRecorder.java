package io.intervalkv.simulation.workload;

import io.intervalkv.client.ScanPage;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.history.TransactionRecord;
import io.intervalkv.history.TransactionRecord.Read;
import io.intervalkv.history.TransactionRecord.Scan;
import io.intervalkv.history.TransactionRecord.Write;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.runtime.SimulationFailure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks the results of one attempt against its own writes, and records the others. */
final class ReadRecorder {
  final List<Read> reads = new ArrayList<>();
  final List<Scan> scans = new ArrayList<>();
  private final DataSet dataSet;
  private final long attemptNumber;
  private final Map<Key, Long> firstReadTimes = new HashMap<>();

  ReadRecorder(DataSet dataSet, long attemptNumber) {
    this.dataSet = dataSet;
    this.attemptNumber = attemptNumber;
  }

  /** The client may answer a repeated read itself, so it is only as fresh as the first one. */
  void beginRead(List<Key> keys, long time) {
    keys.forEach(key -> firstReadTimes.putIfAbsent(key, time));
  }

  void addValue(Key key, VersionedValue value, @Nullable OwnWrite ownWrite) {
    if (!value.key().equals(key)) {
      throw createFailure("read key " + key + " and got " + value);
    }
    if (ownWrite == null) {
      reads.add(createRead(value));
    } else {
      verifyOwnWrite(key, value, ownWrite);
    }
  }

  void addPage(ScanQuery query, long scanTime, ScanPage page, Map<Key, OwnWrite> ownWrites) {
    List<Key> rowKeys = page.rows().stream().map(VersionedValue::key).toList();
    Comparator<Key> order =
        query.isReverse() ? Comparator.reverseOrder() : Comparator.naturalOrder();
    if (rowKeys.size() > query.limit()
        || !rowKeys.equals(rowKeys.stream().sorted(order).toList())) {
      throw createFailure("got the keys " + rowKeys + " for " + query);
    }
    Predicate<Key> isCovered =
        key ->
            query.range().contains(key)
                && page.continuation().filter(rest -> rest.range().contains(key)).isEmpty();
    beginRead(dataSet.getKeys().stream().filter(isCovered).toList(), scanTime);
    addRows(isCovered, page.rows(), ownWrites);
  }

  /** Records that {@code rows} are exactly the present keys among the covered ones. */
  void addRows(Predicate<Key> isCovered, List<VersionedValue> rows, Map<Key, OwnWrite> ownWrites) {
    Map<Key, VersionedValue> rowsByKey = new HashMap<>();
    for (VersionedValue row : rows) {
      if (!isCovered.test(row.key())
          || row.typedValue() == null
          || rowsByKey.put(row.key(), row) != null
          || !dataSet.getKeys().contains(row.key())) {
        throw createFailure("scanned " + row + ", which is absent, repeated or outside the range");
      }
    }
    // Own writes split the range: the stored state of their keys is not visible. So does a
    // change of the first read time, from which a key must be fresh.
    List<Key> segment = new ArrayList<>();
    for (Key key : dataSet.getKeys().stream().filter(isCovered).toList()) {
      OwnWrite ownWrite = ownWrites.get(key);
      if (ownWrite == null) {
        if (!segment.isEmpty() && getFirstReadTime(key) != getFirstReadTime(segment.getFirst())) {
          addSegment(segment, rowsByKey);
          segment.clear();
        }
        segment.add(key);
      } else {
        verifyOwnWrite(key, rowsByKey.get(key), ownWrite);
        addSegment(segment, rowsByKey);
        segment.clear();
      }
    }
    addSegment(segment, rowsByKey);
  }

  private void addSegment(List<Key> keys, Map<Key, VersionedValue> rowsByKey) {
    if (!keys.isEmpty()) {
      scans.add(
          new Scan(
              dataSet.getKeyNumber(keys.getFirst()),
              dataSet.getKeyNumber(keys.getLast()),
              keys.stream()
                  .map(rowsByKey::get)
                  .filter(Objects::nonNull)
                  .map(this::createRead)
                  .toList(),
              getFirstReadTime(keys.getFirst())));
    }
  }

  private long getFirstReadTime(Key key) {
    return Objects.requireNonNull(firstReadTimes.get(key));
  }

  private Read createRead(VersionedValue value) {
    if (value.isOwnWrite()) {
      throw createFailure("got " + value + " for a key that it has not written");
    }
    Write state = dataSet.decodeValue(value);
    return new Read(
        state.key(),
        value.writeVersion(),
        state.valueId(),
        getFirstReadTime(value.key()),
        state.isCounter());
  }

  /** {@code value} is null for a key that a scan omitted. */
  private void verifyOwnWrite(Key key, @Nullable VersionedValue value, OwnWrite ownWrite) {
    Write state =
        value == null
            ? new Write(dataSet.getKeyNumber(key), TransactionRecord.ABSENT)
            : dataSet.decodeValue(value);
    Write expectedState = ownWrite.computeResult();
    if ((value != null && !value.isOwnWrite())
        || !(expectedState == null ? state.isCounter() : expectedState.equals(state))) {
      throw createFailure("buffered " + ownWrite + " for key " + key + ", and then read " + value);
    }
  }

  private SimulationFailure createFailure(String problem) {
    return new SimulationFailure("transaction " + attemptNumber + " " + problem);
  }
}
