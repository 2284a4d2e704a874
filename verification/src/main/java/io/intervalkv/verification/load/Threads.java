package io.intervalkv.verification.load;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Starts and awaits the threads of a run. Nothing interrupts them. */
public final class Threads {
  private static final Duration DEFAULT_JOIN_TIMEOUT = Duration.ofSeconds(60);

  private Threads() {}

  public static void sleep(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException exception) {
      throw convertInterrupt(exception);
    }
  }

  public static void sleepRandomMillis(RandomGenerator random, long minMillis, long maxMillis) {
    sleep(Duration.ofMillis(random.nextLong(minMillis, maxMillis)));
  }

  /**
   * Starts a thread whose uncaught exception fails the run. It is a platform thread because virtual
   * threads are not preempted: their wait for a carrier would count as the client's latency.
   */
  public static Thread startThread(Recorder recorder, Runnable task) {
    return Thread.ofPlatform()
        .daemon()
        .uncaughtExceptionHandler((_, exception) -> recorder.recordUnexpected(exception))
        .start(task);
  }

  /** Waits for {@code threads}, for longer than any client call may take. */
  static void joinAll(List<Thread> threads) {
    joinAll(threads, DEFAULT_JOIN_TIMEOUT);
  }

  /** Waits for {@code threads}, for at most {@code timeout} in total. */
  public static void joinAll(List<Thread> threads, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      for (Thread thread : threads) {
        thread.join(Duration.ofNanos(deadlineNanos - System.nanoTime()));
      }
    } catch (InterruptedException exception) {
      throw convertInterrupt(exception);
    }
  }

  static IllegalStateException convertInterrupt(InterruptedException exception) {
    Thread.currentThread().interrupt();
    return new IllegalStateException("the verification was interrupted", exception);
  }
}
