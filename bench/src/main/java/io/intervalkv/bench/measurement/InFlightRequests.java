package io.intervalkv.bench.measurement;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The clock and the concurrency limit of one load generator. One thread starts the requests, and
 * they end on any thread. Times are nanoseconds from the start of the warm-up.
 */
public final class InFlightRequests {
  private static final int MIN_OPEN_LOOP_LIMIT = 100;
  private static final int MAX_OPEN_LOOP_LIMIT = 50_000;
  private static final int ARRIVAL_SECONDS = 11;

  private final int maxRequestCount;
  private final Semaphore permits;

  /** The value of {@link System#nanoTime} at the start of the warm-up. */
  private final long originNanos;

  private volatile @Nullable Throwable fatalError;

  public InFlightRequests(Timeline timeline, int maxRequestCount) {
    this.maxRequestCount = maxRequestCount;
    this.permits = new Semaphore(maxRequestCount);
    this.originNanos = Timeline.convertToNanoTime(timeline.startMillis());
  }

  /**
   * Allows the arrivals of more than a timeout, so that requests for an unavailable shard shed no
   * others. If the heap cannot hold them, it allows those of at least one second.
   */
  public static InFlightRequests createForOpenLoop(Timeline timeline, int requestsPerSecond) {
    return new InFlightRequests(
        timeline,
        Math.clamp(
            (long) ARRIVAL_SECONDS * requestsPerSecond,
            MIN_OPEN_LOOP_LIMIT,
            Math.max(MAX_OPEN_LOOP_LIMIT, requestsPerSecond)));
  }

  public long getElapsedNanos() {
    return System.nanoTime() - originNanos;
  }

  public void waitForArrival(long arrivalNanos) {
    for (long waitNanos; (waitNanos = arrivalNanos - getElapsedNanos()) > 0; ) {
      LockSupport.parkNanos(waitNanos);
    }
  }

  /** Returns false at the limit, where an open loop sheds the request. */
  public boolean tryAcquirePermit() {
    return permits.tryAcquire();
  }

  public void acquirePermit() throws InterruptedException {
    permits.acquire();
  }

  /** Releases the permit of {@code request} when it ends. Its failure is fatal for the run. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback keeps any error.
  public void trackRequest(CompletableFuture<?> request) {
    request.whenComplete(
        (_, error) -> {
          if (error != null) {
            fatalError = error;
          }
          permits.release();
        });
  }

  public boolean hasFatalError() {
    return fatalError != null;
  }

  /** Returns when the last request has ended, or then throws a fatal error. May be called once. */
  public void waitForAll() throws InterruptedException {
    permits.acquire(maxRequestCount);
    if (fatalError != null) {
      throw new IllegalStateException("a request ended with " + fatalError, fatalError);
    }
  }
}
