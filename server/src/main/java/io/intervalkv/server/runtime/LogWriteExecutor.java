package io.intervalkv.server.runtime;

import io.intervalkv.protocol.runtime.BlockingExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Writes and syncs a log, one task at a time. While the disk is fast, a follower does that on the
 * thread that has read the entries and that will acknowledge them. See journal/shared-threads.md.
 */
final class LogWriteExecutor implements BlockingExecutor {
  /** Beside a slower sync, a handoff costs little, and the sync would delay the loop's ticks. */
  private static final long MAX_INLINE_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private static final int SMOOTHING_DIVISOR = 16;

  private final GuardedEventLoop loop;
  private final ThreadExecutor logThread;

  /** Written by each task, before the callback that permits the next one. */
  private long smoothedTaskNanos;

  LogWriteExecutor(GuardedEventLoop loop, ThreadExecutor logThread) {
    this.loop = loop;
    this.logThread = logThread;
  }

  @Override
  public <T> void submit(Supplier<T> task, Consumer<T> callback) {
    Supplier<T> timedTask = () -> runTimedTask(task);
    if (smoothedTaskNanos < MAX_INLINE_NANOS) {
      loop.executeBlocking(() -> logThread.runTask(timedTask, callback), logThread);
    } else {
      logThread.submit(timedTask, callback);
    }
  }

  private <T> T runTimedTask(Supplier<T> task) {
    long startNanos = System.nanoTime();
    T result = task.get();
    smoothedTaskNanos += (System.nanoTime() - startNanos - smoothedTaskNanos) / SMOOTHING_DIVISOR;
    return result;
  }
}
