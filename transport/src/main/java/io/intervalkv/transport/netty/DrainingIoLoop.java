package io.intervalkv.transport.netty;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * A loop that either runs or rejects each task. Netty checks for a shutdown before it enqueues a
 * task, so a task of another thread could arrive after the last run of the queue. Netty would drop
 * it and log a warning.
 */
class DrainingIoLoop extends SingleThreadIoEventLoop {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  /** The calls of {@link #execute} on other threads that may still enqueue a task. */
  private final AtomicInteger submissionCount = new AtomicInteger();

  /** Whether a caller's stack overflow may have left {@link #submissionCount} too high. */
  private volatile boolean hasOverflowedCaller;

  DrainingIoLoop(String threadName, boolean isDaemon, IoHandlerFactory ioHandlerFactory) {
    super(null, new DefaultThreadFactory(threadName, isDaemon), ioHandlerFactory);
  }

  @Override
  public void execute(Runnable task) {
    // Calls after the shutdown are rejected, and must not delay the termination.
    if (inEventLoop() || isShutdown()) {
      super.execute(task);
      return;
    }
    submissionCount.incrementAndGet();
    try {
      try {
        super.execute(task);
      } finally {
        submissionCount.decrementAndGet();
      }
    } catch (StackOverflowError error) {
      hasOverflowedCaller = true;
      throw error;
    }
  }

  /** Netty calls this once after {@link #isShutdown} has become true, to run the last tasks. */
  @Override
  protected boolean confirmShutdown() {
    while (isShutdown() && submissionCount.get() > 0 && !hasOverflowedCaller) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
    return super.confirmShutdown();
  }
}
