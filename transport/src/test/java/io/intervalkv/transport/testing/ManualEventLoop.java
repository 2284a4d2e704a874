package io.intervalkv.transport.testing;

import io.intervalkv.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** An event loop whose time advances only when a test says so. */
public final class ManualEventLoop implements EventLoop {
  private static final long WALL_CLOCK_ORIGIN_MICROS = 1_800_000_000_000_000L;

  private record Task(long dueNanos, long sequence, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
  private final RandomGenerator random;
  private long nowNanos = 1_000;
  private long wallClockOffsetMicros = WALL_CLOCK_ORIGIN_MICROS;
  private long nextSequence;
  private long runCount;
  private long busyNanos;

  public ManualEventLoop() {
    this(1);
  }

  public ManualEventLoop(long seed) {
    random = new SplittableRandom(seed);
  }

  public void setWallClockMicros(long micros) {
    wallClockOffsetMicros = micros - nowNanos / 1000;
  }

  public void advanceMillis(long millis) {
    advanceTime(Duration.ofMillis(millis));
  }

  /** Moves both clocks at once. The tasks that become due run with the next advance. */
  public void advanceClocks(Duration duration) {
    nowNanos += duration.toNanos();
  }

  /** Runs all tasks that become due within {@code duration}. */
  public synchronized void advanceTime(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!tasks.isEmpty() && tasks.peek().dueNanos() <= endNanos) {
      Task task = tasks.remove();
      nowNanos = Math.max(nowNanos, task.dueNanos());
      runCount++;
      task.action().run();
    }
    nowNanos = endNanos;
  }

  /** Runs only the next task, and not those that it schedules. */
  public synchronized void runTask() {
    runCount++;
    tasks.remove().action().run();
  }

  public long getNanosAfterMillis(long millis) {
    return nowNanos + TimeUnit.MILLISECONDS.toNanos(millis);
  }

  /** Returns the number of tasks and timers that have run. */
  public long getRunCount() {
    return runCount;
  }

  public int getTaskCount() {
    return tasks.size();
  }

  public void addBusyTime(Duration duration) {
    busyNanos += duration.toNanos();
  }

  @Override
  public long getBusyNanos() {
    return busyNanos;
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallClockMicros() {
    return wallClockOffsetMicros + nowNanos / 1000;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public synchronized Timer schedule(long delayNanos, Runnable action) {
    Task task = new Task(nowNanos + delayNanos, nextSequence++, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }
}
