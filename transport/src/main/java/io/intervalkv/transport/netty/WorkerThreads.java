package io.intervalkv.transport.netty;

import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The <em>runner</em> of a {@link LoopWorker}, which is the thread that uses its state, and a
 * standby thread. The runner may make a blocking call. If that stalls, the standby becomes the
 * runner, so a failing disk does not stop the heartbeats.
 */
final class WorkerThreads {
  /** One tick, which is far below the shortest election timeout. */
  static final long TAKEOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final ThreadFactory threadFactory;
  private final Runnable step;

  /** Null during a blocking call. */
  private final AtomicReference<@Nullable Thread> runner = new AtomicReference<>();

  /** Null before the first blocking call, and while a stalled one continues. */
  private volatile @Nullable Thread standby;

  private volatile long callStartNanos = System.nanoTime();
  private volatile boolean isStandbyWithoutTimer;
  private volatile boolean isStopped;
  private boolean isStandbyStarted;

  /**
   * @param step is run repeatedly by the runner
   */
  WorkerThreads(ThreadFactory threadFactory, Runnable step) {
    this.threadFactory = threadFactory;
    this.step = step;
  }

  void startThread() {
    Thread thread = threadFactory.newThread(this::runThread);
    runner.set(thread);
    thread.start();
  }

  /** Called by the runner, which ends after its present step. */
  void stopThreads() {
    isStopped = true;
    LockSupport.unpark(standby);
  }

  boolean isRunner(Thread thread) {
    return thread.equals(runner.get());
  }

  /** Returns whether the runner may call {@link #runBlockingCall}. */
  boolean prepareStandby() {
    if (!isStandbyStarted) {
      isStandbyStarted = true;
      threadFactory.newThread(this::runThread).start();
    }
    return standby != null;
  }

  /** Must be the end of a step, because the caller may no longer be the runner afterwards. */
  void runBlockingCall(Runnable call) {
    callStartNanos = System.nanoTime();
    runner.set(null);
    if (isStandbyWithoutTimer) {
      LockSupport.unpark(standby);
    }
    try {
      call.run();
    } finally {
      runner.compareAndSet(null, Thread.currentThread());
    }
  }

  private void runThread() {
    while (!isStopped) {
      if (isRunner(Thread.currentThread())) {
        step.run();
      } else {
        awaitTakeover();
      }
    }
  }

  private void awaitTakeover() {
    standby = Thread.currentThread();
    while (!isStopped) {
      long startNanos = callStartNanos;
      long remainingNanos = startNanos + TAKEOVER_NANOS - System.nanoTime();
      if (remainingNanos > 0) {
        LockSupport.parkNanos(remainingNanos);
      } else if (runner.get() == null) {
        // First, because the thread of the call becomes the standby if it finds another runner.
        standby = null;
        runner.compareAndSet(null, Thread.currentThread());
        return;
      } else {
        isStandbyWithoutTimer = true;
        if (callStartNanos == startNanos) {
          LockSupport.park();
        }
        isStandbyWithoutTimer = false;
      }
    }
  }
}
