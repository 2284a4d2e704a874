package io.intervalkv.client.internal.limiter;

import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.FlowControlSettings;
import java.util.concurrent.TimeUnit;

/**
 * Draws the backoffs of a session's attempts that were not admitted. In a long overload they end in
 * groups: a wake-up of the thread for each attempt would take the CPU from those that are running,
 * and so sustain the overload. Confined to the session's loop.
 */
public final class AdmissionBackoff {
  private static final FlowControlSettings SETTINGS = FlowControlSettings.DEFAULT;
  private static final int MAX_GROUP_SIZE = 16;

  /** A wait of this length shows that the overload is no short delay. */
  private static final long MIN_GROUP_WAIT_NANOS = 2 * SETTINGS.maxBackoffNanos();

  /** Limits a large backlog to 40,000 draws per second, which leaves its loop time for requests. */
  private static final long MIN_DRAW_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(25);

  private final EventLoop loop;
  private long groupEndNanos;
  private int groupSize;

  /** Until then, an attempt with a long wait is in its backoff. */
  private long longWaitEndNanos;

  AdmissionBackoff(EventLoop loop) {
    this.loop = loop;
    groupEndNanos = loop.getMonotonicNanos();
    longWaitEndNanos = groupEndNanos;
  }

  /**
   * @param waitNanos the time since the attempt's first deferral
   * @param mayJoinGroup whether the attempt is to wait behind older ones, whose odds are far higher
   * @param waitingCount the attempts of the session whose draws share the loop with the next one
   */
  public long drawDelayNanos(long waitNanos, boolean mayJoinGroup, int waitingCount) {
    long nowNanos = loop.getMonotonicNanos();
    boolean isLongWait = waitNanos >= MIN_GROUP_WAIT_NANOS;
    long minMeanNanos =
        Math.max(SETTINGS.minBackoffNanos(), waitingCount * MIN_DRAW_INTERVAL_NANOS);
    if (!mayJoinGroup || (!isLongWait && nowNanos >= longWaitEndNanos)) {
      return drawAround(Math.max(minMeanNanos, Math.min(waitNanos, SETTINGS.maxBackoffNanos())));
    }
    if (groupSize == MAX_GROUP_SIZE || groupEndNanos - nowNanos < SETTINGS.maxBackoffNanos() / 2) {
      groupEndNanos = nowNanos + drawAround(Math.max(minMeanNanos, SETTINGS.maxBackoffNanos()));
      groupSize = 0;
    }
    groupSize++;
    if (isLongWait) {
      longWaitEndNanos = groupEndNanos;
    }
    return groupEndNanos - nowNanos;
  }

  private long drawAround(long meanNanos) {
    return meanNanos / 2 + loop.getRandom().nextLong(meanNanos);
  }
}
