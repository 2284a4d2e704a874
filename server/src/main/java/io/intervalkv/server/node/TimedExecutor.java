package io.intervalkv.server.node;

import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Measures how long the tasks of an executor take, including unfinished ones. Confined to a loop.
 */
final class TimedExecutor implements BlockingExecutor {
  private final EventLoop loop;
  private final BlockingExecutor executor;
  private int pendingCount;
  private long lastProgressNanos;
  private long shortestTaskNanos = Long.MAX_VALUE;
  private long lastTaskNanos;
  private long sustainedTaskNanos;

  TimedExecutor(EventLoop loop, BlockingExecutor executor) {
    this.loop = loop;
    this.executor = executor;
  }

  @Override
  public <T> void submit(Supplier<T> task, Consumer<T> callback) {
    long startNanos = loop.getMonotonicNanos();
    if (pendingCount++ == 0) {
      lastProgressNanos = startNanos;
    }
    executor.submit(
        task,
        result -> {
          pendingCount--;
          lastProgressNanos = loop.getMonotonicNanos();
          long taskNanos = lastProgressNanos - startNanos;
          shortestTaskNanos = Math.min(shortestTaskNanos, taskNanos);
          sustainedTaskNanos = Math.min(lastTaskNanos, taskNanos);
          lastTaskNanos = taskNanos;
          callback.accept(result);
        });
  }

  /**
   * Returns the duration of the shortest task since the previous call or, if none has finished, the
   * time without progress. One long scan among fast lookups is therefore no sign of a slow disk.
   */
  long sampleDelayNanos() {
    long delayNanos = shortestTaskNanos;
    shortestTaskNanos = Long.MAX_VALUE;
    return delayNanos == Long.MAX_VALUE ? getStallNanos() : delayNanos;
  }

  /** Returns the shorter duration of the last two tasks, which a single stall does not raise. */
  long getSustainedTaskNanos() {
    return sustainedTaskNanos;
  }

  /** Returns for how long tasks have been pending without any of them finishing. */
  long getStallNanos() {
    return pendingCount == 0 ? 0 : loop.getMonotonicNanos() - lastProgressNanos;
  }
}
