package io.intervalkv.client.internal.attempt;

import io.intervalkv.client.CounterException;
import io.intervalkv.protocol.LimitExceededException;
import java.util.concurrent.CompletableFuture;

/** A read or scan of an attempt that waits until its data is part of the consistent view. */
public abstract class PendingCall<T> {
  public final CompletableFuture<T> result = new CompletableFuture<>();
  long deadlineNanos;

  /**
   * Builds the result, and marks the data that it depends on as observed.
   *
   * @param viewVersion all data of the attempt is valid at this version, and its commit is above it
   */
  abstract T observeResult(long viewVersion);

  /** Observes the result, or runs {@code failureHandler}. The returned task runs the callbacks. */
  final Runnable prepareCompletion(long viewVersion, Runnable failureHandler) {
    T value;
    try {
      value = observeResult(viewVersion);
    } catch (CounterException | LimitExceededException exception) {
      failureHandler.run();
      return () -> result.completeExceptionally(exception);
    }
    return () -> result.complete(value);
  }
}
