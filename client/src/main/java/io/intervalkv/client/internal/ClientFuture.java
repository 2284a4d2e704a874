package io.intervalkv.client.internal;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A future of the public API, or a stage that depends on one. It copies the result of an internal
 * future, which the application therefore cannot complete. It refuses to block the event loop, and
 * lets the application complete it only if its transaction then never commits.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each callback handles both results.
final class ClientFuture<T extends @Nullable Object> extends CompletableFuture<T> {
  private final FutureRuntime runtime;

  /** Null if the call cannot lead to a commit. */
  private final @Nullable CommitGate gate;

  /** False for a dependent stage, which may also wait for another transaction. */
  private final boolean isCancellable;

  private ClientFuture(FutureRuntime runtime, @Nullable CommitGate gate, boolean isCancellable) {
    this.runtime = runtime;
    this.gate = gate;
    this.isCancellable = isCancellable;
  }

  private static <T extends @Nullable Object> ClientFuture<T> createRoot(
      FutureRuntime runtime, @Nullable CommitGate gate, boolean isCancellable) {
    ClientFuture<T> future = new ClientFuture<>(runtime, gate, isCancellable);
    runtime.callListener().accept(future, gate);
    return future;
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
    RuntimeException failure = gate == null ? error : gate.abandonCall(error);
    if (result instanceof ClientFuture<?> future) {
      future.publishError(failure);
    } else {
      result.completeExceptionally(failure);
    }
    if (gate != null && failure.equals(error)) {
      gate.runCancellationHandler();
    }
  }

  /** Wraps the result of a call that cannot lead to a commit. */
  static <T extends @Nullable Object> CompletableFuture<T> wrapCall(
      Session session, CompletableFuture<T> source) {
    return wrapRead(session, source, null);
  }

  /** Wraps a read. Its dependent stages may commit the transaction of {@code gate}. */
  static <T extends @Nullable Object> CompletableFuture<T> wrapRead(
      Session session, CompletableFuture<T> source, @Nullable CommitGate gate) {
    ClientFuture<T> future = createRoot(session.getFutureRuntime(), gate, false);
    source.handle(future::publishResult);
    return future;
  }

  /** Wraps the final result of a call that {@code gate} can cancel. */
  static <S extends @Nullable Object, T extends @Nullable Object>
      CompletableFuture<T> wrapCancellable(
          Session session, CompletableFuture<S> source, CommitGate gate, Function<S, T> getter) {
    ClientFuture<T> future = createRoot(session.getFutureRuntime(), gate, true);
    source.handle(
        (value, error) -> {
          gate.recordEnd();
          return error == null
              ? future.publishResult(getter.apply(value), null)
              : future.publishError(error);
        });
    return future;
  }

  /** Wraps a resource, which {@code closer} gets if the application has stopped waiting for it. */
  static <T> CompletableFuture<T> wrapResource(
      FutureRuntime runtime, CompletableFuture<T> source, Consumer<T> closer) {
    ClientFuture<T> future = createRoot(runtime, null, false);
    source.whenComplete(
        (resource, error) -> {
          if (!future.publishResult(resource, error) && error == null) {
            closer.accept(resource);
          }
        });
    return future;
  }

  private boolean publishResult(T value, @Nullable Throwable error) {
    return error == null ? super.complete(value) : publishError(error);
  }

  private boolean publishError(Throwable error) {
    return super.completeExceptionally(error);
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new ClientFuture<>(runtime, gate, false);
  }

  /** The stages of the inherited method would lose the checks of this class. */
  @Override
  public CompletionStage<T> minimalCompletionStage() {
    return copy();
  }

  @Override
  public T join() {
    checkWaitAllowed();
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    checkWaitAllowed();
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    checkWaitAllowed();
    return super.get(timeout, unit);
  }

  private void checkWaitAllowed() {
    if (!isDone() && runtime.isLoopThread().getAsBoolean()) {
      throw new IllegalStateException(
          "waiting for an incomplete future on the client's event loop would deadlock;"
              + " use thenCompose");
    }
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    return (isCancellable && tryCompleteEarly(() -> super.cancel(false))) || isCancelled();
  }

  @Override
  public boolean complete(T value) {
    return tryCompleteEarly(() -> super.complete(value));
  }

  @Override
  public boolean completeExceptionally(Throwable error) {
    Objects.requireNonNull(error, "error");
    return tryCompleteEarly(() -> publishError(error));
  }

  @Override
  public CompletableFuture<T> completeAsync(Supplier<? extends T> supplier, Executor executor) {
    executor.execute(
        () -> {
          try {
            complete(supplier.get());
          } catch (Throwable error) {
            completeExceptionally(error);
          }
        });
    return this;
  }

  /** Runs {@code completion} only if the transaction can be cancelled, and then cancels it. */
  private boolean tryCompleteEarly(BooleanSupplier completion) {
    if (gate == null) {
      return completion.getAsBoolean();
    }
    if (isDone() || !gate.tryCancel()) {
      return false;
    }
    boolean isCompleted = completion.getAsBoolean();
    gate.runCancellationHandler();
    return isCompleted;
  }

  @Override
  public CompletableFuture<T> orTimeout(long timeout, TimeUnit unit) {
    return scheduleTimeout(timeout, unit, () -> completeExceptionally(new TimeoutException()));
  }

  @Override
  public CompletableFuture<T> completeOnTimeout(T value, long timeout, TimeUnit unit) {
    return scheduleTimeout(timeout, unit, () -> complete(value));
  }

  /** The timeout ends the wait also if {@code completion} is refused. */
  private CompletableFuture<T> scheduleTimeout(
      long timeout, TimeUnit unit, BooleanSupplier completion) {
    CompletableFuture<Boolean> timer = runtime.timerFactory().apply(unit.toNanos(timeout));
    handle((value, error) -> timer.complete(false));
    timer.thenAccept(
        isExpired -> {
          if (isExpired && !completion.getAsBoolean() && gate != null) {
            publishError(gate.abandonAfterTimeout());
          }
        });
    return this;
  }

  @Override
  public void obtrudeValue(T value) {
    throw createObtrusionException();
  }

  @Override
  public void obtrudeException(Throwable error) {
    throw createObtrusionException();
  }

  private static UnsupportedOperationException createObtrusionException() {
    return new UnsupportedOperationException("the result of a database call cannot be replaced");
  }
}
