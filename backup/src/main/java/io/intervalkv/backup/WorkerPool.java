package io.intervalkv.backup;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** A fixed number of threads. Closing it interrupts its tasks, and waits for their end. */
final class WorkerPool implements AutoCloseable {
  static final Duration TICK_INTERVAL = Duration.ofSeconds(2);

  /** A sequence of steps that must not run concurrently. */
  interface StepSequence {
    /** Returns whether another step follows. */
    boolean runStep() throws IOException, InterruptedException;
  }

  interface Task {
    void runTask() throws IOException, InterruptedException;
  }

  private final ExecutorService executor;

  WorkerPool(int threadCount) {
    this.executor = Executors.newFixedThreadPool(threadCount);
  }

  /**
   * Runs the sequences in round-robin order, which spreads the requests over all shards, and throws
   * the first failure. Meanwhile the calling thread runs {@code periodicTask}.
   */
  static void runSequences(
      List<? extends StepSequence> sequences, int threadCount, Task periodicTask)
      throws IOException, InterruptedException {
    Queue<StepSequence> queue = new ConcurrentLinkedQueue<>(sequences);
    try (WorkerPool pool = new WorkerPool(threadCount)) {
      CompletionService<Boolean> workers = new ExecutorCompletionService<>(pool.executor);
      for (int index = 0; index < threadCount; index++) {
        var _ = workers.submit(() -> drainQueue(queue));
      }
      long tickNanos = System.nanoTime() + TICK_INTERVAL.toNanos();
      for (int runningCount = threadCount; runningCount > 0; ) {
        Future<Boolean> worker = workers.poll(tickNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        if (worker == null) {
          periodicTask.runTask();
          tickNanos = System.nanoTime() + TICK_INTERVAL.toNanos();
        } else {
          var _ = awaitResult(worker);
          runningCount--;
        }
      }
    }
  }

  private static boolean drainQueue(Queue<StepSequence> queue)
      throws IOException, InterruptedException {
    for (StepSequence sequence; (sequence = queue.poll()) != null; ) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      if (sequence.runStep()) {
        queue.add(sequence);
      }
    }
    return true;
  }

  <T> Future<T> submitCall(Callable<T> call) {
    return executor.submit(call);
  }

  /** Returns the result of {@code future}, or throws the exception of its task. */
  static <T> T awaitResult(Future<T> future) throws IOException, InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException exception) {
      switch (exception.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw new IllegalStateException(exception);
      }
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}
