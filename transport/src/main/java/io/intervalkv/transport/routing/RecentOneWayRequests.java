package io.intervalkv.transport.routing;

import io.intervalkv.protocol.message.Request;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The last one-way requests of a shard, which are repeated if its leader changes. */
final class RecentOneWayRequests {
  private static final int CAPACITY = 64;

  private final @Nullable Request[] requests = new Request[CAPACITY];
  private final long[] sendNanos = new long[CAPACITY];
  private int firstIndex;
  private int count;

  void addRequest(Request request, long nowNanos) {
    if (count == CAPACITY) {
      removeFirst();
    }
    int index = (firstIndex + count++) % CAPACITY;
    requests[index] = request;
    sendNanos[index] = nowNanos;
  }

  /** With hundreds of shards, full buffers would be most of what a young collection copies. */
  void removeRequestsBefore(long startNanos) {
    while (count > 0 && sendNanos[firstIndex] < startNanos) {
      removeFirst();
    }
  }

  private void removeFirst() {
    requests[firstIndex] = null;
    firstIndex = (firstIndex + 1) % CAPACITY;
    count--;
  }

  /** Visits the requests, oldest first. */
  void visitRequests(Consumer<Request> visitor) {
    for (int offset = 0; offset < count; offset++) {
      visitor.accept(Objects.requireNonNull(requests[(firstIndex + offset) % CAPACITY]));
    }
  }
}
