package io.intervalkv.transport.netty;

import io.intervalkv.protocol.runtime.IntrusiveList;
import java.nio.channels.Selector;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the two roles of a session's loop to threads, by the leader/followers pattern. The
 * <em>runner</em> executes an iteration, and the <em>poller</em> waits for socket events. Blocking
 * callers take both roles while they wait, so a call needs no handoff. The loop's background thread
 * takes what they leave, and replaces a virtual thread that gets no carrier.
 *
 * <p>Invariant: before a thread blocks or returns, it wakes the one that {@link #findSuccessor}
 * makes responsible for the queued tasks, the expected input and the first timer. Thread-safe. See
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

  /** For how long a virtual thread that should poll may wait for a carrier. */
  private static final long MAX_CARRIER_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The loop, whose state only the runner may use. */
  interface Work {
    /** Thread-safe. */
    long getTimeNanos();

    /** Thread-safe. */
    boolean hasTasks();

    /** Returns whether callers must leave the loop to the background thread. Thread-safe. */
    boolean isBackgroundThreadRequired();

    void runIteration(List<ChannelSelector.Event> events);

    /** Returns {@link Long#MAX_VALUE} if the loop has no timer. */
    long getFirstTimerNanos();

    boolean isInputExpected();
  }

  private enum Step {
    RUN,
    POLL_AND_RUN,
    REPLACE_POLLER,
    POLL,
    PARK
  }

  private static final class Waiter extends IntrusiveList.Node<Waiter> {
    final Thread thread;
    final boolean isVirtual;
    volatile boolean isDone;

    /** When its present wait ends at the latest. Written by its thread, under the lock. */
    long deadlineNanos = NO_DEADLINE;

    /** The whole milliseconds until the deadline, which is the selector's unit. Likewise. */
    long timeoutMillis;

    /** The selector of its last poll. Likewise. */
    @Nullable Selector selector;

    /** When the background thread first saw it wait for a carrier in its present poll. */
    long stallStartNanos = NO_DEADLINE;

    /** The position of a caller in the order of arrival. Written under the lock. */
    long sequenceNumber;

    /** Whether a thread has begun to wake the selector of its last poll. */
    final AtomicBoolean isSelectorWoken = new AtomicBoolean();

    Waiter(Thread thread) {
      this.thread = thread;
      this.isVirtual = VirtualThreads.isVirtual(thread);
    }
  }

  private final Work work;
  private final ChannelSelector channels;
  private final Waiter background;

  /** A caller that is about to run the tasks that it submits. A lost update costs a wake-up. */
  private volatile @Nullable Thread submitter;

  /** Guards the fields below. It is never held during an iteration, a wait or a wake-up. */
  private final SpinLock lock = new SpinLock();

  // The callers that may poll, oldest first. One whose call has ended may have left its list.
  private final IntrusiveList<Waiter> platformCallers = new IntrusiveList<>();
  private final IntrusiveList<Waiter> virtualCallers = new IntrusiveList<>();
  private long lastSequenceNumber;

  private volatile @Nullable Thread runner;
  private volatile @Nullable Waiter poller;

  /** The result of the last poll, until an iteration has handled it. */
  private volatile List<ChannelSelector.Event> events = List.of();

  private volatile long firstTimerNanos = NO_DEADLINE;
  private volatile boolean isInputExpected;
  private long callerPeriodEndNanos;
  private long overlapPeriodEndNanos;
  private boolean wasCallerVirtual;

  /** The time from which virtual callers count as stalled, unless one of them runs. */
  private long virtualStallNanos = NO_DEADLINE;

  LoopThreads(Work work, ChannelSelector channels, Thread backgroundThread) {
    this.work = work;
    this.channels = channels;
    this.background = new Waiter(backgroundThread);
  }

  @Nullable Thread getRunner() {
    return runner;
  }

  boolean hasVirtualCallers() {
    long nowNanos = work.getTimeNanos();
    lock.lock();
    try {
      return wasCallerVirtual && nowNanos < callerPeriodEndNanos;
    } finally {
      lock.unlock();
    }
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
    runStep(background);
  }

  /** Makes the background thread the runner for good. Returns false while a caller is. */
  boolean tryExcludeCallers() {
    lock.lock();
    try {
      if (runner == null) {
        runner = background.thread;
      }
      return background.thread.equals(runner);
    } finally {
      lock.unlock();
    }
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
        runStep(caller);
      }
      return result;
    } finally {
      removeCaller(caller);
      if (isInterrupted) {
        caller.thread.interrupt();
      }
    }
  }

  private void addCaller(Waiter caller) {
    lock.lock();
    try {
      (caller.isVirtual ? virtualCallers : platformCallers).addLast(caller);
      caller.sequenceNumber = ++lastSequenceNumber;
      wasCallerVirtual = caller.isVirtual;
      callerPeriodEndNanos = NO_DEADLINE;
    } finally {
      lock.unlock();
    }
  }

  private void removeCaller(Waiter caller) {
    long nowNanos = work.getTimeNanos();
    Waiter successor;
    lock.lock();
    try {
      caller.removeFromList();
      callerPeriodEndNanos = nowNanos + CALLER_PERIOD_NANOS;
      if (!platformCallers.isEmpty() || !virtualCallers.isEmpty()) {
        overlapPeriodEndNanos = callerPeriodEndNanos;
      }
      successor = findSuccessor(nowNanos);
    } finally {
      lock.unlock();
    }
    wakeThread(successor);
  }

  private void runStep(Waiter waiter) {
    long nowNanos = work.getTimeNanos();
    Step step;
    Waiter successor;
    lock.lock();
    try {
      step = selectStep(waiter, nowNanos);
      successor = findSuccessor(nowNanos);
    } finally {
      lock.unlock();
    }
    wakeThread(successor);
    switch (step) {
      case PARK -> parkThread(waiter);
      case POLL -> {
        if (waiter.timeoutMillis == 0) {
          parkThread(waiter);
        }
        pollEvents(waiter);
      }
      case RUN, POLL_AND_RUN, REPLACE_POLLER -> runIteration(waiter, step);
    }
  }

  private Step selectStep(Waiter waiter, long nowNanos) {
    boolean isBackground = waiter == background;
    boolean isRequired = work.isBackgroundThreadRequired();
    boolean isEligible = runner == null && (isBackground || !isRequired);
    boolean isTimerDue = nowNanos >= firstTimerNanos;
    boolean isSelectorFree = poller == null && events.isEmpty();
    if (waiter.isVirtual) {
      virtualStallNanos = NO_DEADLINE;
    }
    // Without a replacement, timers still run, and the input waits for a carrier or the next try.
    if (isEligible && isBackground && isPollerStalled(nowNanos) && channels.tryOpenReplacement()) {
      virtualStallNanos = nowNanos;
      runner = waiter.thread;
      startPoll(waiter, 0);
      return Step.REPLACE_POLLER;
    }
    if (isEligible && (!events.isEmpty() || work.hasTasks() || isTimerDue)) {
      runner = waiter.thread;
      // Tasks must not starve the input, and a timeout must not precede a reply that has arrived.
      if (isSelectorFree && (isBackground || isInputExpected || isTimerDue)) {
        startPoll(waiter, 0);
        return Step.POLL_AND_RUN;
      }
      return Step.RUN;
    }
    boolean shouldPoll =
        isBackground
            ? isRequired
                || (findPollingCaller(nowNanos) == null
                    && (isInputExpected || nowNanos >= callerPeriodEndNanos))
            : !waiter.isVirtual || CAN_VIRTUAL_THREAD_POLL;
    if (!isEligible || !isSelectorFree || !shouldPoll) {
      waiter.deadlineNanos = isBackground ? computeParkDeadlineNanos(nowNanos) : NO_DEADLINE;
      return Step.PARK;
    }
    waiter.deadlineNanos =
        waiter.isVirtual ? NO_DEADLINE : Math.min(firstTimerNanos, nowNanos + MAX_WAIT_NANOS);
    startPoll(
        waiter,
        waiter.isVirtual
            ? Long.MAX_VALUE
            : Math.max(0, TimeUnit.NANOSECONDS.toMillis(waiter.deadlineNanos - nowNanos)));
    return Step.POLL;
  }

  private void startPoll(Waiter waiter, long timeoutMillis) {
    waiter.timeoutMillis = timeoutMillis;
    waiter.selector = channels.getSelector();
    waiter.stallStartNanos = NO_DEADLINE;
    waiter.isSelectorWoken.set(false);
    poller = waiter;
  }

  /** A virtual thread stays parked in the selector until that has an event. */
  private boolean isPollerStalled(long nowNanos) {
    Waiter waiter = poller;
    if (waiter == null || !waiter.isVirtual || waiter.thread.getState() == Thread.State.WAITING) {
      return false;
    }
    waiter.stallStartNanos = Math.min(waiter.stallStartNanos, nowNanos);
    return nowNanos - waiter.stallStartNanos >= MAX_CARRIER_WAIT_NANOS;
  }

  private long computeParkDeadlineNanos(long nowNanos) {
    Waiter waiter = poller;
    long tickNanos = nowNanos + getTickNanos(nowNanos);
    if (runner != null || (waiter != null && waiter.deadlineNanos <= firstTimerNanos)) {
      return tickNanos;
    }
    if (waiter != null && waiter.stallStartNanos != NO_DEADLINE) {
      return nowNanos + MAX_CARRIER_WAIT_NANOS;
    }
    return wasCallerVirtual && isInputExpected ? tickNanos : Math.min(firstTimerNanos, tickNanos);
  }

  private long getTickNanos(long nowNanos) {
    if (!wasCallerVirtual) {
      return CALLER_PERIOD_NANOS;
    }
    return nowNanos < overlapPeriodEndNanos ? LONG_TIMER_TICK_NANOS : TIMER_TICK_NANOS;
  }

  /** Returns the oldest caller that can poll, because it probably gets the next reply. */
  private @Nullable Waiter findPollingCaller(long nowNanos) {
    boolean isVirtualAllowed = CAN_VIRTUAL_THREAD_POLL && nowNanos < virtualStallNanos;
    Waiter platformCaller = findWaitingCaller(platformCallers);
    Waiter virtualCaller = isVirtualAllowed ? findWaitingCaller(virtualCallers) : null;
    return virtualCaller != null
            && (platformCaller == null
                || virtualCaller.sequenceNumber < platformCaller.sequenceNumber)
        ? virtualCaller
        : platformCaller;
  }

  /** Removes the finished callers that it passes, because thousands may wait for a carrier. */
  private static @Nullable Waiter findWaitingCaller(IntrusiveList<Waiter> callers) {
    for (Waiter caller : callers) {
      if (!caller.isDone) {
        return caller;
      }
      caller.removeFromList();
    }
    return null;
  }

  /** Each woken thread, and the present runner, calls this again before it blocks or returns. */
  private @Nullable Waiter findSuccessor(long nowNanos) {
    if (runner != null) {
      return null;
    }
    if (events.isEmpty() && !work.hasTasks() && (poller != null || !isInputExpected)) {
      return isFirstTimerAwaited(nowNanos) ? null : background;
    }
    Waiter caller = work.isBackgroundThreadRequired() ? null : findPollingCaller(nowNanos);
    if (caller != null && caller.isVirtual) {
      virtualStallNanos = Math.min(virtualStallNanos, nowNanos + MAX_CARRIER_WAIT_NANOS);
    }
    return caller == null ? background : caller;
  }

  private boolean isFirstTimerAwaited(long nowNanos) {
    Waiter waiter = poller;
    return (waiter != null && waiter.deadlineNanos <= firstTimerNanos)
        || background.deadlineNanos <= firstTimerNanos
        || (wasCallerVirtual
            && isInputExpected
            && background.deadlineNanos - nowNanos <= getTickNanos(nowNanos));
  }

  /** Also ends a wait that {@code waiter} has yet to begin. */
  private void wakeThread(@Nullable Waiter waiter) {
    if (waiter == null || waiter.thread.equals(Thread.currentThread())) {
      return;
    }
    if (poller == waiter && waiter.timeoutMillis > 0) {
      wakeSelector(waiter);
    } else {
      LockSupport.unpark(waiter.thread);
    }
  }

  /**
   * Wakes each poll once. {@link Selector#wakeup} takes a monitor that the poller needs too, so
   * virtual threads must not form a queue for it.
   */
  private static void wakeSelector(Waiter waiter) {
    if (waiter.isSelectorWoken.compareAndSet(false, true)) {
      try {
        Objects.requireNonNull(waiter.selector).wakeup();
      } catch (StackOverflowError error) {
        waiter.isSelectorWoken.set(false);
        throw error;
      }
    }
  }

  private void runIteration(Waiter waiter, Step step) {
    try {
      if (step == Step.REPLACE_POLLER) {
        waiter.selector = channels.replaceSelector();
      }
      if (step != Step.RUN) {
        pollEvents(waiter);
      }
      List<ChannelSelector.Event> handledEvents = events;
      try {
        work.runIteration(handledEvents);
      } finally {
        if (!handledEvents.isEmpty()) {
          events = List.of();
        }
      }
      firstTimerNanos = work.getFirstTimerNanos();
      isInputExpected = work.isInputExpected();
    } finally {
      runner = null;
    }
  }

  private void pollEvents(Waiter waiter) {
    Selector selector = Objects.requireNonNull(waiter.selector);
    List<ChannelSelector.Event> newEvents = List.of();
    boolean isReplaced;
    try {
      // Whoever changed these before the poll began has not woken the selector.
      boolean isWoken =
          waiter.isDone || (waiter == background && runner == null && work.hasTasks());
      newEvents = ChannelSelector.pollEvents(selector, isWoken ? 0 : waiter.timeoutMillis);
    } finally {
      lock.lock();
      isReplaced = poller != waiter;
      if (!isReplaced) {
        events = newEvents;
        poller = null;
      }
      lock.unlock();
    }
    if (isReplaced) {
      ChannelSelector.closeSelector(selector);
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
