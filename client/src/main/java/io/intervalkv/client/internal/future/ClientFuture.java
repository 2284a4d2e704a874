package io.intervalkv.client.internal.future;

import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.TransactionId;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The future that a call of the public API returns. It copies the result of an internal future. The
 * application can complete it earlier only if the call's transaction then never commits.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each callback handles both results.
public final class ClientFuture<T extends @Nullable Object> extends GuardedFuture<T> {
  /** Only the thread that sets this completes the future. It runs the callbacks without a lock. */
  private boolean isResultClaimed;

  /**
   * Null if the call has no transaction to roll back. Also null after the transaction's final
   * result, because the gate references the transaction's values.
   */
  private volatile @Nullable CommitGate gate;

  private final boolean isCancellable;

  public ClientFuture(
      FutureRuntime runtime, long clusterId, @Nullable CommitGate gate, boolean isCancellable) {
    super(runtime, clusterId);
    this.gate = gate;
    this.isCancellable = isCancellable;
  }

  /** Wraps a resource, which {@code closer} gets if the application has stopped waiting for it. */
  public CompletableFuture<T> copyResource(CompletableFuture<T> source, Consumer<T> closer) {
    source.thenAcceptBoth(
        handle((value, error) -> value),
        (resource, publishedValue) -> {
          if (!resource.equals(publishedValue)) {
            closer.accept(resource);
          }
        });
    return copyResult(source.copy(), Function.identity());
  }

  /**
   * Like {@code call.thenApply(converter)}, for a method of the API that converts the result of
   * another. The returned future stands for the same call, and is no {@link DerivedStage}.
   */
  public static <S, T> CompletableFuture<T> convertCall(
      CompletableFuture<S> call, Function<S, T> converter) {
    if (!(call instanceof ClientFuture<S> source)) {
      return call.thenApply(converter);
    }
    var future =
        new ClientFuture<T>(source.runtime, source.clusterId, source.gate, source.isCancellable);
    source.handle((value, error) -> future.publishResult(value, error, converter));
    return future;
  }

  /** Makes this the future of the open call {@code source}. */
  public <S extends @Nullable Object> CompletableFuture<T> copyResult(
      CompletableFuture<S> source, Function<S, T> converter) {
    CommitGate callGate = gate;
    OpenCalls.Call call =
        runtime.addCall(
            error -> {
              CommitGate.failCall(source, callGate, error);
              // An earlier result may be waiting for the blocked thread.
              observeSource(source, converter, null);
            });
    observeSource(source, converter, call);
    return this;
  }

  /** The result runs the application's callbacks, which no blocking caller must run. */
  private <S extends @Nullable Object> void observeSource(
      CompletableFuture<S> source, Function<S, T> converter, OpenCalls.@Nullable Call call) {
    source.handle(
        (value, error) -> {
          runtime
              .callbackExecutor()
              .execute(
                  () -> {
                    if (call != null) {
                      call.finishCall();
                    }
                    publishResult(value, error, converter);
                  });
          return null;
        });
  }

  private <S extends @Nullable Object> boolean publishResult(
      S value, @Nullable Throwable error, Function<S, T> converter) {
    if (error != null) {
      return publishError(error);
    }
    T result;
    try {
      result = converter.apply(value);
    } catch (Throwable conversionError) {
      return publishError(conversionError);
    }
    boolean isClaimed = tryClaimResult();
    if (isClaimed) {
      setValue(result);
    }
    return isClaimed;
  }

  /** Removes the wrapper of an internal stage, unless this future would then count as cancelled. */
  private boolean publishError(Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : null;
    boolean isClaimed = tryClaimResult();
    if (isClaimed) {
      setError(cause == null || cause instanceof CancellationException ? error : cause);
    }
    return isClaimed;
  }

  private synchronized boolean tryClaimResult() {
    boolean wasClaimed = isResultClaimed;
    isResultClaimed = true;
    if (isCancellable) {
      gate = null;
    }
    return !wasClaimed;
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    return (isCancellable && completeExceptionally(new CancellationException())) || isCancelled();
  }

  @Override
  boolean tryCompleteEarly(Runnable completion) {
    CommitGate callGate = gate;
    // One step, so that the refusal of the commit cannot become the result instead.
    synchronized (this) {
      if (isResultClaimed || (callGate != null && !callGate.tryCancel())) {
        return false;
      }
      tryClaimResult();
    }
    completion.run();
    if (callGate != null) {
      callGate.runCancellationHandler();
    }
    return true;
  }

  @Override
  void handleTimeout(Runnable completion) {
    CommitGate callGate = gate;
    if (!tryClaimResult()) {
      return;
    }
    TransactionId committingId = callGate == null ? null : callGate.refuseAttempts();
    if (committingId == null) {
      completion.run();
    } else {
      setError(new OutcomeUnknownException(committingId, "the timeout of its future expired"));
    }
    if (callGate != null) {
      callGate.runCancellationHandler();
    }
  }

  /** A call needs no thread of the pool, and ends by its own timeout. */
  @Override
  void handleStalledPool() {}
}
