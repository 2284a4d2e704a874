package io.intervalkv.client.internal;

import io.intervalkv.protocol.flow.DelayController;
import io.intervalkv.protocol.flow.IterationSampler;
import io.intervalkv.protocol.flow.Priorities;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.FlowControlSettings;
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

  private final DelayController controller =
      new DelayController(2 * FlowControlSettings.DEFAULT.loopDelayNanos());
  private final IterationSampler sampler;
  final Priorities priorities = new Priorities();

  /** The waiting and the running attempts. A fixed concurrency bounds their sum. */
  private int backlogCount;

  private int maxBacklogCount;
  private int previousMaxBacklogCount;
  private long periodEndNanos;
  private int growthPeriodCount;
  private boolean isShedding;

  SessionLoad(EventLoop loop) {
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

  void addAttempt() {
    maxBacklogCount = Math.max(maxBacklogCount, ++backlogCount);
  }

  void removeAttempt() {
    backlogCount--;
  }

  void recordAdmission(int priority) {
    sampler.countRequest(priority);
  }

  /** Records that an attempt was not admitted. A period without such a call ends the overload. */
  void recordDeferral(long nowNanos) {
    if (nowNanos < periodEndNanos) {
      return;
    }
    if (periodEndNanos == 0 || nowNanos >= periodEndNanos + PERIOD_NANOS) {
      isShedding = false;
      growthPeriodCount = 0;
      maxBacklogCount = backlogCount;
    } else {
      growthPeriodCount = maxBacklogCount > previousMaxBacklogCount ? growthPeriodCount + 1 : 0;
      isShedding |=
          growthPeriodCount
              >= (backlogCount > LARGE_BACKLOG_COUNT
                  ? MIN_LARGE_GROWTH_PERIOD_COUNT
                  : MIN_GROWTH_PERIOD_COUNT);
    }
    previousMaxBacklogCount = maxBacklogCount;
    periodEndNanos =
        nowNanos + (backlogCount > LARGE_BACKLOG_COUNT ? PERIOD_NANOS / 2 : PERIOD_NANOS);
  }

  /** Returns whether delays have not slowed the arrivals, so that the excess must be refused. */
  boolean isShedding() {
    return isShedding;
  }
}
