package io.intervalkv.transport.netty;

import io.intervalkv.protocol.runtime.IntrusiveList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the two roles of a session's loop to threads, by the leader/followers pattern. The
 * <em>runner</em> executes an iteration, and the <em>poller</em> waits for socket events. Blocking
 * callers take both roles while they wait, so a call needs no handoff. The loop's background thread
 * takes what they leave. No thread ever waits for a role while it holds the other.
 *
 * <p>Invariant: before a thread blocks or returns, {@link #wakeSuccessor} ensures that another one
 * is responsible for the queued tasks, the expected input and the first timer. Thread-safe. See
 * journal/blocking-sessions.md.
 */
final class LoopThreads {
  private static final long NO_DEADLINE = Long.MAX_VALUE;

  /** For how long after a blocking call the background thread leaves an idle loop to callers. */
  private static final long CALLER_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Bounds the delay after a wake-up that a stack overflow of its sender has interrupted. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A timed wait of a virtual thread wakes a thread of the JDK twice. So it polls without a
   * timeout, and while replies are expected, the background thread checks the timers at this
   * interval.
   */
  private static final long TIMER_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** Applies while calls overlap, because each new call and each reply runs the timers too. */
  private static final long LONG_TIMER_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** In earlier releases, a virtual thread blocks its carrier in a selector. */
  private static final boolean CAN_VIRTUAL_THREAD_POLL = Runtime.version().feature() >= 25;

  /** The loop, whose state only the runner may use. */
  interface Work {
    /** Thread-safe. */
    long getTimeNanos();

    /** Thread-safe. */
    boolean hasTasks();

    /** Returns whether callers must leave the loop to the background thread. Thread-safe. */
    boolean isBackgroundThreadRequired();

    void runIteration();

    /** Returns {@link Long#MAX_VALUE} if the loop has no timer. */
    long getFirstTimerNanos();

    boolean isInputExpected();
  }

  private enum Step {
    RUN,
    POLL_AND_RUN,
    POLL,
    PARK
  }

  private static final class Waiter extends IntrusiveList.Node<Waiter> {
    final Thread thread;
    final boolean isVirtual;
    volatile boolean isDone;

    /** When its present wait ends at the latest. Guarded by the lock. */
    long deadlineNanos = NO_DEADLINE;

    /** The whole milliseconds until the deadline, which is the selector's unit. Likewise. */
    long timeoutMillis;

    Waiter(Thread thread) {
      this.thread = thread;
      this.isVirtual = thread.getClass().getName().equals("java.lang.VirtualThread");
    }

    boolean canPoll() {
      return !isVirtual || CAN_VIRTUAL_THREAD_POLL;
    }
  }

  private final Work work;
  private final ChannelSelector selector;
  private final Waiter background;

  /** A caller that is about to run the tasks that it submits. A lost update costs a wake-up. */
  private volatile @Nullable Thread submitter;

  // Guarded by this object's lock, which is never held during an iteration or a wait.
  private final IntrusiveList<Waiter> callers = new IntrusiveList<>();
  private volatile @Nullable Thread runner;
  private volatile @Nullable Waiter poller;
  private long firstTimerNanos = NO_DEADLINE;
  private boolean isInputExpected;
  private long callerPeriodEndNanos;
  private boolean wasCallerVirtual;
  private long overlapPeriodEndNanos;

  LoopThreads(Work work, ChannelSelector selector, Thread backgroundThread) {
    this.work = work;
    this.selector = selector;
    this.background = new Waiter(backgroundThread);
  }

  @Nullable Thread getRunner() {
    return runner;
  }

  /** Must follow the submission of each task. */
  void handleNewTask() {
    if (runner == null && !Thread.currentThread().equals(submitter)) {
      wakeThread(background);
    }
  }

  /** Runs one step of the background thread. */
  void runBackgroundStep() {
    Thread.interrupted(); // The status would end every wait at once.
    runStep(background, selectStep(background));
  }

  /** Makes the background thread the runner for good. Returns false while a caller is. */
  synchronized boolean tryExcludeCallers() {
    if (runner == null) {
      runner = background.thread;
    }
    return background.thread.equals(runner);
  }

  /** Runs the loop until the result of {@code submission} is complete. Ignores interrupts. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback cannot fail.
  CompletableFuture<?> runUntilComplete(Supplier<CompletableFuture<?>> submission) {
    Waiter caller = new Waiter(Thread.currentThread());
    boolean isInterrupted = false;
    try {
      submitter = caller.thread;
      CompletableFuture<?> result;
      try {
        result = submission.get();
      } finally {
        submitter = null;
      }
      result.handle(
          (value, error) -> {
            caller.isDone = true;
            wakeThread(caller);
            return null;
          });
      addCaller(caller);
      while (!caller.isDone) {
        isInterrupted |= Thread.interrupted();
        runStep(caller, selectStep(caller));
      }
      return result;
    } finally {
      removeCaller(caller);
      if (isInterrupted) {
        caller.thread.interrupt();
      }
    }
  }

  private synchronized void addCaller(Waiter caller) {
    callers.addLast(caller);
    wasCallerVirtual = caller.isVirtual;
    callerPeriodEndNanos = Long.MAX_VALUE;
  }

  private synchronized void removeCaller(Waiter caller) {
    long nowNanos = work.getTimeNanos();
    caller.removeFromList();
    if (!callers.isEmpty()) {
      overlapPeriodEndNanos = nowNanos + CALLER_PERIOD_NANOS;
    }
    callerPeriodEndNanos = nowNanos + CALLER_PERIOD_NANOS;
    wakeSuccessor(nowNanos);
  }

  private synchronized Step selectStep(Waiter waiter) {
    long nowNanos = work.getTimeNanos();
    boolean isBackground = waiter == background;
    boolean isRequired = work.isBackgroundThreadRequired();
    boolean isEligible = runner == null && (isBackground || !isRequired);
    boolean isTimerDue = nowNanos >= firstTimerNanos;
    // In this order, because the poller publishes its events before it gives up its role.
    boolean isSelectorFree = poller == null && !selector.hasEvents();
    if (isEligible && (selector.hasEvents() || work.hasTasks() || isTimerDue)) {
      runner = waiter.thread;
      // Tasks must not starve the input, and a timeout must not precede a reply that has arrived.
      if (isSelectorFree && (isBackground || isInputExpected || isTimerDue)) {
        poller = waiter;
        waiter.timeoutMillis = 0;
        return Step.POLL_AND_RUN;
      }
      return Step.RUN;
    }
    boolean shouldPoll =
        isBackground
            ? isRequired
                || (findPollingCaller() == null
                    && (isInputExpected || nowNanos >= callerPeriodEndNanos))
            : waiter.canPoll();
    boolean isPoller = isEligible && isSelectorFree && shouldPoll;
    if (isPoller) {
      poller = waiter;
    }
    if (isBackground) {
      waiter.deadlineNanos = computeBackgroundDeadlineNanos(nowNanos);
    } else {
      waiter.deadlineNanos = isPoller && !waiter.isVirtual ? firstTimerNanos : NO_DEADLINE;
    }
    waiter.timeoutMillis =
        waiter.deadlineNanos == NO_DEADLINE
            ? Long.MAX_VALUE
            : Math.max(0, TimeUnit.NANOSECONDS.toMillis(waiter.deadlineNanos - nowNanos));
    wakeSuccessor(nowNanos);
    return isPoller ? Step.POLL : Step.PARK;
  }

  private long computeBackgroundDeadlineNanos(long nowNanos) {
    Waiter pollingWaiter = poller;
    if (pollingWaiter == background) {
      return Math.min(firstTimerNanos, nowNanos + MAX_WAIT_NANOS);
    }
    if (runner == null
        && (pollingWaiter == null || pollingWaiter.deadlineNanos > firstTimerNanos)
        && !(wasCallerVirtual && isInputExpected)) {
      return Math.min(firstTimerNanos, nowNanos + getTickNanos(nowNanos));
    }
    return nowNanos + getTickNanos(nowNanos);
  }

  private long getTickNanos(long nowNanos) {
    if (!wasCallerVirtual) {
      return CALLER_PERIOD_NANOS;
    }
    return nowNanos < overlapPeriodEndNanos ? LONG_TIMER_TICK_NANOS : TIMER_TICK_NANOS;
  }

  private @Nullable Waiter findPollingCaller() {
    for (Waiter caller : callers) {
      if (caller.canPoll() && !caller.isDone) {
        return caller;
      }
    }
    return null;
  }

  /** Each woken thread, and the present runner, calls this again before it blocks or returns. */
  private void wakeSuccessor(long nowNanos) {
    if (runner != null) {
      return;
    }
    if (selector.hasEvents() || work.hasTasks() || (poller == null && isInputExpected)) {
      // The oldest caller probably gets the next reply.
      Waiter caller = work.isBackgroundThreadRequired() ? null : findPollingCaller();
      wakeThread(caller == null ? background : caller);
    } else if (!isFirstTimerAwaited(nowNanos)) {
      wakeThread(background);
    }
  }

  private boolean isFirstTimerAwaited(long nowNanos) {
    Waiter pollingWaiter = poller;
    return (pollingWaiter != null && pollingWaiter.deadlineNanos <= firstTimerNanos)
        || background.deadlineNanos <= firstTimerNanos
        || (wasCallerVirtual
            && isInputExpected
            && background.deadlineNanos - nowNanos <= getTickNanos(nowNanos));
  }

  /** Also ends a wait that {@code waiter} has yet to begin. */
  private synchronized void wakeThread(Waiter waiter) {
    if (!waiter.thread.equals(Thread.currentThread())) {
      if (poller == waiter && waiter.timeoutMillis > 0) {
        selector.wakeUpPoller();
      } else {
        LockSupport.unpark(waiter.thread);
      }
    }
  }

  private void runStep(Waiter waiter, Step step) {
    switch (step) {
      case PARK -> parkThread(waiter);
      case POLL -> {
        if (waiter.timeoutMillis == 0) {
          parkThread(waiter);
        }
        pollEvents(waiter);
      }
      case RUN, POLL_AND_RUN -> {
        try {
          if (step == Step.POLL_AND_RUN) {
            pollEvents(waiter);
          }
          work.runIteration();
          publishState(work.getFirstTimerNanos(), work.isInputExpected());
        } finally {
          runner = null;
        }
      }
    }
  }

  private synchronized void publishState(long timerNanos, boolean isExpected) {
    firstTimerNanos = timerNanos;
    isInputExpected = isExpected;
  }

  private void pollEvents(Waiter waiter) {
    try {
      if (!waiter.isDone) {
        selector.pollEvents(waiter.timeoutMillis);
      }
    } finally {
      poller = null;
    }
  }

  private void parkThread(Waiter waiter) {
    if (waiter.deadlineNanos == NO_DEADLINE) {
      LockSupport.park(this);
    } else {
      LockSupport.parkNanos(this, waiter.deadlineNanos - work.getTimeNanos());
    }
  }
}
