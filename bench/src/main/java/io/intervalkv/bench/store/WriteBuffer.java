package io.intervalkv.bench.store;

import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import org.jspecify.annotations.Nullable;

/** Receives the writes of one attempt. */
interface WriteBuffer {
  static WriteBuffer wrapTransaction(Transaction transaction) {
    return (key, value) -> {
      if (value == null) {
        transaction.delete(key);
      } else {
        transaction.put(key, value);
      }
    };
  }

  /** A null {@code value} deletes the key. */
  void addWrite(Key key, byte @Nullable [] value);
}
