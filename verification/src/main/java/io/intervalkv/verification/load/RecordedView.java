package io.intervalkv.verification.load;

import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Read;
import io.intervalkv.verification.history.Attempt.Status;
import io.intervalkv.verification.history.Attempt.Write;
import io.intervalkv.verification.history.Attempt.WriteKind;
import io.intervalkv.verification.history.ViolationKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The reads of one attempt or snapshot, which it notes for the record. */
class RecordedView {
  final Session session;
  final KeySpace keySpace;
  final Map<String, Write> writes = new LinkedHashMap<>();
  @Nullable String transactionId;

  private final Session.Invocation invocation;
  private final ReadCalls view;
  private final long id;
  private final long beginNanos;
  private final List<Read> reads = new ArrayList<>();

  RecordedView(Session session, Session.Invocation invocation, ReadCalls view, long beginNanos) {
    this.session = session;
    this.keySpace = session.getKeySpace();
    this.invocation = invocation;
    this.view = view;
    this.id = session.createId();
    this.beginNanos = beginNanos;
  }

  long getId() {
    return id;
  }

  Read read(String name) {
    return readAll(List.of(name)).getFirst();
  }

  List<Read> readAll(List<String> names) {
    List<VersionedValue> values =
        timeCall("getAll", () -> readValues(names.stream().map(keySpace::createKey).toList()));
    List<Read> results =
        IntStream.range(0, names.size())
            .mapToObj(index -> noteRead(keySpace.decodeRead(names.get(index), values.get(index))))
            .toList();
    return results;
  }

  List<VersionedValue> readValues(List<Key> keys) {
    return view.readValues(keys);
  }

  /**
   * Scans the partition whose only possible keys are {@code names}. Returns a read for each name
   * that {@code options} selects.
   */
  List<Read> scanPartition(List<String> names, ScanOptions options) {
    int pageRowCount = options.pageRowCount();
    Key partition = keySpace.createKey(names.getFirst()).withSort(new byte[0]);
    Iterator<List<VersionedValue>> pages = view.scanPages(partition, options);
    List<VersionedValue> rows = new ArrayList<>();
    while (pages.hasNext()) {
      List<VersionedValue> page = timeCall("scan", pages::next);
      if (page.size() > pageRowCount) {
        recordAnomaly(ViolationKind.WRONG_ROWS, page.size() + " rows for limit " + pageRowCount);
      }
      rows.addAll(page);
    }
    List<Key> keys =
        (options.isReverse() ? rows.reversed() : rows).stream().map(VersionedValue::key).toList();
    if (!keys.equals(keys.stream().sorted().toList())) {
      recordAnomaly(ViolationKind.WRONG_ROWS, "the unordered rows " + keys);
    }
    List<Read> results = noteRows(names.stream().filter(options::isSelected).toList(), rows);
    return results;
  }

  /** Notes a complete listing of {@code names}: a name without a row is a read of an absent key. */
  List<Read> noteRows(List<String> names, List<VersionedValue> rows) {
    Map<Key, VersionedValue> rowsByKey = new HashMap<>();
    rows.forEach(row -> rowsByKey.put(row.key(), row));
    List<Read> results = new ArrayList<>();
    for (String name : names) {
      Key key = keySpace.createKey(name);
      VersionedValue absence =
          new VersionedValue(key, null, Read.NO_VERSION, Read.NO_VERSION, Read.NO_VERSION);
      results.add(noteRead(keySpace.decodeRead(name, rowsByKey.getOrDefault(key, absence))));
    }
    if (results.stream().filter(Read::isPresent).count() != rows.size()) {
      recordAnomaly(
          ViolationKind.WRONG_ROWS,
          "a repeated, foreign or absent key in "
              + rows.stream().map(VersionedValue::key).toList());
    }
    return results;
  }

  private Read noteRead(Read read) {
    Write write = writes.get(read.key());
    if (write == null) {
      reads.add(read);
    } else if (write.kind() == WriteKind.ADD && read.writerId() == Read.COUNTER) {
      writes.put(read.key(), write.withReadAmount(read.amount()));
    } else if (read.writerId() != (write.isDelete() ? Read.ABSENT : id)
        || read.amount() != write.amount()) {
      recordAnomaly(ViolationKind.OWN_WRITE_MISSED, read + " after " + write);
    }
    return read;
  }

  void recordAnomaly(ViolationKind kind, String result) {
    session.getRecorder().recordAnomaly(kind, "attempt " + id + " got " + result);
  }

  <T> T timeCall(String method, Supplier<T> call) {
    return session.getRecorder().timeCall(method, invocation.timeout(), call);
  }

  /** Returns the attempt so far, ending now. */
  Attempt createAttempt(
      Status status,
      long version,
      Attempt.@Nullable Snapshot snapshot,
      Attempt.@Nullable Rejection rejection) {
    return new Attempt(
        id,
        invocation.requestId(),
        session.getNumber(),
        invocation.workload(),
        transactionId,
        invocation.token(),
        beginNanos,
        session.getRecorder().getNanos(),
        status,
        version,
        reads,
        List.copyOf(writes.values()),
        snapshot,
        rejection);
  }
}
