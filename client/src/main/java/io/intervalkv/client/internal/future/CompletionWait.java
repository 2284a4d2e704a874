package io.intervalkv.client.internal.future;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * One thread's wait for a future. The waits of a future itself are unsafe: in a {@code
 * ForkJoinPool} they run other tasks, and throw if the pool can start no more threads. They also
 * run the future's callbacks on the waiting thread. This one lets a pool add a thread, and
 * otherwise only blocks.
 */
final class CompletionWait implements ForkJoinPool.ManagedBlocker {
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final CountDownLatch signal = new CountDownLatch(1);
  private final Runnable stallHandler;
  private long remainingNanos;

  /**
   * @param stallHandler runs while this thread's pool can add no thread, and takes none of its
   *     queued tasks, which {@code future} may depend on
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The caller gets the result from future.
  CompletionWait(CompletableFuture<?> future, Runnable stallHandler) {
    this.stallHandler = stallHandler;
    CountDownLatch latch = signal;
    future.whenComplete((value, error) -> latch.countDown());
  }

  /** Leaves the interrupt status set. An interrupt restarts the timeout. */
  void awaitUninterruptibly(long timeoutNanos) {
    boolean isInterrupted = false;
    while (true) {
      try {
        awaitCompletion(timeoutNanos);
        break;
      } catch (InterruptedException exception) {
        isInterrupted = true;
      }
    }
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns when the future is complete, or after {@code timeoutNanos}. */
  void awaitCompletion(long timeoutNanos) throws InterruptedException {
    remainingNanos = timeoutNanos;
    while (!isReleasable()) {
      try {
        ForkJoinPool.managedBlock(this);
      } catch (RejectedExecutionException rejection) {
        awaitInFullPool();
      }
    }
  }

  private void awaitInFullPool() throws InterruptedException {
    ForkJoinPool pool = ForkJoinTask.getPool();
    long stealCount = pool.getStealCount();
    awaitSignal(STALL_NANOS);
    if (!isReleasable()
        && pool.getStealCount() == stealCount
        && (pool.hasQueuedSubmissions() || pool.getQueuedTaskCount() > 0)) {
      stallHandler.run();
    }
  }

  private void awaitSignal(long maxNanos) throws InterruptedException {
    long waitNanos = Math.min(remainingNanos, maxNanos);
    if (!signal.await(waitNanos, TimeUnit.NANOSECONDS)) {
      remainingNanos -= waitNanos;
    }
  }

  @Override
  public boolean block() throws InterruptedException {
    awaitSignal(Long.MAX_VALUE);
    return true;
  }

  @Override
  public boolean isReleasable() {
    return signal.getCount() == 0 || remainingNanos <= 0;
  }
}
