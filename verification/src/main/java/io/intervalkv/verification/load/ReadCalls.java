package io.intervalkv.verification.load;

import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import java.util.Iterator;
import java.util.List;

/** The reads that workloads make, through the Java client or through a gateway. */
interface ReadCalls {
  List<VersionedValue> readValues(List<Key> keys);

  /** Returns the pages of a partition. Each call of {@code next} makes one request. */
  Iterator<List<VersionedValue>> scanPages(Key partition, ScanOptions options);
}
