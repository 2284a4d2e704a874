package io.intervalkv.storage.wal;

import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.storage.file.StorageDirectory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** An event loop and two executors whose tasks run only when the test says so. */
final class ManualScheduler implements EventLoop {
  /** An executor whose tasks and callbacks are separate steps. */
  final class ManualExecutor implements BlockingExecutor {
    final List<Runnable> tasks = new ArrayList<>();

    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> callback) {
      tasks.add(
          () -> {
            T result = task.get();
            execute(() -> callback.accept(result));
          });
    }

    void runTasks() {
      while (!tasks.isEmpty()) {
        tasks.removeFirst().run();
      }
    }
  }

  final ManualExecutor syncExecutor = new ManualExecutor();
  final ManualExecutor backgroundExecutor = new ManualExecutor();
  long nowNanos = 1;
  private final List<Map.Entry<Long, Runnable>> timers = new ArrayList<>();
  private final ArrayDeque<Runnable> loopTasks = new ArrayDeque<>();

  int formatVersion = FormatRange.SUPPORTED.maxVersion();

  WriteAheadLog openLog(
      StorageDirectory directory,
      LogSettings settings,
      Map<Integer, LogPosition> appliedPositions) {
    return openLog(directory, settings, new TestRecoveryHost(appliedPositions, null));
  }

  WriteAheadLog openLog(StorageDirectory directory, LogSettings settings, RecoveryHost host) {
    loopTasks.clear();
    timers.clear();
    syncExecutor.tasks.clear();
    backgroundExecutor.tasks.clear();
    // The constant seed is the worst case for the salts.
    WriteAheadLog log =
        WriteAheadLog.openLog(
            directory, settings, host, 42, this, syncExecutor, backgroundExecutor);
    log.raiseFormatVersion(formatVersion);
    return log;
  }

  void runLoopTasks() {
    while (!loopTasks.isEmpty()) {
      loopTasks.removeFirst().run();
    }
  }

  /** Completes all batches, but no background task. */
  void runSyncs() {
    runLoopTasks();
    while (!syncExecutor.tasks.isEmpty()) {
      syncExecutor.runTasks();
      runLoopTasks();
    }
  }

  void runUntilIdle() {
    runSyncs();
    while (!backgroundExecutor.tasks.isEmpty()) {
      backgroundExecutor.runTasks();
      runSyncs();
    }
  }

  void runRandomTask(RandomGenerator random) {
    List<Runnable> tasks = (random.nextBoolean() ? syncExecutor : backgroundExecutor).tasks;
    if (!tasks.isEmpty() && random.nextBoolean()) {
      tasks.remove(random.nextInt(tasks.size())).run();
    } else if (!loopTasks.isEmpty()) {
      loopTasks.removeFirst().run();
    }
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public void execute(Runnable task) {
    loopTasks.add(task);
  }

  @Override
  public long getWallClockMicros() {
    throw new UnsupportedOperationException("the log needs no wall clock");
  }

  @Override
  public RandomGenerator getRandom() {
    throw new UnsupportedOperationException("the log has its own random generator");
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Map.Entry<Long, Runnable> timer = Map.entry(nowNanos + delayNanos, task);
    timers.add(timer);
    return () -> timers.remove(timer);
  }

  /** Moves the timers that expire within {@code nanos} to the loop's tasks. */
  void advanceTime(long nanos) {
    nowNanos += nanos;
    timers.removeIf(timer -> timer.getKey() <= nowNanos && loopTasks.add(timer.getValue()));
  }
}
