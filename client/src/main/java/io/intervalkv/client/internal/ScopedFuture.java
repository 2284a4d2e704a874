package io.intervalkv.client.internal;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A future whose dependent stages have the {@link StageScope} of all futures that they wait for.
 */
abstract class ScopedFuture<T extends @Nullable Object> extends CompletableFuture<T> {
  /** Constant once the application has the future. */
  private volatile StageScope scope;

  ScopedFuture(StageScope scope) {
    this.scope = scope;
  }

  final StageScope getScope() {
    return scope;
  }

  private static <S extends @Nullable Object, U extends @Nullable Object>
      Function<S, CompletionStage<U>> wrapFunction(
          Function<? super S, ? extends CompletionStage<U>> function, StageScope newScope) {
    Objects.requireNonNull(function, "function");
    return argument -> newScope.composeStage(function, argument);
  }

  private static <U extends @Nullable Object> CompletableFuture<U> assignScope(
      CompletableFuture<U> stage, StageScope newScope) {
    if (stage instanceof ScopedFuture<U> future) {
      future.scope = newScope;
    }
    return stage;
  }

  private <U extends @Nullable Object> CompletableFuture<U> includeStage(
      CompletableFuture<U> stage, CompletionStage<?> other) {
    return other instanceof ScopedFuture<?> future && !future.scope.equals(scope)
        ? assignScope(stage, StageScope.combineScopes(scope, future.scope))
        : stage;
  }

  @Override
  public <U> CompletableFuture<U> thenCompose(
      Function<? super T, ? extends CompletionStage<U>> function) {
    StageScope newScope = StageScope.createForComposition(scope);
    return assignScope(super.thenCompose(wrapFunction(function, newScope)), newScope);
  }

  @Override
  public <U> CompletableFuture<U> thenComposeAsync(
      Function<? super T, ? extends CompletionStage<U>> function) {
    StageScope newScope = StageScope.createForComposition(scope);
    return assignScope(super.thenComposeAsync(wrapFunction(function, newScope)), newScope);
  }

  @Override
  public <U> CompletableFuture<U> thenComposeAsync(
      Function<? super T, ? extends CompletionStage<U>> function, Executor executor) {
    StageScope newScope = StageScope.createForComposition(scope);
    return assignScope(
        super.thenComposeAsync(wrapFunction(function, newScope), executor), newScope);
  }

  @Override
  public CompletableFuture<T> exceptionallyCompose(
      Function<Throwable, ? extends CompletionStage<T>> function) {
    StageScope newScope = StageScope.createForComposition(scope);
    return assignScope(super.exceptionallyCompose(wrapFunction(function, newScope)), newScope);
  }

  @Override
  public CompletableFuture<T> exceptionallyComposeAsync(
      Function<Throwable, ? extends CompletionStage<T>> function) {
    StageScope newScope = StageScope.createForComposition(scope);
    return assignScope(super.exceptionallyComposeAsync(wrapFunction(function, newScope)), newScope);
  }

  @Override
  public CompletableFuture<T> exceptionallyComposeAsync(
      Function<Throwable, ? extends CompletionStage<T>> function, Executor executor) {
    StageScope newScope = StageScope.createForComposition(scope);
    return assignScope(
        super.exceptionallyComposeAsync(wrapFunction(function, newScope), executor), newScope);
  }

  @Override
  public <U, V> CompletableFuture<V> thenCombine(
      CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> action) {
    return includeStage(super.thenCombine(other, action), other);
  }

  @Override
  public <U, V> CompletableFuture<V> thenCombineAsync(
      CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> action) {
    return includeStage(super.thenCombineAsync(other, action), other);
  }

  @Override
  public <U, V> CompletableFuture<V> thenCombineAsync(
      CompletionStage<? extends U> other,
      BiFunction<? super T, ? super U, ? extends V> action,
      Executor executor) {
    return includeStage(super.thenCombineAsync(other, action, executor), other);
  }

  @Override
  public <U> CompletableFuture<Void> thenAcceptBoth(
      CompletionStage<? extends U> other, BiConsumer<? super T, ? super U> action) {
    return includeStage(super.thenAcceptBoth(other, action), other);
  }

  @Override
  public <U> CompletableFuture<Void> thenAcceptBothAsync(
      CompletionStage<? extends U> other, BiConsumer<? super T, ? super U> action) {
    return includeStage(super.thenAcceptBothAsync(other, action), other);
  }

  @Override
  public <U> CompletableFuture<Void> thenAcceptBothAsync(
      CompletionStage<? extends U> other,
      BiConsumer<? super T, ? super U> action,
      Executor executor) {
    return includeStage(super.thenAcceptBothAsync(other, action, executor), other);
  }

  @Override
  public CompletableFuture<Void> runAfterBoth(CompletionStage<?> other, Runnable action) {
    return includeStage(super.runAfterBoth(other, action), other);
  }

  @Override
  public CompletableFuture<Void> runAfterBothAsync(CompletionStage<?> other, Runnable action) {
    return includeStage(super.runAfterBothAsync(other, action), other);
  }

  @Override
  public CompletableFuture<Void> runAfterBothAsync(
      CompletionStage<?> other, Runnable action, Executor executor) {
    return includeStage(super.runAfterBothAsync(other, action, executor), other);
  }

  @Override
  public <U> CompletableFuture<U> applyToEither(
      CompletionStage<? extends T> other, Function<? super T, U> action) {
    return includeStage(super.applyToEither(other, action), other);
  }

  @Override
  public <U> CompletableFuture<U> applyToEitherAsync(
      CompletionStage<? extends T> other, Function<? super T, U> action) {
    return includeStage(super.applyToEitherAsync(other, action), other);
  }

  @Override
  public <U> CompletableFuture<U> applyToEitherAsync(
      CompletionStage<? extends T> other, Function<? super T, U> action, Executor executor) {
    return includeStage(super.applyToEitherAsync(other, action, executor), other);
  }

  @Override
  public CompletableFuture<Void> acceptEither(
      CompletionStage<? extends T> other, Consumer<? super T> action) {
    return includeStage(super.acceptEither(other, action), other);
  }

  @Override
  public CompletableFuture<Void> acceptEitherAsync(
      CompletionStage<? extends T> other, Consumer<? super T> action) {
    return includeStage(super.acceptEitherAsync(other, action), other);
  }

  @Override
  public CompletableFuture<Void> acceptEitherAsync(
      CompletionStage<? extends T> other, Consumer<? super T> action, Executor executor) {
    return includeStage(super.acceptEitherAsync(other, action, executor), other);
  }

  @Override
  public CompletableFuture<Void> runAfterEither(CompletionStage<?> other, Runnable action) {
    return includeStage(super.runAfterEither(other, action), other);
  }

  @Override
  public CompletableFuture<Void> runAfterEitherAsync(CompletionStage<?> other, Runnable action) {
    return includeStage(super.runAfterEitherAsync(other, action), other);
  }

  @Override
  public CompletableFuture<Void> runAfterEitherAsync(
      CompletionStage<?> other, Runnable action, Executor executor) {
    return includeStage(super.runAfterEitherAsync(other, action, executor), other);
  }
}
