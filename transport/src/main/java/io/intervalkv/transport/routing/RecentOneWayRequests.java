package io.intervalkv.transport.routing;

import io.intervalkv.protocol.message.Request;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The last one-way requests of a shard, which are repeated if its leader changes. They are in two
 * lists that are dropped as a whole, because most shards of a session are not in the CPU cache.
 */
final class RecentOneWayRequests {
  private static final int CAPACITY = 64;

  private record Entry(Request request, long sendNanos, @Nullable Entry previous) {}

  private @Nullable Entry lastEntry;

  /** Ends the list that precedes that of {@link #lastEntry}. */
  private @Nullable Entry lastOldEntry;

  private int count;
  private long firstSendNanos;
  private long lastSendNanos;
  private long minSendNanos;

  void addRequest(Request request, long nowNanos) {
    if (count == CAPACITY) {
      startList();
    }
    firstSendNanos = count == 0 ? nowNanos : firstSendNanos;
    lastEntry = new Entry(request, nowNanos, lastEntry);
    lastSendNanos = nowNanos;
    count++;
  }

  /** With hundreds of shards, full lists would be most of what a young collection copies. */
  void removeRequestsBefore(long startNanos) {
    minSendNanos = startNanos;
    if (count > 0 && firstSendNanos < startNanos) {
      startList();
    }
    if (lastSendNanos < startNanos) {
      lastOldEntry = null;
    }
  }

  private void startList() {
    lastOldEntry = lastEntry;
    lastEntry = null;
    count = 0;
  }

  /** Visits the requests, oldest first. */
  void visitRequests(Consumer<Request> visitor) {
    ArrayDeque<Request> requests = new ArrayDeque<>();
    collectRequests(lastEntry, requests);
    collectRequests(lastOldEntry, requests);
    requests.forEach(visitor);
  }

  private void collectRequests(@Nullable Entry last, ArrayDeque<Request> requests) {
    for (Entry entry = last;
        entry != null && entry.sendNanos >= minSendNanos && requests.size() < CAPACITY;
        entry = entry.previous) {
      requests.addFirst(entry.request);
    }
  }
}
