package io.intervalkv.client.internal;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A future whose dependent stages have the {@link StageScope} of all futures that they wait for,
 * and of the transactions that their functions start. {@code whenComplete} is in no scope: it is
 * for cleanup, which must also run after a timeout.
 */
abstract class ScopedFuture<T extends @Nullable Object> extends CompletableFuture<T> {
  /** Constant once the application has the future. */
  private volatile StageScope scope;

  /**
   * {@link #scope} without what only a later stage can wait for: the calls that a function of
   * {@code handle} or {@code exceptionally} starts on the event loop, where neither it nor the
   * synchronous functions after it can block. Such a function runs because of a timeout, and may
   * start a compensation or the next request of a queue.
   */
  private volatile StageScope awaitedScope;

  ScopedFuture(StageScope scope) {
    this.scope = scope;
    this.awaitedScope = scope;
  }

  abstract boolean isLoopThread();

  /**
   * Returns the scope of the unknown transactions behind {@code awaitedStage}, for which a
   * dependent stage waits, or null if that stage may still report a rollback.
   */
  abstract @Nullable StageScope createForeignScope(CompletionStage<?> awaitedStage);

  /** Returns what an early completion of this future cancels. */
  final StageScope getAwaitedScope() {
    return awaitedScope;
  }

  final StageScope getScope() {
    return scope;
  }

  private <U extends @Nullable Object> CompletableFuture<U> createStage(
      StageFunction function, Function<StageFunction, CompletableFuture<U>> stageFactory) {
    CompletableFuture<U> stage = stageFactory.apply(function);
    if (stage instanceof ScopedFuture<U> future) {
      future.scope = function.getStageScope();
      future.awaitedScope = function.getAwaitedScope();
    }
    function.watchStage(stage);
    return stage;
  }

  private <U extends @Nullable Object> CompletableFuture<U> createComposedStage(
      Function<StageFunction, CompletableFuture<U>> stageFactory) {
    return createStage(new StageFunction(scope, /* isComposition= */ true), stageFactory);
  }

  private <U extends @Nullable Object> CompletableFuture<U> createUnaryStage(
      Function<StageFunction, CompletableFuture<U>> stageFactory) {
    return createStage(new StageFunction(scope, /* isComposition= */ false), stageFactory);
  }

  private <U extends @Nullable Object> CompletableFuture<U> createSynchronousStage(
      Function<StageFunction, CompletableFuture<U>> stageFactory) {
    return awaitedScope.equals(scope)
        ? createUnaryStage(stageFactory)
        : createStage(new StageFunction(scope, awaitedScope, () -> true), stageFactory);
  }

  private <U extends @Nullable Object> CompletableFuture<U> createHandlerStage(
      Function<StageFunction, CompletableFuture<U>> stageFactory) {
    return createStage(new StageFunction(scope, awaitedScope, () -> !isLoopThread()), stageFactory);
  }

  private CompletableFuture<T> shareAwaitedScope(CompletableFuture<T> stage) {
    if (stage instanceof ScopedFuture<T> future) {
      future.awaitedScope = awaitedScope;
    }
    return stage;
  }

  private <U extends @Nullable Object> CompletableFuture<U> createBinaryStage(
      CompletionStage<?> other, Function<StageFunction, CompletableFuture<U>> stageFactory) {
    StageScope otherScope =
        other instanceof ScopedFuture<?> future ? future.scope : createForeignScope(other);
    StageScope source =
        otherScope != null && !otherScope.equals(scope)
            ? StageScope.combineScopes(scope, otherScope)
            : scope;
    return createStage(new StageFunction(source, /* isComposition= */ false), stageFactory);
  }

  @Override
  public CompletableFuture<T> copy() {
    return shareAwaitedScope(super.copy());
  }

