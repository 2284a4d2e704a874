package io.intervalkv.backup;

import io.intervalkv.client.Transaction;
import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A key and its value, without a version.
 *
 * @param expiryTime null unless {@code value} is a byte string that expires
 */
record Row(Key key, Value value, @Nullable Instant expiryTime) {
  Row(Key key, Value value) {
    this(key, value, null);
  }

  /** Returns null if the key is absent. */
  static @Nullable Row convertValue(VersionedValue row) {
    Value value = row.typedValue();
    return value == null ? null : new Row(row.key(), value, row.expiryTime());
  }

  void writeRow(Transaction transaction) {
    if (expiryTime != null && value instanceof Value.Bytes(byte[] bytes)) {
      transaction.putUntil(key, bytes, expiryTime);
    } else {
      transaction.restoreRow(key, value);
    }
  }

  int getSizeBytes() {
    return key.getSizeBytes()
        + (value instanceof Value.Bytes bytes ? bytes.bytes().length : Long.BYTES);
  }

  static long sumSizeBytes(List<Row> rows) {
    return rows.stream().mapToLong(Row::getSizeBytes).sum();
  }
}
