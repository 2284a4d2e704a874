package io.intervalkv.transport.routing;

import io.intervalkv.protocol.runtime.IntrusiveList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The pending requests of one {@link ShardRoute}, and when they must be expired or sent again. */
final class RouteRequests implements Iterable<PendingRequest> {
  // In an outage some request is always due, and a scan in each sweep would saturate the loop.
  private static final long MIN_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MIN_OUTAGE_REQUEST_COUNT = 256;
  private static final long OUTAGE_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final Comparator<PendingRequest> DEADLINE_ORDER =
      Comparator.<PendingRequest>comparingLong(request -> request.deadlineNanos)
          .thenComparingLong(request -> request.requestId);

  private final IntrusiveList<PendingRequest> requests = new IntrusiveList<>();
  private long sizeBytes;

  /** No request needs to be sent or expired before this time. */
  private long nextScanNanos = Long.MAX_VALUE;

  /** Postpones {@link #nextScanNanos} during an outage. */
  private long minScanNanos;

  /** The requests whose deadline precedes {@link #minScanNanos}, or null. They need no scan. */
  private @Nullable TreeSet<PendingRequest> expiringRequests;

  @Override
  public Iterator<PendingRequest> iterator() {
    return requests.iterator();
  }

  boolean isEmpty() {
    return requests.isEmpty();
  }

  int getCount() {
    return requests.getSize();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void addRequest(PendingRequest request) {
    if (requests.isEmpty()) {
      nextScanNanos = Long.MAX_VALUE;
    }
    requests.addLast(request);
    sizeBytes += request.sizeBytes;
    scheduleExpiry(request);
  }

  void removeRequest(PendingRequest request) {
    request.removeFromList();
    sizeBytes -= request.sizeBytes;
    cancelExpiry(request);
  }

  void limitDeadline(PendingRequest request, long maxDeadlineNanos) {
    cancelExpiry(request);
    request.deadlineNanos = Math.min(request.deadlineNanos, maxDeadlineNanos);
    scheduleExpiry(request);
  }

  /** Makes a scan due at {@code dueNanos} at the latest. */
  void scheduleScan(long dueNanos) {
    nextScanNanos = Math.min(nextScanNanos, dueNanos);
  }

  void endOutage() {
    minScanNanos = 0;
    expiringRequests = null;
  }

  /** Returns the time before which {@link #sweepRequests} has nothing to do. */
  long getSweepDueNanos() {
    return expiringRequests == null || expiringRequests.isEmpty()
        ? Math.max(nextScanNanos, minScanNanos)
        : expiringRequests.first().deadlineNanos;
  }

  /**
   * Moves the requests whose deadline has passed to {@code expiredRequests}. If a scan is due, it
   * passes all others to {@code sender}.
   */
  void sweepRequests(
      long nowNanos,
      long silenceNanos,
      List<PendingRequest> expiredRequests,
      Consumer<PendingRequest> sender) {
    while (expiringRequests != null
        && !expiringRequests.isEmpty()
        && nowNanos >= expiringRequests.first().deadlineNanos) {
      expiredRequests.add(expiringRequests.first());
      removeRequest(expiringRequests.first());
    }
    if (nowNanos < Math.max(nextScanNanos, minScanNanos)) {
      return;
    }
    if (requests.getSize() > MIN_OUTAGE_REQUEST_COUNT && silenceNanos > MIN_OUTAGE_NANOS) {
      minScanNanos = nowNanos + OUTAGE_SCAN_INTERVAL_NANOS;
    }
    nextScanNanos = Long.MAX_VALUE;
    for (PendingRequest request : requests) {
      if (nowNanos >= request.deadlineNanos) {
        removeRequest(request);
        expiredRequests.add(request);
      } else {
        scheduleExpiry(request);
        sender.accept(request);
      }
    }
  }

  private void scheduleExpiry(PendingRequest request) {
    scheduleScan(request.deadlineNanos);
    if (request.deadlineNanos < minScanNanos) {
      if (expiringRequests == null) {
        expiringRequests = new TreeSet<>(DEADLINE_ORDER);
      }
      expiringRequests.add(request);
    }
  }

  private void cancelExpiry(PendingRequest request) {
    if (expiringRequests != null) {
      expiringRequests.remove(request);
    }
  }
}
