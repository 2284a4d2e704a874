package io.intervalkv.history;

import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** For each session and time, the highest version among the transactions that had finished. */
final class SessionOrder {
  /** Later transactions of the session must not be ordered below {@code version}. */
  record Bound(long version, long transactionId) {
    static final Bound NONE = new Bound(0, -1);
  }

  private final Map<Long, NavigableMap<Long, Bound>> boundsBySession = new HashMap<>();

  /** Returns the bound from transactions that finished before {@code time}. */
  Bound getBound(long sessionId, long time) {
    NavigableMap<Long, Bound> bounds = boundsBySession.get(sessionId);
    Map.Entry<Long, Bound> entry = bounds == null ? null : bounds.lowerEntry(time);
    return entry == null ? Bound.NONE : entry.getValue();
  }

  void addBound(long sessionId, long endTime, Bound bound) {
    if (endTime == TransactionRecord.NEVER
        || bound.version <= getBound(sessionId, endTime + 1).version) {
      return;
    }
    NavigableMap<Long, Bound> bounds =
        boundsBySession.computeIfAbsent(sessionId, _ -> new TreeMap<>());
    bounds.put(endTime, bound);
    Iterator<Bound> laterBounds = bounds.tailMap(endTime, false).values().iterator();
    while (laterBounds.hasNext() && laterBounds.next().version <= bound.version) {
      laterBounds.remove();
    }
  }
}
