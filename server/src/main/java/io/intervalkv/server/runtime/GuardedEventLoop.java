package io.intervalkv.server.runtime;

import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.netty.NettyEventLoop;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs no task and no timer once the node is stopping. After a fatal error the state may be
 * inconsistent, and must not reach the disk or a peer while the threads shut down.
 *
 * <p>A task, a timer or the handling of a frame is an <em>event</em>. As in the simulator, the
 * monotonic time does not advance during one, so a batch of requests needs one read of the clock.
 */
final class GuardedEventLoop implements EventLoop {
  private final NettyEventLoop delegate;
  private final TaskGuard guard;

  /** Written on the loop. Another thread can never read itself from it. */
  private @Nullable Thread eventThread;

  private long eventNanos;

  /**
   * @param guard its pause detector must have the clock of {@code delegate}
   */
  GuardedEventLoop(NettyEventLoop delegate, TaskGuard guard) {
    this.delegate = delegate;
    this.guard = guard;
  }

  @Override
  public long getMonotonicNanos() {
    return eventThread == Thread.currentThread() ? eventNanos : delegate.getMonotonicNanos();
  }

  @Override
  public long getWallClockMicros() {
    return delegate.getWallClockMicros();
  }

  @Override
  public long getBusyNanos() {
    return delegate.getBusyNanos();
  }

  @Override
  public long getCpuNanos() {
    return delegate.getCpuNanos();
  }

  @Override
  public RandomGenerator getRandom() {
    return delegate.getRandom();
  }

  @Override
  public void execute(Runnable task) {
    delegate.execute(guardTask(task));
  }

  /** See {@link NettyEventLoop#executeBlocking}. */
  void executeBlocking(Supplier<Runnable> call, Executor fallback) {
    delegate.executeBlocking(() -> guardTask(call.get()), fallback);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    long elapsedNanos =
        eventThread == Thread.currentThread() ? delegate.getMonotonicNanos() - eventNanos : 0;
    return delegate.schedule(Math.max(0, delayNanos - elapsedNanos), guardTask(task));
  }

  @Override
  public void deferRequests(long deadlineNanos) {
    delegate.deferRequests(deadlineNanos);
  }

  @Override
  public void reportProposals(long roundNumber, long intervalNanos) {
    delegate.reportProposals(roundNumber, intervalNanos);
  }

  @Override
  public void reportCommit(long roundNumber) {
    delegate.reportCommit(roundNumber);
  }

  @Override
  public void announceLoadIncrease() {
    delegate.announceLoadIncrease();
  }

  /** Returns whether the caller may handle an event. If so, it must call {@link #finishEvent}. */
  boolean tryStartEvent() {
    long nowNanos = guard.admitTaskWithTime();
    if (nowNanos == TaskGuard.REFUSED) {
      return false;
    }
    eventThread = Thread.currentThread();
    eventNanos = nowNanos;
    return true;
  }

  void finishEvent() {
    eventThread = null;
  }

  void runEvent(Runnable handler) {
    if (tryStartEvent()) {
      try {
        handler.run();
      } finally {
        finishEvent();
      }
    }
  }

  private Runnable guardTask(Runnable task) {
    return () -> runEvent(task);
  }
}
