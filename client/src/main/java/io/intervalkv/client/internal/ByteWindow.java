package io.intervalkv.client.internal;

import io.intervalkv.protocol.Limits;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the bytes of a session's running large attempts. Without it, the nodes divide their
 * capacity among all offered attempts, and none completes. Confined to the session's loop.
 */
final class ByteWindow {
  /** A smaller attempt does not use the window. */
  static final int MIN_ATTEMPT_BYTES = 256 << 10;

  private static final long WINDOW_BYTES = 2L * Limits.MAX_TRANSACTION_BYTES;

  /** So attempts that wait for application code or an unavailable shard cannot block all others. */
  private static final long PERMIT_DURATION_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** In the order of acquisition. */
  private final Set<AdmissionPermit> permits = new LinkedHashSet<>();

  private long runningBytes;

  /** An attempt above the window's size runs alone. */
  boolean hasCapacity(long largeBytes, long nowNanos) {
    removeExpiredPermits(nowNanos);
    return runningBytes == 0 || runningBytes + largeBytes <= WINDOW_BYTES;
  }

  /** Succeeds even without capacity. */
  void addPermit(AdmissionPermit permit) {
    removeExpiredPermits(permit.acquireNanos);
    permits.add(permit);
    runningBytes += permit.largeBytes;
  }

  void removePermit(AdmissionPermit permit) {
    if (permits.remove(permit)) {
      runningBytes -= permit.largeBytes;
    }
  }

  private void removeExpiredPermits(long nowNanos) {
    for (Iterator<AdmissionPermit> iterator = permits.iterator(); iterator.hasNext(); ) {
      AdmissionPermit permit = iterator.next();
      if (nowNanos - permit.acquireNanos < PERMIT_DURATION_NANOS) {
        return;
      }
      iterator.remove();
      runningBytes -= permit.largeBytes;
    }
  }
}
