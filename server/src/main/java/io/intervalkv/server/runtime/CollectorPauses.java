package io.intervalkv.server.runtime;

import com.sun.management.GarbageCollectionNotificationInfo;
import io.intervalkv.protocol.message.CounterNames;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/** The recent pauses of the garbage collector, with a resolution of 1 ms. Thread-safe. */
final class CollectorPauses {
  private static final long WINDOW_NANOS =
      TimeUnit.MILLISECONDS.toNanos(CounterNames.COLLECTOR_PAUSE_WINDOW_MILLIS);

  /** ZGC and Shenandoah also report their concurrent cycles, which are not pauses. */
  private static final String CONCURRENT_CYCLE_ACTION = "end of GC cycle";

  static final CollectorPauses PROCESS = subscribeToCollectors();

  private record Pause(long endNanos, long durationMillis) {}

  private final LongSupplier monotonicClock;
  private final Deque<Pause> pauses = new ArrayDeque<>();

  CollectorPauses(LongSupplier monotonicClock) {
    this.monotonicClock = monotonicClock;
  }

  synchronized void addPause(long durationMillis) {
    removeExpiredPauses();
    pauses.add(new Pause(monotonicClock.getAsLong(), durationMillis));
  }

  synchronized long getRecentMaxMillis() {
    removeExpiredPauses();
    return pauses.stream().mapToLong(Pause::durationMillis).max().orElse(0);
  }

  private void removeExpiredPauses() {
    long nowNanos = monotonicClock.getAsLong();
    pauses.removeIf(pause -> nowNanos - pause.endNanos() > WINDOW_NANOS);
  }

  private static CollectorPauses subscribeToCollectors() {
    CollectorPauses pauses = new CollectorPauses(System::nanoTime);
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      if (collector instanceof NotificationEmitter emitter) {
        emitter.addNotificationListener(
            (notification, _) -> pauses.handleCollection(notification), null, null);
      }
    }
    return pauses;
  }

  private void handleCollection(Notification notification) {
    GarbageCollectionNotificationInfo collection =
        GarbageCollectionNotificationInfo.from((CompositeData) notification.getUserData());
    if (!collection.getGcAction().equals(CONCURRENT_CYCLE_ACTION)) {
      addPause(collection.getGcInfo().getDuration());
    }
  }
}
