package io.intervalkv.protocol.runtime;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The view of an event loop for an owner that ends before the loop does, such as a leader's term. A
 * pending timer keeps its owner in the heap, so {@link #close} cancels all timers of this view.
 *
 * <p>A closed view must become unreachable together with its owner, which the simulator checks. See
 * journal/timer-scopes.md.
 */
public final class ScopedEventLoop implements EventLoop {
  private static final Timer CANCELLED_TIMER = () -> {};

  private final EventLoop parent;
  private final String ownerName;
  private final IntrusiveList<ScopedTimer> pendingTimers = new IntrusiveList<>();
  private boolean isClosed;

  /**
   * @param ownerName identifies the owner in the report of a leak
   */
  public ScopedEventLoop(EventLoop parent, String ownerName) {
    this.parent = parent;
    this.ownerName = ownerName;
  }

  @Override
  public long getMonotonicNanos() {
    return parent.getMonotonicNanos();
  }

  @Override
  public long getWallClockMicros() {
    return parent.getWallClockMicros();
  }

  @Override
  public long getCpuNanos() {
    return parent.getCpuNanos();
  }

  @Override
  public long getBusyNanos() {
    return parent.getBusyNanos();
  }

  @Override
  public RandomGenerator getRandom() {
    return parent.getRandom();
  }

  /** Runs {@code task} also after {@link #close}. It retains its owner for one iteration only. */
  @Override
  public void execute(Runnable task) {
    parent.execute(task);
  }

  /** Discards {@code task} if this view is closed before the task is due, or is closed already. */
  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    if (isClosed) {
      return CANCELLED_TIMER;
    }
    ScopedTimer timer = new ScopedTimer(task);
    timer.parentTimer = parent.schedule(delayNanos, timer);
    pendingTimers.addLast(timer);
    return timer;
  }

  @Override
  public void deferRequests(long deadlineNanos) {
    parent.deferRequests(deadlineNanos);
  }

  @Override
  public void reportProposals(long roundNumber, long intervalNanos) {
    parent.reportProposals(roundNumber, intervalNanos);
  }

  @Override
  public void reportCommit(long roundNumber) {
    parent.reportCommit(roundNumber);
  }

  @Override
  public void announceLoadIncrease() {
    parent.announceLoadIncrease();
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Cancels all pending and all later timers of this view. The parent loop continues. */
  public void close() {
    isClosed = true;
    pendingTimers.forEach(ScopedTimer::cancel);
  }

  @Override
  public String toString() {
    return ownerName;
  }

  /** References its task only while it is pending, because callers keep expired timers. */
  private static final class ScopedTimer extends IntrusiveList.Node<ScopedTimer>
      implements Timer, Runnable {
    private @Nullable Runnable task;
    private Timer parentTimer = CANCELLED_TIMER;

    ScopedTimer(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      Runnable dueTask = task;
      releaseTask();
      if (dueTask != null) {
        dueTask.run();
      }
    }

    @Override
    public void cancel() {
      parentTimer.cancel();
      releaseTask();
    }

    private void releaseTask() {
      removeFromList();
      task = null;
      parentTimer = CANCELLED_TIMER;
    }
  }
}
