package io.intervalkv.bench.measurement;

import io.intervalkv.bench.workload.AttemptObserver;
import io.intervalkv.transport.diagnostics.TransactionTrace;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Collects one process's measurements by second. Times are nanoseconds from the start of the
 * warm-up. Thread-safe.
 *
 * <p>The warm-up is recorded like the measured period, and discarded at the end. A branch between
 * the two would deoptimize the callers in the first measured second.
 */
public final class Recorder {
  private final int warmupSeconds;

  /** One for each second of the warm-up and of the measured period, and one for all later times. */
  private final List<WindowStatistics> seconds;

  private final List<RequestDiagnostics> diagnostics;
  private final Queue<Runnable> pendingUpdates = new ConcurrentLinkedQueue<>();
  private final ReentrantLock lock = new ReentrantLock();
  private WindowStatistics progress = new WindowStatistics();

  public Recorder(int warmupSeconds, int measuredSeconds) {
    this.warmupSeconds = warmupSeconds;
    int windowCount = warmupSeconds + measuredSeconds + 1;
    seconds = Stream.generate(WindowStatistics::new).limit(windowCount).toList();
    diagnostics = Stream.generate(RequestDiagnostics::new).limit(windowCount).toList();
  }

  /** Returns the observer of the request that is scheduled at {@code arrivalNanos}. */
  public AttemptObserver createObserver(long arrivalNanos) {
    return new AttemptObserver() {
      @Override
      public void recordCommitCall(long durationNanos) {
        Recorder.this.recordCommitCall(arrivalNanos, durationNanos);
      }

      @Override
      public void recordCommitBudget(TransactionTrace.Budget budget) {
        submitUpdate(() -> getDiagnostics(arrivalNanos).commitBudget().addSample(budget, 0));
      }

      @Override
      public void recordAbort(String reason) {
        submitUpdate(() -> getDiagnostics(arrivalNanos).abortCounts().merge(reason, 1L, Long::sum));
      }
    };
  }

  /** Records the duration of one commit call, whatever its result. */
  public void recordCommitCall(long arrivalNanos, long durationNanos) {
    submitUpdate(
        () -> {
          progress.addCommitCall(durationNanos);
          getWindow(arrivalNanos).addCommitCall(durationNanos);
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
          if (result.status() == RequestResult.Status.COMMITTED) {
            getWindow(endNanos).acknowledgedCount++;
          }
          getWindow(arrivalNanos)
              .addResult(result, submitNanos - arrivalNanos, endNanos - arrivalNanos);
          getDiagnostics(arrivalNanos).addResult(result, endNanos - arrivalNanos);
        });
  }

  /** Records the writes of a committed request. */
  public void recordWrites(long arrivalNanos, int writeCount, int hotWriteCount) {
    submitUpdate(
        () -> {
          WindowStatistics window = getWindow(arrivalNanos);
          window.writeCount += writeCount;
          window.hotWriteCount += hotWriteCount;
        });
  }

  public void recordHottestKeyCommit(long endNanos) {
    submitUpdate(() -> getWindow(endNanos).hottestKeyCommitCount++);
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
    int endIndex = seconds.size() - 1;
    return readAfterUpdates(
        () ->
            new ClientMeasurements(
                seconds.subList(warmupSeconds, endIndex),
                use,
                RequestDiagnostics.mergeDiagnostics(diagnostics.subList(warmupSeconds, endIndex))));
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

  private WindowStatistics getWindow(long timeNanos) {
    return seconds.get(computeWindowIndex(timeNanos));
  }

  private RequestDiagnostics getDiagnostics(long timeNanos) {
    return diagnostics.get(computeWindowIndex(timeNanos));
  }

  private int computeWindowIndex(long timeNanos) {
    return Math.clamp(TimeUnit.NANOSECONDS.toSeconds(timeNanos), 0, seconds.size() - 1);
  }
}
