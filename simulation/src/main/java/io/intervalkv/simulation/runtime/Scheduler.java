package io.intervalkv.simulation.runtime;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The event queue, the time and the source of all randomness of one single-threaded run. */
public final class Scheduler {
  /** About 100 times the events of a normal run. Ends a run in which a process never idles. */
  private static final long MAX_EVENT_COUNT = 50_000_000;

  private static final long CONDITION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private record Event(long timeNanos, long sequenceNumber, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequenceNumber, other.sequenceNumber);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private final Trace trace;
  private Consumer<SimulatedProcess> taskListener = _ -> {};
  private long nowNanos;
  private boolean hasLatencyOutliers = true;
  private long eventCount;

  public Scheduler(long seed, Trace trace) {
    this.random = new SplittableRandom(seed);
    this.trace = trace;
  }

  public long getNowNanos() {
    return nowNanos;
  }

  public long getEventCount() {
    return eventCount;
  }

  public Trace getTrace() {
    return trace;
  }

  /** Returns a new generator, so that one component's draws do not shift those of another. */
  public SplittableRandom createRandom() {
    return random.split();
  }

  /** Actions with equal times run in the order in which they were scheduled. */
  public void schedule(long delayNanos, Runnable action) {
    events.add(
        new Event(nowNanos + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 2), eventCount++, action));
  }

  /** Passes the process to {@code listener} after each task that has not thrown. */
  public void setTaskListener(Consumer<SimulatedProcess> listener) {
    taskListener = listener;
  }

  void reportTaskEnd(SimulatedProcess process) {
    taskListener.accept(process);
  }

  public void advanceTime(Duration duration) {
    runEvents(nowNanos + duration.toNanos());
  }

  /**
   * Runs events until {@code condition} holds. It is evaluated once per simulated millisecond.
   *
   * @param description completes "timed out while waiting for"
   * @throws SimulationFailure if {@code timeout} passes first
   */
  public void runUntil(BooleanSupplier condition, Duration timeout, Supplier<String> description) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (nowNanos >= deadlineNanos) {
        throw new SimulationFailure(
            "timed out after %d ms while waiting for %s"
                .formatted(timeout.toMillis(), description.get()));
      }
      runEvents(nowNanos + CONDITION_INTERVAL_NANOS);
    }
  }

  private void runEvents(long endNanos) {
    while (!events.isEmpty() && events.element().timeNanos <= endNanos) {
      if (eventCount > MAX_EVENT_COUNT) {
        throw new SimulationFailure("the run exceeded " + MAX_EVENT_COUNT + " events");
      }
      Event event = events.remove();
      nowNanos = event.timeNanos;
      trace.advanceTime(nowNanos);
      event.action.run();
    }
    nowNanos = endNanos;
    trace.advanceTime(nowNanos);
  }

  /** Draws a latency between half and 1.5 times the mean; one in 64 is up to 8 times the mean. */
  public long drawLatencyNanos(RandomGenerator latencyRandom, long meanNanos) {
    boolean isOutlier = hasLatencyOutliers && latencyRandom.nextInt(64) == 0;
    return meanNanos / 2 + latencyRandom.nextLong((isOutlier ? 8 * meanNanos : meanNanos) + 1);
  }

  /** Keeps each later latency within 1.5 times its mean, so that a test can bound a maximum. */
  public void disableLatencyOutliers() {
    hasLatencyOutliers = false;
  }
}
