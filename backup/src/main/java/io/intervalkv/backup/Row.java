package io.intervalkv.backup;

import io.intervalkv.client.Value;
import io.intervalkv.protocol.Key;
import java.util.List;

/** A key and its value, without a version. */
record Row(Key key, Value value) {
  int getSizeBytes() {
    return key.getSizeBytes()
        + (value instanceof Value.Bytes bytes ? bytes.bytes().length : Long.BYTES);
  }

  static long sumSizeBytes(List<Row> rows) {
    return rows.stream().mapToLong(Row::getSizeBytes).sum();
  }
}
