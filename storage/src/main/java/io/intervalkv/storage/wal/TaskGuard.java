package io.intervalkv.storage.wal;

import io.intervalkv.protocol.runtime.BlockingExecutor;
import java.util.Optional;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Keeps a log's I/O tasks from touching its files, and their callbacks from running, once closed.
 */
final class TaskGuard {
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private volatile boolean isClosed;

  BlockingExecutor guardExecutor(BlockingExecutor executor) {
    return new BlockingExecutor() {
      @Override
      public <T> void submit(Supplier<T> task, Consumer<T> callback) {
        executor.submit(
            () -> runUnlessClosed(task),
            result -> {
              if (!isClosed) {
                callback.accept(result.orElseThrow());
              }
            });
      }
    };
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Waits for the tasks that are running. */
  void close() {
    lock.writeLock().lock();
    try {
      isClosed = true;
    } finally {
      lock.writeLock().unlock();
    }
  }

  private <T> Optional<T> runUnlessClosed(Supplier<T> task) {
    lock.readLock().lock();
    try {
      return isClosed ? Optional.empty() : Optional.of(task.get());
    } finally {
      lock.readLock().unlock();
    }
  }
}
