package io.intervalkv.server.runtime;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.random.RandomGenerator;

/**
 * Runs no task and no timer once the node is stopping. After a fatal error the state may be
 * inconsistent, and must not reach the disk or a peer while the threads shut down.
 */
final class GuardedEventLoop implements EventLoop {
  private final EventLoop delegate;
  private final StopSignal stopSignal;

  GuardedEventLoop(EventLoop delegate, StopSignal stopSignal) {
    this.delegate = delegate;
    this.stopSignal = stopSignal;
  }

  @Override
  public long getMonotonicNanos() {
    return delegate.getMonotonicNanos();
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

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return delegate.schedule(delayNanos, guardTask(task));
  }

  @Override
  public void deferRequests(long deadlineNanos) {
    delegate.deferRequests(deadlineNanos);
  }

  private Runnable guardTask(Runnable task) {
    return () -> {
      if (!stopSignal.isStopping()) {
        task.run();
      }
    };
  }
}
