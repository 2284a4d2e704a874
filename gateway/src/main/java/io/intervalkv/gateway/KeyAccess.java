package io.intervalkv.gateway;

import io.intervalkv.client.ScanQuery;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * A part of a read or commit that can wait for an undecided transaction. Such a transaction blocks
 * only some kinds of access to its keys.
 *
 * @param queryHash zero, except for {@link Kind#SCAN_QUERY}
 */
record KeyAccess(Kind kind, Key key, int queryHash) {
  enum Kind {
    READ,
    SNAPSHOT_READ,
    UPDATE_READ,
    WRITE,
    ADD,
    /** Any scan of the partition {@code key}. */
    SCAN,
    /** A scan of that partition with one range, limit and direction. */
    SCAN_QUERY
  }

  KeyAccess(Kind kind, Key key) {
    this(kind, key, 0);
  }

  static List<KeyAccess> listScanAccesses(ScanQuery query) {
    ScanRange range = query.range();
    int queryHash =
        Objects.hash(
            Arrays.hashCode(range.startSort()),
            Arrays.hashCode(range.endSort()),
            query.limit(),
            query.isReverse());
    return List.of(
        new KeyAccess(Kind.SCAN_QUERY, range.partition(), queryHash),
        new KeyAccess(Kind.SCAN, range.partition()));
  }
}
