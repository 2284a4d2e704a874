package io.intervalkv.client.internal.future;

import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.TransactionId;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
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

  private ClientFuture(
      FutureRuntime runtime, long clusterId, @Nullable CommitGate gate, boolean isCancellable) {
    super(runtime, clusterId);
    this.gate = gate;
    this.isCancellable = isCancellable;
  }

  public static <T extends @Nullable Object> ClientFuture<T> createWatchedFuture(
      FutureRuntime runtime, long clusterId, @Nullable CommitGate gate, boolean isCancellable) {
    ClientFuture<T> future = new ClientFuture<>(runtime, clusterId, gate, isCancellable);
    runtime.callListener().accept(future, gate);
    return future;
  }

  /** Wraps a resource, which {@code closer} gets if the application has stopped waiting for it. */
  public static <T> CompletableFuture<T> wrapResource(
      FutureRuntime runtime, long clusterId, CompletableFuture<T> source, Consumer<T> closer) {
    ClientFuture<T> future = createWatchedFuture(runtime, clusterId, null, false);
    future.observeSource(
        source,
        (resource, error) -> {
          if (!future.publishResult(resource, error) && error == null) {
            closer.accept(resource);
          }
        });
    return future;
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
    return new ClientFuture<T>(source.runtime, source.clusterId, source.gate, source.isCancellable)
        .copyResult(source, converter);
  }

  /**
   * Fails {@code result} on any thread. It gets {@code error} if the transaction of {@code gate}
   * then never commits, and otherwise an unknown outcome.
   */
  static void failCall(
      CompletableFuture<?> result, @Nullable CommitGate gate, RuntimeException error) {
    if (result.isDone()) {
      return;
    }
    Throwable failure = gate == null ? error : gate.abandonCall(error);
    if (result instanceof ClientFuture<?> future) {
      future.publishError(failure);
    } else {
      result.completeExceptionally(failure);
    }
    if (gate != null) {
      gate.runCancellationHandler();
    }
  }

  public <S extends @Nullable Object> CompletableFuture<T> copyResult(
      CompletableFuture<S> source, Function<S, T> converter) {
    observeSource(
        source,
        (value, error) -> {
          try {
            if (error == null) {
              publishResult(converter.apply(value), null);
            } else {
              publishError(error);
            }
          } catch (Throwable conversionError) {
            publishError(conversionError);
          }
        });
    return this;
  }

  /** The observer runs the application's callbacks, which no blocking caller must run. */
  private <S extends @Nullable Object> void observeSource(
      CompletableFuture<S> source, BiConsumer<S, @Nullable Throwable> observer) {
    source.handle(
        (value, error) -> {
          runtime.callbackExecutor().execute(() -> observer.accept(value, error));
          return null;
        });
  }

  private boolean publishResult(T value, @Nullable Throwable error) {
    if (error != null) {
      return publishError(error);
    }
    boolean isClaimed = tryClaimResult();
    if (isClaimed) {
      setValue(value);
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
