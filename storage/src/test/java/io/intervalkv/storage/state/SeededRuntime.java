package io.intervalkv.storage.state;

import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A loop and an executor whose tasks, callbacks and timers interleave in a seeded order. */
final class SeededRuntime implements EventLoop, BlockingExecutor {
  private final RandomGenerator random;
  private final ArrayDeque<Runnable> loopTasks = new ArrayDeque<>();
  private final List<Runnable> unorderedTasks = new ArrayList<>();
  private final List<Runnable> timerTasks = new ArrayList<>();
  private int timerPeriod = 2;
  private int submittedTaskCount;

  SeededRuntime(RandomGenerator random) {
    this.random = random;
  }

  /** Makes a timer fire in one of {@code stepCount} steps, on average. */
  void setTimerPeriod(int stepCount) {
    timerPeriod = stepCount;
  }

  /** Runs at most one task, and returns false if none is pending. */
  boolean runStep() {
    if (!timerTasks.isEmpty() && random.nextInt(timerPeriod) == 0) {
      timerTasks.remove(random.nextInt(timerTasks.size())).run();
    } else if (!loopTasks.isEmpty() && (unorderedTasks.isEmpty() || random.nextBoolean())) {
      loopTasks.removeFirst().run();
    } else if (!unorderedTasks.isEmpty()) {
      unorderedTasks.remove(random.nextInt(unorderedTasks.size())).run();
    } else {
      return !timerTasks.isEmpty();
    }
    return true;
  }

  void runUntilIdle() {
    runUntil(() -> loopTasks.isEmpty() && unorderedTasks.isEmpty() && timerTasks.isEmpty());
  }

  void runUntil(BooleanSupplier condition) {
    for (int stepCount = 0; !condition.getAsBoolean(); stepCount++) {
      if (!runStep() || stepCount > 1_000_000) {
        throw new AssertionError("condition is false after stepCount=" + stepCount);
      }
    }
  }

  /** Starts {@code operation}, and returns the value that it passes to its callback. */
  <T> T awaitResult(Consumer<Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    operation.accept(results::add);
    runUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  void awaitCompletion(Consumer<Runnable> operation) {
    this.<Boolean>awaitResult(callback -> operation.accept(() -> callback.accept(true)));
  }

  int getSubmittedTaskCount() {
    return submittedTaskCount;
  }

  @Override
  public <T> void submit(Supplier<T> task, Consumer<T> callback) {
    submittedTaskCount++;
    unorderedTasks.add(
        () -> {
          T result = task.get();
          execute(() -> callback.accept(result));
        });
  }

  @Override
  public void execute(Runnable task) {
    loopTasks.addLast(task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    timerTasks.add(task);
    return () -> timerTasks.remove(task);
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public long getMonotonicNanos() {
    throw new UnsupportedOperationException("the state store must not read a clock");
  }

  @Override
  public long getWallClockMicros() {
    return getMonotonicNanos();
  }
}
