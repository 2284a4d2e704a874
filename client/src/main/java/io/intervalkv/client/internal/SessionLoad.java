package io.intervalkv.client.internal;

import io.intervalkv.protocol.flow.DelayController;
import io.intervalkv.protocol.flow.IterationSampler;
import io.intervalkv.protocol.flow.Priorities;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.FlowControlSettings;
import io.intervalkv.protocol.runtime.IntrusiveList;
import java.util.concurrent.TimeUnit;

/**
 * The load of one session: the delay of its own loop, which no node can measure, and the growth of
 * its backlog. Confined to the loop. See docs/flow-control.md.
 */
final class SessionLoad {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MIN_GROWTH_PERIOD_COUNT = 5;

  /**
   * The collector's pauses grow with the backlog, so a larger one gets fewer and shorter periods.
   */
  private static final int LARGE_BACKLOG_COUNT = 2048;

  /** A step in the concurrency can span two periods. */
  private static final int MIN_LARGE_GROWTH_PERIOD_COUNT = 3;

  /**
   * The threads of a bulk load take seconds to build their first large transactions, which looks
   * like a growing backlog. So these are shed only to bound their memory.
   */
  private static final long MAX_BULK_BYTES = 256L << 20;

  /** An idle attempt counts only this long, because the application need not end it. */
  private static final long MAX_RUNNING_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** One attempt in the backlog, which it leaves with {@link #removeFromList}. */
  abstract static class BacklogEntry extends IntrusiveList.Node<BacklogEntry> {
    private long admissionNanos;

    /** Ends the attempt's backoff, if it has one, in the loop's next iteration. */
    abstract void skipBackoff();

    /** Returns whether the attempt waits for the application, and not for the cluster. */
    abstract boolean isIdle();
  }

  private final DelayController controller =
      new DelayController(2 * FlowControlSettings.DEFAULT.loopDelayNanos());
  private final IterationSampler sampler;
  final Priorities priorities = new Priorities();

  // The backlog. A fixed concurrency bounds the sum of these sizes.
  private final IntrusiveList<BacklogEntry> waitingAttempts = new IntrusiveList<>();
  private final IntrusiveList<BacklogEntry> runningAttempts = new IntrusiveList<>();

  private final IntrusiveList<BacklogEntry> tokenWaiters = new IntrusiveList<>();

  final BurstBudget burstBudget;

  private int maxBacklogCount;
  private int previousMaxBacklogCount;
  private long periodEndNanos;
  private int growthPeriodCount;
  private boolean isShedding;
  private long bulkBytes;

  SessionLoad(EventLoop loop) {
    burstBudget = new BurstBudget(loop.getMonotonicNanos());
    sampler =
        new IterationSampler(
            loop,
            (iterationNanos, elapsedNanos, minPriority) -> {
              controller.addSample(iterationNanos, elapsedNanos, minPriority);
              return controller.getThreshold() > 0;
            });
  }

  int getAdmissionThreshold() {
    return controller.getThreshold();
  }

  void markWaiting(BacklogEntry entry) {
    moveEntry(entry, waitingAttempts);
  }

  /** Lets {@link #returnTokens} end the backoff of {@code entry}. */
  void markWaitingForToken(BacklogEntry entry) {
    moveEntry(entry, tokenWaiters);
  }

  /** Reports the end of a commit that took {@code count} tokens of the {@link #burstBudget}. */
  void returnTokens(int count, long nowNanos) {
    burstBudget.returnTokens(count, nowNanos);
    for (int index = 0; index < 2 && !tokenWaiters.isEmpty(); index++) {
      BacklogEntry entry = tokenWaiters.iterator().next();
      markWaiting(entry);
      entry.skipBackoff();
    }
  }

  void markRunning(BacklogEntry entry, long nowNanos) {
    for (BacklogEntry oldest : runningAttempts) {
      if (nowNanos - oldest.admissionNanos < MAX_RUNNING_NANOS) {
        break;
      }
      oldest.removeFromList();
      if (!oldest.isIdle()) {
        oldest.admissionNanos = nowNanos;
        runningAttempts.addLast(oldest);
      }
    }
    entry.admissionNanos = nowNanos;
    moveEntry(entry, runningAttempts);
  }

  private void moveEntry(BacklogEntry entry, IntrusiveList<BacklogEntry> target) {
    entry.removeFromList();
    target.addLast(entry);
    maxBacklogCount = Math.max(maxBacklogCount, getBacklogCount());
  }

  private int getBacklogCount() {
    return waitingAttempts.getSize() + tokenWaiters.getSize() + runningAttempts.getSize();
  }

  void recordAdmission(int priority) {
    sampler.countRequest(priority);
  }

  /** Records that an attempt was not admitted. A period without such a call ends the overload. */
  void recordDeferral(long nowNanos) {
    if (nowNanos < periodEndNanos) {
      return;
    }
    int backlogCount = getBacklogCount();
    if (periodEndNanos == 0 || nowNanos >= periodEndNanos + PERIOD_NANOS) {
      isShedding = false;
      growthPeriodCount = 0;
      maxBacklogCount = backlogCount;
    } else {
      growthPeriodCount = maxBacklogCount > previousMaxBacklogCount ? growthPeriodCount + 1 : 0;
      int minPeriodCount =
          backlogCount > LARGE_BACKLOG_COUNT
              ? MIN_LARGE_GROWTH_PERIOD_COUNT
              : MIN_GROWTH_PERIOD_COUNT;
      if (!isShedding && growthPeriodCount >= minPeriodCount) {
        startShedding();
      }
    }
    previousMaxBacklogCount = maxBacklogCount;
    periodEndNanos =
        nowNanos + (backlogCount > LARGE_BACKLOG_COUNT ? PERIOD_NANOS / 2 : PERIOD_NANOS);
  }

  private void startShedding() {
    isShedding = true;
    int excessCount = waitingAttempts.getSize() - LARGE_BACKLOG_COUNT;
    for (BacklogEntry entry : waitingAttempts) {
      if (excessCount-- <= 0) {
        break;
      }
      entry.skipBackoff();
    }
  }

  /** Returns whether delays have not slowed the arrivals, so that the excess must be refused. */
  boolean isShedding() {
    return isShedding;
  }

  /** Like {@link #isShedding}, for large commits and for the pages of enumerations. */
  boolean isSheddingBulk() {
    return isShedding && bulkBytes > MAX_BULK_BYTES;
  }

  /** {@code sizeBytes} is negative at the end of a large commit. */
  void addBulkBytes(int sizeBytes) {
    bulkBytes += sizeBytes;
  }
}
