package io.intervalkv.server.testing;

import io.intervalkv.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** An event loop whose time advances only when a test says so. */
public final class ManualEventLoop implements EventLoop {
  private record Task(long dueNanos, long sequenceNumber, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequenceNumber));
  private final RandomGenerator random;
  private long nowNanos = 1_000_000_000;
  private long wallClockOffsetMicros;
  private long lastSequenceNumber;

  public ManualEventLoop(long seed) {
    random = new SplittableRandom(seed);
  }

  public void setWallClockMicros(long micros) {
    wallClockOffsetMicros = micros - nowNanos / 1000;
  }

  /** Runs all tasks that become due within {@code duration}. */
  public void advanceTime(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!tasks.isEmpty() && tasks.peek().dueNanos() <= endNanos) {
      Task task = tasks.poll();
      nowNanos = task.dueNanos();
      task.action().run();
    }
    nowNanos = endNanos;
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallClockMicros() {
    return nowNanos / 1000 + wallClockOffsetMicros;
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
  public Timer schedule(long delayNanos, Runnable action) {
    Task task = new Task(nowNanos + delayNanos, ++lastSequenceNumber, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }
}
