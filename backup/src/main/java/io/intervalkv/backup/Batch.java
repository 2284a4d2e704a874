package io.intervalkv.backup;

import io.intervalkv.client.Value;
import io.intervalkv.protocol.Key;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The rows that move one sequence of an input from the position {@code start} to {@code end}. */
record Batch(int sequenceIndex, long start, long end, List<Row> rows) {
  /** The last row of a key wins. */
  Map<Key, Value> collectValues() {
    Map<Key, Value> values = new LinkedHashMap<>();
    rows.forEach(row -> values.put(row.key(), row.value()));
    return values;
  }

  /** Returns a batch with the same positions. */
  Batch withRows(List<Row> newRows) {
    return new Batch(sequenceIndex, start, end, newRows);
  }
}
