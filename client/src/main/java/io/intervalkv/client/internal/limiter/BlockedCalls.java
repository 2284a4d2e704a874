package io.intervalkv.client.internal.limiter;

import io.intervalkv.protocol.runtime.IntrusiveList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Counts the calls that wait for something that the others do not need: the queue of a key, a held
 * key, a silent shard, or their turn to retry. They use only memory, so they count neither toward
 * the {@link CallWindow}, nor as a backlog of the {@link SheddingRule} or the {@link LoadMeter}.
 * Confined to the loop, apart from {@link #getCallCount}.
 */
public final class BlockedCalls {
  private static final long MIN_BLOCKED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A delay of all requests raises their mean latency, and so blocks no call. */
  private static final int BLOCKED_LATENCY_FACTOR = 5;

  /** The present wait of one call, if it has one. */
  public final class Wait extends IntrusiveList.Node<Wait> {
    private long startNanos;
    private boolean hasRequest;
    private boolean isBlocked;

    private Wait() {}

    /** Begins to wait for replies. The call is blocked once they are far later than usual. */
    public void startRequests(long nowNanos) {
      endWait();
      startNanos = nowNanos;
      hasRequest = true;
      recentWaits.addLast(this);
    }

    public void markBlocked() {
      if (!isBlocked) {
        removeFromList();
        isBlocked = true;
        changeCounts(1);
        blockListener.run();
      }
    }

    public void endWait() {
      removeFromList();
      if (isBlocked) {
        isBlocked = false;
        changeCounts(-1);
      }
      hasRequest = false;
    }

    private void changeCounts(int count) {
      callCount.addAndGet(count);
      requestingCount += hasRequest ? count : 0;
      load.addServedCalls(count);
    }
  }

  private final LoadMeter load;
  private final LongSupplier meanLatencySource;
  private final Runnable blockListener;

  /** The waits for replies that are not yet blocked, oldest first. */
  private final IntrusiveList<Wait> recentWaits = new IntrusiveList<>();

  private final AtomicInteger callCount = new AtomicInteger();
  private int requestingCount;

  /**
   * @param meanLatencySource returns the mean latency of the session's requests in nanoseconds
   */
  BlockedCalls(LoadMeter load, LongSupplier meanLatencySource, Runnable blockListener) {
    this.load = load;
    this.meanLatencySource = meanLatencySource;
    this.blockListener = blockListener;
  }

  public Wait createWait() {
    return new Wait();
  }

  /** Replaces a timer for each wait, because only a decision of the limiter needs the counts. */
  void blockOverdueCalls(long nowNanos) {
    long maxWaitNanos =
        Math.max(MIN_BLOCKED_NANOS, BLOCKED_LATENCY_FACTOR * meanLatencySource.getAsLong());
    for (Wait wait : recentWaits) {
      if (nowNanos - wait.startNanos < maxWaitNanos) {
        return;
      }
      wait.markBlocked();
    }
  }

  int getCallCount() {
    return callCount.get();
  }

  /** Returns how many of the blocked calls have a pending request. */
  int getRequestingCount() {
    return requestingCount;
  }
}
