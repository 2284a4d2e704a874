package io.intervalkv.transport.routing;

import io.intervalkv.protocol.message.Request;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The last one-way requests of a shard, which are repeated if its leader changes. */
final class RecentOneWayRequests {
  private static final int CAPACITY = 64;

  private final @Nullable Request[] requests = new Request[CAPACITY];
  private final long[] sendNanos = new long[CAPACITY];
  private int nextIndex;

  void addRequest(Request request, long nowNanos) {
    requests[nextIndex] = request;
    sendNanos[nextIndex] = nowNanos;
    nextIndex = (nextIndex + 1) % CAPACITY;
  }

  /** Visits the requests that were sent at or after {@code startNanos}, oldest first. */
  void visitRequestsSince(long startNanos, Consumer<Request> visitor) {
    for (int offset = 0; offset < CAPACITY; offset++) {
      int index = (nextIndex + offset) % CAPACITY;
      Request request = requests[index];
      if (request != null && sendNanos[index] >= startNanos) {
        visitor.accept(request);
      }
    }
  }
}