  @Override
  public CompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> action) {
    return shareAwaitedScope(super.whenComplete(action));
  }

  @Override
  public <U> CompletableFuture<U> thenCompose(
      Function<? super T, ? extends CompletionStage<U>> action) {
    return createComposedStage(
        function -> super.thenCompose(function.wrapComposition(this, action)));
  }

  @Override
  public <U> CompletableFuture<U> thenComposeAsync(
      Function<? super T, ? extends CompletionStage<U>> action) {
    return createComposedStage(
        function -> super.thenComposeAsync(function.wrapComposition(this, action)));
  }

  @Override
  public <U> CompletableFuture<U> thenComposeAsync(
      Function<? super T, ? extends CompletionStage<U>> action, Executor executor) {
    return createComposedStage(
        function -> super.thenComposeAsync(function.wrapComposition(this, action), executor));
  }

  @Override
  public CompletableFuture<T> exceptionallyCompose(
      Function<Throwable, ? extends CompletionStage<T>> action) {
    return createComposedStage(
        function -> super.exceptionallyCompose(function.wrapComposition(this, action)));
  }

  @Override
  public CompletableFuture<T> exceptionallyComposeAsync(
      Function<Throwable, ? extends CompletionStage<T>> action) {
    return createComposedStage(
        function -> super.exceptionallyComposeAsync(function.wrapComposition(this, action)));
  }

  @Override
  public CompletableFuture<T> exceptionallyComposeAsync(
      Function<Throwable, ? extends CompletionStage<T>> action, Executor executor) {
    return createComposedStage(
        function ->
            super.exceptionallyComposeAsync(function.wrapComposition(this, action), executor));
  }

  @Override
  public <U> CompletableFuture<U> thenApply(Function<? super T, ? extends U> action) {
    return createSynchronousStage(function -> super.thenApply(function.wrapFunction(action)));
  }

  @Override
  public <U> CompletableFuture<U> thenApplyAsync(Function<? super T, ? extends U> action) {
    return createUnaryStage(function -> super.thenApplyAsync(function.wrapFunction(action)));
  }

  @Override
  public <U> CompletableFuture<U> thenApplyAsync(
      Function<? super T, ? extends U> action, Executor executor) {
    return createUnaryStage(
        function -> super.thenApplyAsync(function.wrapFunction(action), executor));
  }

  @Override
  public CompletableFuture<Void> thenAccept(Consumer<? super T> action) {
    return createSynchronousStage(function -> super.thenAccept(function.wrapConsumer(action)));
  }

  @Override
  public CompletableFuture<Void> thenAcceptAsync(Consumer<? super T> action) {
    return createUnaryStage(function -> super.thenAcceptAsync(function.wrapConsumer(action)));
  }

  @Override
  public CompletableFuture<Void> thenAcceptAsync(Consumer<? super T> action, Executor executor) {
    return createUnaryStage(
        function -> super.thenAcceptAsync(function.wrapConsumer(action), executor));
  }

  @Override
  public CompletableFuture<Void> thenRun(Runnable action) {
    return createSynchronousStage(function -> super.thenRun(function.wrapRunnable(action)));
  }

  @Override
  public CompletableFuture<Void> thenRunAsync(Runnable action) {
    return createUnaryStage(function -> super.thenRunAsync(function.wrapRunnable(action)));
  }

  @Override
  public CompletableFuture<Void> thenRunAsync(Runnable action, Executor executor) {
    return createUnaryStage(
        function -> super.thenRunAsync(function.wrapRunnable(action), executor));
  }

  @Override
  public <U> CompletableFuture<U> handle(BiFunction<? super T, Throwable, ? extends U> action) {
    return createHandlerStage(function -> super.handle(function.wrapBiFunction(action)));
  }

  @Override
  public <U> CompletableFuture<U> handleAsync(
      BiFunction<? super T, Throwable, ? extends U> action) {
    return createUnaryStage(function -> super.handleAsync(function.wrapBiFunction(action)));
  }

  @Override
  public <U> CompletableFuture<U> handleAsync(
      BiFunction<? super T, Throwable, ? extends U> action, Executor executor) {
    return createUnaryStage(
        function -> super.handleAsync(function.wrapBiFunction(action), executor));
  }

  @Override
  public CompletableFuture<T> exceptionally(Function<Throwable, ? extends T> action) {
    return createHandlerStage(function -> super.exceptionally(function.wrapFunction(action)));
  }

  @Override
  public CompletableFuture<T> exceptionallyAsync(Function<Throwable, ? extends T> action) {
    return createUnaryStage(function -> super.exceptionallyAsync(function.wrapFunction(action)));
  }

  @Override
  public CompletableFuture<T> exceptionallyAsync(
      Function<Throwable, ? extends T> action, Executor executor) {
    return createUnaryStage(
        function -> super.exceptionallyAsync(function.wrapFunction(action), executor));
  }

  @Override
  public <U, V> CompletableFuture<V> thenCombine(
      CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> action) {
    return createBinaryStage(
        other, function -> super.thenCombine(other, function.wrapBiFunction(action)));
  }

  @Override
  public <U, V> CompletableFuture<V> thenCombineAsync(
      CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> action) {
    return createBinaryStage(
        other, function -> super.thenCombineAsync(other, function.wrapBiFunction(action)));
  }

  @Override
  public <U, V> CompletableFuture<V> thenCombineAsync(
      CompletionStage<? extends U> other,
      BiFunction<? super T, ? super U, ? extends V> action,
      Executor executor) {
    return createBinaryStage(
        other,
        function -> super.thenCombineAsync(other, function.wrapBiFunction(action), executor));
  }

  @Override
  public <U> CompletableFuture<Void> thenAcceptBoth(
      CompletionStage<? extends U> other, BiConsumer<? super T, ? super U> action) {
    return createBinaryStage(
        other, function -> super.thenAcceptBoth(other, function.wrapBiConsumer(action)));
  }

  @Override
  public <U> CompletableFuture<Void> thenAcceptBothAsync(
      CompletionStage<? extends U> other, BiConsumer<? super T, ? super U> action) {
    return createBinaryStage(
        other, function -> super.thenAcceptBothAsync(other, function.wrapBiConsumer(action)));
  }

  @Override
  public <U> CompletableFuture<Void> thenAcceptBothAsync(
      CompletionStage<? extends U> other,
      BiConsumer<? super T, ? super U> action,
      Executor executor) {
    return createBinaryStage(
        other,
        function -> super.thenAcceptBothAsync(other, function.wrapBiConsumer(action), executor));
  }

  @Override
  public CompletableFuture<Void> runAfterBoth(CompletionStage<?> other, Runnable action) {
    return createBinaryStage(
        other, function -> super.runAfterBoth(other, function.wrapRunnable(action)));
  }

  @Override
  public CompletableFuture<Void> runAfterBothAsync(CompletionStage<?> other, Runnable action) {
    return createBinaryStage(
        other, function -> super.runAfterBothAsync(other, function.wrapRunnable(action)));
  }

  @Override
  public CompletableFuture<Void> runAfterBothAsync(
      CompletionStage<?> other, Runnable action, Executor executor) {
    return createBinaryStage(
        other, function -> super.runAfterBothAsync(other, function.wrapRunnable(action), executor));
  }

  @Override
  public <U> CompletableFuture<U> applyToEither(
      CompletionStage<? extends T> other, Function<? super T, U> action) {
    return createBinaryStage(
        other, function -> super.applyToEither(other, function.wrapFunction(action)));
  }

  @Override
  public <U> CompletableFuture<U> applyToEitherAsync(
      CompletionStage<? extends T> other, Function<? super T, U> action) {
    return createBinaryStage(
        other, function -> super.applyToEitherAsync(other, function.wrapFunction(action)));
  }

  @Override
  public <U> CompletableFuture<U> applyToEitherAsync(
      CompletionStage<? extends T> other, Function<? super T, U> action, Executor executor) {
    return createBinaryStage(
        other,
        function -> super.applyToEitherAsync(other, function.wrapFunction(action), executor));
  }

  @Override
  public CompletableFuture<Void> acceptEither(
      CompletionStage<? extends T> other, Consumer<? super T> action) {
    return createBinaryStage(
        other, function -> super.acceptEither(other, function.wrapConsumer(action)));
  }

  @Override
  public CompletableFuture<Void> acceptEitherAsync(
      CompletionStage<? extends T> other, Consumer<? super T> action) {
    return createBinaryStage(
        other, function -> super.acceptEitherAsync(other, function.wrapConsumer(action)));
  }

  @Override
  public CompletableFuture<Void> acceptEitherAsync(
      CompletionStage<? extends T> other, Consumer<? super T> action, Executor executor) {
    return createBinaryStage(
        other, function -> super.acceptEitherAsync(other, function.wrapConsumer(action), executor));
  }

  @Override
  public CompletableFuture<Void> runAfterEither(CompletionStage<?> other, Runnable action) {
    return createBinaryStage(
        other, function -> super.runAfterEither(other, function.wrapRunnable(action)));
  }

  @Override
  public CompletableFuture<Void> runAfterEitherAsync(CompletionStage<?> other, Runnable action) {
    return createBinaryStage(
        other, function -> super.runAfterEitherAsync(other, function.wrapRunnable(action)));
  }

  @Override
  public CompletableFuture<Void> runAfterEitherAsync(
      CompletionStage<?> other, Runnable action, Executor executor) {
    return createBinaryStage(
        other,
        function -> super.runAfterEitherAsync(other, function.wrapRunnable(action), executor));
  }
}
