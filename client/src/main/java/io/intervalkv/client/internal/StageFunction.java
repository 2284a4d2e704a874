package io.intervalkv.client.internal;

import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the application's function of one dependent stage, and adds the transactions that it starts
 * to the {@link StageScope} of that stage.
 */
final class StageFunction {
  /** The {@link #functionScope} of the innermost function that this thread is running. */
  private static final ThreadLocal<@Nullable StageScope> RUNNING_SCOPE = new ThreadLocal<>();

  private static final Set<String> RUN_METHODS = Set.of("runInScope");

  /** {@code uniWhenComplete} runs the action of each form of {@code whenComplete}. */
  private static final Set<String> COMPLETION_METHODS =
      Set.of("complete", "completeExceptionally", "cancel", "uniWhenComplete");

  /** Has the transactions that the function starts, and the functions of stages that it creates. */
  private final StageScope functionScope;

  private final StageScope stageScope;

  /** The part of this function that its own stage waits for, or null if that is all of it. */
  private @Nullable StageFunction awaitedPart;

  private BooleanSupplier isAwaited = () -> true;

  StageFunction(StageScope source, boolean isComposition) {
    this(source, isComposition, findRunningScope());
  }

  /**
   * Creates a function whose stage waits for less than later stages may.
   *
   * @param isAwaited whether the stage may wait for what the function starts on the calling thread
   */
  StageFunction(StageScope source, StageScope awaitedSource, BooleanSupplier isAwaited) {
    this(source, /* isComposition= */ false);
    this.awaitedPart = new StageFunction(awaitedSource, /* isComposition= */ false, functionScope);
    this.isAwaited = isAwaited;
  }

  private StageFunction(
      StageScope source, boolean isComposition, @Nullable StageScope parentScope) {
    functionScope = StageScope.createForFunction(parentScope);
    stageScope = StageScope.createForStage(source, functionScope, isComposition);
    if (parentScope != null) {
      parentScope.addToFunction(functionScope);
    }
  }

  /** Must precede a call that can commit, which the function of a stage may be making. */
  static void registerGate(CommitGate gate) {
    StageScope runningScope = findRunningScope();
    if (runningScope != null) {
      runningScope.addToFunction(StageScope.createForCall(gate));
    }
  }

  private static @Nullable StageScope findRunningScope() {
    StageScope runningScope = RUNNING_SCOPE.get();
    return runningScope == null || isInCallbackOfOtherFuture() ? null : runningScope;
  }

  /**
   * Returns whether the running function is completing a future, such as a permit. The callbacks of
   * that future belong to other requests. A cleanup belongs to no scope either.
   */
  private static boolean isInCallbackOfOtherFuture() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .takeWhile(frame -> !isFrameOf(frame, StageFunction.class, RUN_METHODS))
                    .anyMatch(
                        frame -> isFrameOf(frame, CompletableFuture.class, COMPLETION_METHODS)));
  }

  private static boolean isFrameOf(
      StackWalker.StackFrame frame, Class<?> type, Set<String> methodNames) {
    return frame.getClassName().equals(type.getName())
        && methodNames.contains(frame.getMethodName());
  }

  StageScope getStageScope() {
    return stageScope;
  }

  StageScope getAwaitedScope() {
    return awaitedPart == null ? stageScope : awaitedPart.stageScope;
  }

  /** The function never runs if {@code stage} completes without it. */
  void watchStage(CompletableFuture<?> stage) {
    functionScope.watchStage(stage);
    if (awaitedPart != null) {
      awaitedPart.watchStage(stage);
    }
  }

  <T extends @Nullable Object, U extends @Nullable Object>
      Function<T, CompletionStage<U>> wrapComposition(
          ScopedFuture<?> source, Function<? super T, ? extends CompletionStage<U>> action) {
    Objects.requireNonNull(action, "action");
    return argument -> {
      stageScope.summarizeSources();
      CompletionStage<U> stage =
          runInScope(() -> registerForeignStage(source, action.apply(argument)));
      // Any other stage may wait for the calls that the function has made, or for unknown ones.
      if (stage instanceof ScopedFuture<U> future) {
        stageScope.finishComposition(future.getScope());
      }
      return stage;
    };
  }

  private <S extends CompletionStage<?>> S registerForeignStage(ScopedFuture<?> source, S stage) {
    StageScope foreignScope = source.createForeignScope(stage);
    if (foreignScope != null) {
      functionScope.addToFunction(foreignScope);
    }
    return stage;
  }

  <T extends @Nullable Object, U extends @Nullable Object> Function<T, U> wrapFunction(
      Function<? super T, ? extends U> action) {
    Objects.requireNonNull(action, "action");
    return argument -> runCallback(() -> action.apply(argument));
  }

  <S extends @Nullable Object, T extends @Nullable Object, U extends @Nullable Object>
      BiFunction<S, T, U> wrapBiFunction(BiFunction<? super S, ? super T, ? extends U> action) {
    Objects.requireNonNull(action, "action");
    return (first, second) -> runCallback(() -> action.apply(first, second));
  }

  <T extends @Nullable Object> Consumer<T> wrapConsumer(Consumer<? super T> action) {
    Objects.requireNonNull(action, "action");
    return argument -> runAction(() -> action.accept(argument));
  }

  <S extends @Nullable Object, T extends @Nullable Object> BiConsumer<S, T> wrapBiConsumer(
      BiConsumer<? super S, ? super T> action) {
    Objects.requireNonNull(action, "action");
    return (first, second) -> runAction(() -> action.accept(first, second));
  }

  Runnable wrapRunnable(Runnable action) {
    Objects.requireNonNull(action, "action");
    return () -> runAction(action);
  }

  private void runAction(Runnable action) {
    runCallback(
        () -> {
          action.run();
          return true;
        });
  }

  private <U extends @Nullable Object> U runCallback(Supplier<U> action) {
    try {
      StageFunction part = awaitedPart;
      return runInScope(part == null ? action : () -> runWithPart(part, action));
    } finally {
      stageScope.finishCallback();
    }
  }

  private <U extends @Nullable Object> U runWithPart(StageFunction part, Supplier<U> action) {
    if (isAwaited.getAsBoolean()) {
      return part.runCallback(action);
    }
    part.runAction(() -> {});
    return action.get();
  }

  private <U extends @Nullable Object> U runInScope(Supplier<U> action) {
    StageScope outerScope = RUNNING_SCOPE.get();
    try {
      RUNNING_SCOPE.set(functionScope);
      functionScope.startFunction();
      return action.get();
    } finally {
      RUNNING_SCOPE.set(outerScope);
      functionScope.finishFunction();
    }
  }
}
