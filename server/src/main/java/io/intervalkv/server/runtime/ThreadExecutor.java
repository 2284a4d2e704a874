package io.intervalkv.server.runtime;

import io.intervalkv.protocol.runtime.BlockingExecutor;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs blocking tasks on a fixed count of threads. Its users bound the tasks that they submit. */
final class ThreadExecutor implements BlockingExecutor, Executor, AutoCloseable {
  private final Executor callbackExecutor;
  private final TaskGuard guard;
  private final ThreadPoolExecutor threads;

  ThreadExecutor(
      ThreadFactory threadFactory, int threadCount, Executor callbackExecutor, TaskGuard guard) {
    this.callbackExecutor = callbackExecutor;
    this.guard = guard;
    this.threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            threadFactory,
            new ThreadPoolExecutor.DiscardPolicy());
  }

  @Override
  public <T> void submit(Supplier<T> task, Consumer<T> callback) {
    execute(() -> callbackExecutor.execute(runTask(task, callback)));
  }

  /** Runs {@code task} on this thread, and returns what passes its result on, if it has one. */
  <T> Runnable runTask(Supplier<T> task, Consumer<T> callback) {
    try {
      if (guard.admitTask()) {
        T result = task.get();
        return () -> callback.accept(result);
      }
    } catch (Throwable error) {
      guard.reportFailure(error);
    }
    return () -> {};
  }

  @Override
  public void execute(Runnable job) {
    threads.execute(
        () -> {
          try {
            job.run();
          } catch (Throwable error) {
            guard.reportFailure(error);
          }
        });
  }

  /** Waits for the running tasks, which may use native resources that are closed next. */
  @Override
  public void close() {
    threads.close();
  }
}
