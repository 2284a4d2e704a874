package io.intervalkv.bench.measurement;

import io.intervalkv.bench.workload.AttemptObserver;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Collects one process's measurements by second. Times are nanoseconds from the start of the
 * warm-up. Requests that were scheduled during the warm-up are ignored. Thread-safe.
 */
public final class Recorder {
  private final long warmupNanos;
  private final List<WindowStatistics> seconds;
  private final Map<String, Long> failureCounts = new TreeMap<>();
  private final Map<String, Long> abortCounts = new TreeMap<>();
  private final Queue<Runnable> pendingUpdates = new ConcurrentLinkedQueue<>();
  private final ReentrantLock lock = new ReentrantLock();
  private WindowStatistics progress = new WindowStatistics();

  public Recorder(int warmupSeconds, int measuredSeconds) {
    warmupNanos = TimeUnit.SECONDS.toNanos(warmupSeconds);
    seconds = IntStream.range(0, measuredSeconds).mapToObj(_ -> new WindowStatistics()).toList();
  }

  /** Returns the observer of the request that is scheduled at {@code arrivalNanos}. */
  public AttemptObserver createObserver(long arrivalNanos) {
    return new AttemptObserver() {
      @Override
      public void recordCommitCall(long durationNanos) {
        Recorder.this.recordCommitCall(arrivalNanos, durationNanos);
      }

      @Override
      public void recordAbort(String reason) {
        Recorder.this.recordAbort(arrivalNanos, reason);
      }
    };
  }

  private void recordAbort(long arrivalNanos, String reason) {
    submitUpdate(
        () -> {
          if (findWindow(arrivalNanos) != null) {
            abortCounts.merge(reason, 1L, Long::sum);
          }
        });
  }

  /** Records the duration of one commit call, whatever its result. */
  public void recordCommitCall(long arrivalNanos, long durationNanos) {
    submitUpdate(
        () -> {
          progress.addCommitCall(durationNanos);
          WindowStatistics window = findWindow(arrivalNanos);
          if (window != null) {
            window.addCommitCall(durationNanos);
          }
        });
  }

  /**
   * Records the end of a request.
   *
   * @param arrivalNanos its scheduled arrival
   * @param submitNanos when the generator got to it
   */
  public void recordResult(
      long arrivalNanos, long submitNanos, long endNanos, RequestResult result) {
    submitUpdate(
        () -> {
          progress.addResult(result, submitNanos - arrivalNanos, endNanos - arrivalNanos);
          WindowStatistics endWindow = findWindow(endNanos);
          if (endWindow != null && result.status() == RequestResult.Status.COMMITTED) {
            endWindow.acknowledgedCount++;
          }
          WindowStatistics window = findWindow(arrivalNanos);
          if (window == null) {
            return;
          }
          window.addResult(result, submitNanos - arrivalNanos, endNanos - arrivalNanos);
          if (!result.failureCause().isEmpty()) {
            failureCounts.merge(result.failureCause(), 1L, Long::sum);
          }
        });
  }

  /** Records the writes of a committed request. */
  public void recordWrites(long arrivalNanos, int writeCount, int hotWriteCount) {
    submitUpdate(
        () -> {
          WindowStatistics window = findWindow(arrivalNanos);
          if (window != null) {
            window.writeCount += writeCount;
            window.hotWriteCount += hotWriteCount;
          }
        });
  }

  /** Returns the requests that have ended since the last call, those of the warm-up included. */
  public WindowStatistics takeProgress() {
    return readAfterUpdates(
        () -> {
          WindowStatistics window = progress;
          progress = new WindowStatistics();
          return window;
        });
  }

  /** Must be called after the last request has ended. */
  public ClientMeasurements createMeasurements(ClientResourceUse use) {
    return readAfterUpdates(() -> new ClientMeasurements(seconds, use, failureCounts, abortCounts));
  }

  /**
   * Never waits: a session's thread or the generator would queue behind virtual threads, for as
   * long as their carriers are saturated.
   */
  private void submitUpdate(Runnable update) {
    pendingUpdates.add(update);
    if (lock.tryLock()) {
      try {
        applyUpdates();
      } finally {
        lock.unlock();
      }
    }
  }

  private <T> T readAfterUpdates(Supplier<T> reader) {
    lock.lock();
    try {
      applyUpdates();
      return reader.get();
    } finally {
      lock.unlock();
    }
  }

  private void applyUpdates() {
    for (Runnable update; (update = pendingUpdates.poll()) != null; ) {
      update.run();
    }
  }

  private @Nullable WindowStatistics findWindow(long timeNanos) {
    long secondIndex = TimeUnit.NANOSECONDS.toSeconds(timeNanos - warmupNanos);
    return timeNanos >= warmupNanos && secondIndex < seconds.size()
        ? seconds.get((int) secondIndex)
        : null;
  }
}
