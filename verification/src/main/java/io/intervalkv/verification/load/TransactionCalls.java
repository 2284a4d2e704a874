package io.intervalkv.verification.load;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import java.util.List;

/** The calls of one attempt, through the Java client or through a gateway. */
interface TransactionCalls extends ReadCalls {
  List<VersionedValue> readValuesForUpdate(List<Key> keys);

  void put(Key key, byte[] value);

  void delete(Key key);

  void putCounter(Key key, long amount);

  void add(Key key, long delta, long min, long max);

  String getTransactionId();

  CommitResult commit();

  void rollback();
}
