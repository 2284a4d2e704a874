package io.intervalkv.client.internal;

import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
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
final class ClientFuture<T extends @Nullable Object> extends ScopedFuture<T> {
  private final FutureRuntime runtime;

  /** Is 0 until the session is connected. */
  private final long clusterId;

  /** Null for a read, and for a dependent stage, whose {@code cancel} has no effect. */
  private final @Nullable CommitGate ownGate;

  /** The gate of the call at the start of this chain of stages. Null if it cannot commit. */
  private final @Nullable CommitGate rootGate;

  private boolean isDependent;

  private ClientFuture(
      FutureRuntime runtime,
      long clusterId,
      StageScope scope,
      @Nullable CommitGate rootGate,
      @Nullable CommitGate ownGate) {
    super(scope);
    this.runtime = runtime;
    this.clusterId = clusterId;
    this.rootGate = rootGate;
    this.ownGate = ownGate;
  }

  private static <T extends @Nullable Object> ClientFuture<T> createRoot(
      FutureRuntime runtime, long clusterId, @Nullable CommitGate gate, boolean isCancellable) {
    ClientFuture<T> future =
        new ClientFuture<>(
            runtime, clusterId, StageScope.createForCall(gate), gate, isCancellable ? gate : null);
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

  /** Wraps the result of a call that cannot lead to a commit. */
  static <T extends @Nullable Object> CompletableFuture<T> wrapCall(
      Session session, CompletableFuture<T> source) {
    return wrapRead(session, source, null);
  }

  /** Wraps a read. Its dependent stages may commit the transaction of {@code gate}. */
  static <T extends @Nullable Object> CompletableFuture<T> wrapRead(
      Session session, CompletableFuture<T> source, @Nullable CommitGate gate) {
    ClientFuture<T> future =
        createRoot(session.getFutureRuntime(), session.getClusterId(), gate, false);
    source.handle(future::publishResult);
    return future;
  }

  /** Wraps a read in the body of the call of {@code gate}. Its stages cannot cancel that call. */
  static <T extends @Nullable Object> CompletableFuture<T> wrapBodyRead(
      Session session, CompletableFuture<T> source, CommitGate gate) {
    FutureRuntime runtime = session.getFutureRuntime();
    ClientFuture<T> future =
        new ClientFuture<>(
            runtime, session.getClusterId(), StageScope.createForCall(null), gate, null);
    runtime.callListener().accept(future, null);
    source.handle(future::publishResult);
    return future;
  }

  /** Wraps the final result of a call that {@code gate} can cancel. */
  static <S extends @Nullable Object, T extends @Nullable Object>
      CompletableFuture<T> wrapCancellable(
          Session session, CompletableFuture<S> source, CommitGate gate, Function<S, T> getter) {
    ClientFuture<T> future =
        createRoot(session.getFutureRuntime(), session.getClusterId(), gate, true);
    source.handle(
        (value, error) -> {
          gate.recordEnd();
          return error == null
              ? future.publishResult(getter.apply(value), null)
              : future.publishCallError(error);
        });
    return future;
  }

  /** Wraps a resource, which {@code closer} gets if the application has stopped waiting for it. */
  static <T> CompletableFuture<T> wrapResource(
      FutureRuntime runtime, long clusterId, CompletableFuture<T> source, Consumer<T> closer) {
    ClientFuture<T> future = createRoot(runtime, clusterId, null, false);
    source.whenComplete(
        (resource, error) -> {
          if (!future.publishResult(resource, error) && error == null) {
            closer.accept(resource);
          }
        });
    return future;
  }

  private boolean publishResult(T value, @Nullable Throwable error) {
    return error == null ? super.complete(value) : publishCallError(error);
  }

  /** Removes the wrapper of an internal stage, unless this future would then count as cancelled. */
  private boolean publishCallError(Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : null;
    return publishError(cause == null || cause instanceof CancellationException ? error : cause);
  }

  private boolean publishError(Throwable error) {
    return super.completeExceptionally(error);
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    ClientFuture<U> stage = new ClientFuture<>(runtime, clusterId, getScope(), rootGate, null);
    stage.isDependent = true;
    return stage;
  }

  /** The stages of the inherited method would lose the checks of this class. */
  @Override
  public CompletionStage<T> minimalCompletionStage() {
    return copy();
  }

  @Override
  public T join() {
    checkWaitAllowed();
    if (!isDone()) {
      createWait().awaitUninterruptibly();
    }
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    checkWaitAllowed();
    if (!isDone()) {
      createWait().awaitCompletion(Long.MAX_VALUE);
    }
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    checkWaitAllowed();
    if (!isDone() && timeout > 0) {
      createWait().awaitCompletion(unit.toNanos(timeout));
    }
    return super.get(0, unit);
  }

  /** A call ends by its timeout, but a dependent stage may need a thread of the waiter's pool. */
  private CompletionWait createWait() {
    return new CompletionWait(
        this,
        rejection -> {
          if (isDependent) {
            completeEarly(() -> publishError(rejection), rejection);
          }
        });
  }

  @Override
  boolean isLoopThread() {
    return runtime.isLoopThread().getAsBoolean();
  }

  @Override
  @Nullable StageScope createForeignScope(CompletionStage<?> awaitedStage) {
    // A minimal stage supports isDone only after the conversion.
    if (awaitedStage instanceof ScopedFuture<?>
        || (awaitedStage instanceof CompletableFuture<?> future
            && future.toCompletableFuture().isDone())) {
      return null;
    }
    // The stages of an open transaction must be able to roll it back, whatever they wait for.
    return rootGate != null && rootGate.findFinalState() == null
        ? null
        : StageScope.createForCall(CommitGate.createForForeignFuture(clusterId));
  }

  private void checkWaitAllowed() {
    if (!isDone() && isLoopThread()) {
      throw new IllegalStateException(
          "waiting for an incomplete future on the client's event loop would deadlock;"
              + " use thenCompose");
    }
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    return (ownGate != null && tryCompleteEarly(() -> super.cancel(false))) || isCancelled();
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

  private boolean tryCompleteEarly(BooleanSupplier completion) {
    return completeEarly(completion, null);
  }

  /**
   * Runs {@code completion} only if the transactions can be cancelled, and then cancels them.
   *
   * @param definiteFailure if not null, this future also ends if they cannot be cancelled
   */
  private boolean completeEarly(BooleanSupplier completion, @Nullable Exception definiteFailure) {
    if (isDone()) {
      return false;
    }
    StageScope scope = getAwaitedScope();
    boolean isCompleted =
        EarlyCompletion.runSection(
            this,
            section -> {
              scope.freezeCalls(section);
              if (isDone()) {
                return false;
              }
              return scope.tryCancel()
                  ? completion.getAsBoolean()
                  : definiteFailure != null && abandonStage(definiteFailure);
            });
    scope.runCancellationHandlers();
    return isCompleted;
  }

  @Override
  public CompletableFuture<T> orTimeout(long timeout, TimeUnit unit) {
    return scheduleTimeout(timeout, unit, () -> publishError(new TimeoutException()));
  }

  @Override
  public CompletableFuture<T> completeOnTimeout(T value, long timeout, TimeUnit unit) {
    return scheduleTimeout(timeout, unit, () -> super.complete(value));
  }

  /** The timeout ends the wait also if {@code completion} is refused. */
  private CompletableFuture<T> scheduleTimeout(
      long timeout, TimeUnit unit, BooleanSupplier completion) {
    CompletableFuture<Boolean> timer = runtime.timerFactory().apply(unit.toNanos(timeout));
    whenComplete((value, error) -> timer.complete(false));
    timer.thenAccept(
        isExpired -> {
          if (isExpired) {
            completeEarly(completion, new TimeoutException());
          }
        });
    return this;
  }

  private boolean abandonStage(Exception definiteFailure) {
    Exception failure = getAwaitedScope().abandonAfterTimeout(clusterId, definiteFailure);
    // After the end of its own call, this future is about to get the true result.
    return (ownGate == null || !ownGate.isEnded()) && publishError(failure);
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
