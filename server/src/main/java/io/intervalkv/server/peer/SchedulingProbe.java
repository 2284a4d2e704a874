package io.intervalkv.server.peer;

import java.util.function.LongConsumer;

/**
 * A thread that does nothing but sleep. Its delays show CPU steal and pauses of the process, but
 * unlike those of an event loop, not the node's own requests.
 */
public interface SchedulingProbe {
  /** Sleeps for {@code sleepNanos}, and passes the excess to {@code callback} on any thread. */
  void measureDelay(long sleepNanos, LongConsumer callback);
}
