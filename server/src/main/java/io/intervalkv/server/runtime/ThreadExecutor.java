package io.intervalkv.server.runtime;

import io.intervalkv.protocol.runtime.BlockingExecutor;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs blocking tasks on a fixed count of threads. Its users bound the tasks that they submit. */
final class ThreadExecutor implements BlockingExecutor, Executor, AutoCloseable {
  private final Executor callbackExecutor;
  private final TaskGuard guard;
  private final ThreadPoolExecutor threads;

  ThreadExecutor(String name, int threadCount, Executor callbackExecutor, TaskGuard guard) {
    this.callbackExecutor = callbackExecutor;
    this.guard = guard;
    this.threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(name + "-", 0).factory(),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  @Override
  public <T> void submit(Supplier<T> task, Consumer<T> callback) {
    execute(createJob(task, callback));
  }

  /** Returns what runs {@code task} on any thread, and passes on its result or its failure. */
  <T> Runnable createJob(Supplier<T> task, Consumer<T> callback) {
    return () -> {
      if (!guard.admitTask()) {
        return;
      }
      try {
        T result = task.get();
        callbackExecutor.execute(() -> callback.accept(result));
      } catch (Throwable error) {
        guard.reportFailure(error);
      }
    };
  }

  @Override
  public void execute(Runnable job) {
    threads.execute(job);
  }

  /** Waits for the running tasks, which may use native resources that are closed next. */
  @Override
  public void close() {
    threads.close();
  }
}
