package io.intervalkv.backup;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.SdkException;

/** Ends the requests to a bucket that make no progress, and repeats failed ones. Thread-safe. */
final class S3Requests {
  /** Exceeds the SDK's read timeout of 30 s. Its HTTP client has no timeout for writes. */
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(40);

  private final TransferSettings settings;
  private final long stallTimeoutNanos;

  /** Until then, a failure more likely means a wrong endpoint than an outage. */
  private volatile boolean hasSucceeded;

  S3Requests(TransferSettings settings, Duration stallTimeout) {
    this.settings = settings;
    this.stallTimeoutNanos = stallTimeout.toNanos();
  }

  /**
   * @param description completes "cannot" in an error message
   * @param request is idempotent, and runs its argument whenever it has transferred some bytes
   */
  <T> T sendRequest(String description, Function<Runnable, T> request) throws IOException {
    long firstFailureNanos = 0;
    try {
      for (int failureCount = 0; ; failureCount++) {
        try {
          T result = sendAttempt(request);
          hasSucceeded = true;
          return result;
        } catch (SdkException | UncheckedIOException | TimeoutException exception) {
          String message = "cannot %s: %s".formatted(description, exception.getMessage());
          firstFailureNanos = failureCount == 0 ? System.nanoTime() : firstFailureNanos;
          if (!hasSucceeded
              || !isTransient(exception)
              || System.nanoTime() - firstFailureNanos >= settings.retryTimeout().toNanos()) {
            throw new IOException(message, exception);
          }
          settings.log().accept("repeating a request: " + message);
          Thread.sleep(Retries.DELAY);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("cannot %s: interrupted".formatted(description));
    }
  }

  /** The interrupt of a virtual thread closes the socket on which it is blocked. */
  private <T> T sendAttempt(Function<Runnable, T> request)
      throws InterruptedException, TimeoutException {
    AtomicLong progressNanos = new AtomicLong(System.nanoTime());
    FutureTask<T> task =
        new FutureTask<>(() -> request.apply(() -> progressNanos.set(System.nanoTime())));
    Thread thread = Thread.startVirtualThread(task);
    try {
      for (long remainingNanos = stallTimeoutNanos;
          remainingNanos > 0;
          remainingNanos = progressNanos.get() + stallTimeoutNanos - System.nanoTime()) {
        if (thread.join(Duration.ofNanos(remainingNanos))) {
          return task.get();
        }
      }
      throw new TimeoutException(
          "no progress for %d ms".formatted(TimeUnit.NANOSECONDS.toMillis(stallTimeoutNanos)));
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new IllegalStateException(exception.getCause());
    } finally {
      task.cancel(/* mayInterruptIfRunning= */ true);
    }
  }

  /** With a conflict, a concurrent request for the same object has not ended yet. */
  private static boolean isTransient(Exception exception) {
    return !(exception instanceof AwsServiceException refusal)
        || refusal.statusCode() >= HttpURLConnection.HTTP_INTERNAL_ERROR
        || refusal.statusCode() == HttpURLConnection.HTTP_CONFLICT
        || refusal.statusCode() == HttpURLConnection.HTTP_CLIENT_TIMEOUT
        || refusal.isThrottlingException()
        || refusal.isRetryableException()
        || "RequestTimeout".equals(refusal.awsErrorDetails().errorCode());
  }
}
