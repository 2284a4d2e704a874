package io.intervalkv.server.request;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Bounds the unsent replies of all client connections of one loop. */
final class ReplyBacklog {
  /** A connection with fewer unsent bytes is not tracked. */
  private static final long MIN_TRACKED_BYTES = 64 << 10;

  /** About the delay that large replies add to small ones on the same connection. */
  private static final long MAX_CONNECTION_BYTES = 1 << 20;

  /** A connection that sends nothing between two checks is stalled. */
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** After this many stalled checks, a connection is closed if others wait for its memory. */
  private static final int MIN_STALLED_CHECK_COUNT = 3;

  /** After this many, it is closed if the loop's replies exceed {@link #maxBytes}. */
  private static final int MAX_STALLED_CHECK_COUNT = 30;

  /** How long {@link #estimatedBytes} may refuse requests although the replies have drained. */
  private static final long RECOUNT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final EventLoop loop;
  private final long maxBytes;
  private final Map<ClientConnection, Progress> progressByConnection = new LinkedHashMap<>();
  private boolean isCheckScheduled;

  /**
   * The tracked bytes at the last count, plus those added since. A proxy that reads slowly has
   * thousands of tracked connections, so a count for each request would stall the loop.
   */
  private long estimatedBytes;

  private long nextCountNanos = Long.MIN_VALUE;

  /** Whether a reply has waited for the memory of stalled connections since the last check. */
  private boolean isBlockedByStalls;

  private static final class Progress {
    /** The unsent bytes at the last check, plus the bytes added since then. */
    long undrainedBytes;

    int stalledCheckCount;
  }

  /**
   * @param maxBytes bounds the connections that make progress, and twice that bounds all
   */
  ReplyBacklog(EventLoop loop, long maxBytes) {
    this.loop = loop;
    this.maxBytes = maxBytes;
  }

  /** Reports that a reply has raised the unsent bytes of {@code connection}. */
  void addReply(ClientConnection connection, long previousBytes, long queuedBytes) {
    if (queuedBytes < MIN_TRACKED_BYTES) {
      return;
    }
    Progress progress = progressByConnection.get(connection);
    if (progress == null) {
      progress = new Progress();
      // A new entry cannot count as stalled at the next check, which may follow at once.
      progress.undrainedBytes = queuedBytes + 1;
      progressByConnection.put(connection, progress);
      estimatedBytes += queuedBytes;
    } else {
      progress.undrainedBytes += queuedBytes - previousBytes;
      // The estimate may lack the bytes that were added below MIN_TRACKED_BYTES.
      estimatedBytes += queuedBytes - (previousBytes < MIN_TRACKED_BYTES ? 0 : previousBytes);
    }
    scheduleCheck();
  }

  /** Returns whether a large reply for {@code connection} may be read from the store now. */
  boolean hasCapacity(ClientConnection connection) {
    if (connection.getQueuedBytes() >= MAX_CONNECTION_BYTES
        || sumQueuedBytes(progress -> progress.stalledCheckCount == 0) >= maxBytes) {
      return false;
    }
    boolean isOverflowing = sumQueuedBytes(_ -> true) >= 2 * maxBytes;
    isBlockedByStalls |= isOverflowing;
    return !isOverflowing;
  }

  /**
   * Returns whether {@code connection} must get no further replies of any size. Small ones do not
   * wait for capacity, so many connections could otherwise exceed the bound together.
   */
  boolean isOverflowing(ClientConnection connection) {
    if (connection.getQueuedBytes() < MIN_TRACKED_BYTES) {
      return false;
    }
    if (estimatedBytes >= 2 * maxBytes && loop.getMonotonicNanos() >= nextCountNanos) {
      nextCountNanos = loop.getMonotonicNanos() + RECOUNT_INTERVAL_NANOS;
      estimatedBytes = sumQueuedBytes(_ -> true);
    }
    return estimatedBytes >= 2 * maxBytes;
  }

  private long sumQueuedBytes(Predicate<Progress> filter) {
    long totalBytes = 0;
    for (Map.Entry<ClientConnection, Progress> entry : progressByConnection.entrySet()) {
      totalBytes += filter.test(entry.getValue()) ? entry.getKey().getQueuedBytes() : 0;
    }
    return totalBytes;
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !progressByConnection.isEmpty()) {
      isCheckScheduled = true;
      loop.schedule(CHECK_INTERVAL_NANOS, this::closeStalledConnections);
    }
  }

  /** Clients that do not read would otherwise block the large replies of all others. */
  private void closeStalledConnections() {
    isCheckScheduled = false;
    progressByConnection
        .keySet()
        .removeIf(connection -> connection.getQueuedBytes() < MIN_TRACKED_BYTES);
    progressByConnection.forEach(
        (connection, progress) -> {
          long queuedBytes = connection.getQueuedBytes();
          progress.stalledCheckCount =
              queuedBytes >= progress.undrainedBytes ? progress.stalledCheckCount + 1 : 0;
          progress.undrainedBytes = queuedBytes;
        });
    long totalBytes = sumQueuedBytes(_ -> true);
    for (Map.Entry<ClientConnection, Progress> entry : progressByConnection.entrySet()) {
      int checkCount = entry.getValue().stalledCheckCount;
      if ((checkCount >= MAX_STALLED_CHECK_COUNT && totalBytes >= maxBytes)
          || (checkCount >= MIN_STALLED_CHECK_COUNT
              && isBlockedByStalls
              && totalBytes >= 2 * maxBytes)) {
        totalBytes -= entry.getKey().getQueuedBytes();
        entry.getKey().closeUnreadConnection();
      }
    }
    isBlockedByStalls = false;
    scheduleCheck();
  }
}
