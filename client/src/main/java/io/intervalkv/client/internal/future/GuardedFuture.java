package io.intervalkv.client.internal.future;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A future that the application gets: a {@link ClientFuture} or a {@link DerivedStage}. It refuses
 * to block the event loop. The subclass decides on each of the application's own completions,
 * because the application takes a successful one for a rollback.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each callback handles both results.
abstract sealed class GuardedFuture<T extends @Nullable Object> extends CompletableFuture<T>
    permits ClientFuture, DerivedStage {
  final FutureRuntime runtime;

  /** Is 0 until the session is connected. */
  final long clusterId;

  GuardedFuture(FutureRuntime runtime, long clusterId) {
    this.runtime = runtime;
    this.clusterId = clusterId;
  }

  /** Runs {@code completion} and returns true, or has no effect. */
  abstract boolean tryCompleteEarly(Runnable completion);

  /** Ends this future with {@code completion}, or with an unknown outcome. */
  abstract void handleTimeout(Runnable completion);

  /** Runs on a waiting thread whose pool can neither add a thread nor run its queued tasks. */
  abstract void handleStalledPool();

  final void setValue(T value) {
    super.complete(value);
  }

  final void setError(Throwable error) {
    super.completeExceptionally(error);
  }

  @Override
  public final <U> CompletableFuture<U> newIncompleteFuture() {
    return new DerivedStage<>(runtime, clusterId);
  }

  /** The stages of the inherited method would lose the checks of this class. */
  @Override
  public final CompletionStage<T> minimalCompletionStage() {
    return copy();
  }

  @Override
  public final <U> CompletableFuture<U> applyToEither(
      CompletionStage<? extends T> other, Function<? super T, U> function) {
    return guardStage(super.applyToEither(other, function));
  }

  @Override
  public final <U> CompletableFuture<U> applyToEitherAsync(
      CompletionStage<? extends T> other, Function<? super T, U> function) {
    return guardStage(super.applyToEitherAsync(other, function));
  }

  @Override
  public final <U> CompletableFuture<U> applyToEitherAsync(
      CompletionStage<? extends T> other, Function<? super T, U> function, Executor executor) {
    return guardStage(super.applyToEitherAsync(other, function, executor));
  }

  @Override
  public final CompletableFuture<Void> acceptEither(
      CompletionStage<? extends T> other, Consumer<? super T> action) {
    return guardStage(super.acceptEither(other, action));
  }

  @Override
  public final CompletableFuture<Void> acceptEitherAsync(
      CompletionStage<? extends T> other, Consumer<? super T> action) {
    return guardStage(super.acceptEitherAsync(other, action));
  }

  @Override
  public final CompletableFuture<Void> acceptEitherAsync(
      CompletionStage<? extends T> other, Consumer<? super T> action, Executor executor) {
    return guardStage(super.acceptEitherAsync(other, action, executor));
  }

  @Override
  public final CompletableFuture<Void> runAfterEither(CompletionStage<?> other, Runnable action) {
    return guardStage(super.runAfterEither(other, action));
  }

  @Override
  public final CompletableFuture<Void> runAfterEitherAsync(
      CompletionStage<?> other, Runnable action) {
    return guardStage(super.runAfterEitherAsync(other, action));
  }

  @Override
  public final CompletableFuture<Void> runAfterEitherAsync(
      CompletionStage<?> other, Runnable action, Executor executor) {
    return guardStage(super.runAfterEitherAsync(other, action, executor));
  }

  /**
   * The JDK derives the stage of an either-method from the other future if only that is complete.
   */
  private <U> CompletableFuture<U> guardStage(CompletableFuture<U> stage) {
    if (stage instanceof GuardedFuture) {
      return stage;
    }
    DerivedStage<CompletableFuture<U>> source = new DerivedStage<>(runtime, clusterId);
    source.setValue(stage);
    return source.thenCompose(Function.identity());
  }

  @Override
  public final T join() {
    if (!isDone()) {
      createWait().awaitUninterruptibly(Long.MAX_VALUE);
    }
    return super.join();
  }

  @Override
  public final T get() throws InterruptedException, ExecutionException {
    if (!isDone()) {
      createWait().awaitCompletion(Long.MAX_VALUE);
    }
    return super.get();
  }

  @Override
  public final T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    if (!isDone()) {
      createWait().awaitCompletion(unit.toNanos(timeout));
    }
    return super.get(0, unit);
  }

  private CompletionWait createWait() {
    if (runtime.isLoopThread().getAsBoolean()) {
      throw new IllegalStateException(
          "waiting for an incomplete future on the client's event loop would deadlock;"
              + " use thenCompose");
    }
    return new CompletionWait(this, this::handleStalledPool);
  }

  @Override
  public final boolean complete(T value) {
    return tryCompleteEarly(() -> setValue(value));
  }

  @Override
  public final boolean completeExceptionally(Throwable error) {
    Objects.requireNonNull(error, "error");
    return tryCompleteEarly(() -> setError(error));
  }

  @Override
  public final CompletableFuture<T> completeAsync(
      Supplier<? extends T> supplier, Executor executor) {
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

  @Override
  public final CompletableFuture<T> orTimeout(long timeout, TimeUnit unit) {
    return scheduleTimeout(unit.toNanos(timeout), () -> setError(new TimeoutException()));
  }

  @Override
  public final CompletableFuture<T> completeOnTimeout(T value, long timeout, TimeUnit unit) {
    return scheduleTimeout(unit.toNanos(timeout), () -> setValue(value));
  }

  private CompletableFuture<T> scheduleTimeout(long timeoutNanos, Runnable completion) {
    CompletableFuture<Boolean> timer = runtime.timerFactory().apply(timeoutNanos);
    whenComplete((value, error) -> timer.complete(false));
    timer.thenAccept(
        isExpired -> {
          if (isExpired) {
            handleTimeout(completion);
          }
        });
    return this;
  }

  @Override
  public final void obtrudeValue(T value) {
    throw createObtrusionException();
  }

  @Override
  public final void obtrudeException(Throwable error) {
    throw createObtrusionException();
  }

  private static UnsupportedOperationException createObtrusionException() {
    return new UnsupportedOperationException("the result of a database call cannot be replaced");
  }
}
