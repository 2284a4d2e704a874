package io.intervalkv.backup;

import io.intervalkv.protocol.Key;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The rows that move one sequence of an input from the position {@code start} to {@code end}. */
record Batch(int sequenceIndex, long start, long end, List<Row> rows) {
  /** The last row of a key wins. */
  Map<Key, Row> collectRows() {
    Map<Key, Row> rowsByKey = new LinkedHashMap<>();
    rows.forEach(row -> rowsByKey.put(row.key(), row));
    return rowsByKey;
  }

  /** Returns a batch with the same positions. */
  Batch withRows(List<Row> newRows) {
    return new Batch(sequenceIndex, start, end, newRows);
  }
}
