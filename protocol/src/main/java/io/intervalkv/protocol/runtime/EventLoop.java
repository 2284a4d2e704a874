package io.intervalkv.protocol.runtime;

import java.util.random.RandomGenerator;

/**
 * The thread, clocks and randomness of deterministic code. All methods except {@link #execute} must
 * be called on the loop's thread. The simulator supplies its own implementation.
 */
public interface EventLoop {
  /** A scheduled task. */
  interface Timer {
    /** Prevents the task from running, and releases it. Has no effect if it has run. */
    void cancel();
  }

  /**
   * Returns a time that never decreases. Its origin is arbitrary, but it is positive. On a node and
   * in the simulator, it does not advance during a task, a timer or the handling of a frame.
   */
  long getMonotonicNanos();

  /** Returns this machine's time since the Unix epoch, which may be wrong and may jump. */
  long getWallClockMicros();

  /** Returns the CPU time that the loop's thread has used, or 0 if that is not measured. */
  default long getCpuNanos() {
    return 0;
  }

  /**
   * Returns for how long the loop has not been waiting for work, or 0 if that is not measured.
   * Unlike the CPU time, it includes the time for which other threads have preempted the loop.
   */
  default long getBusyNanos() {
    return 0;
  }

  RandomGenerator getRandom();

  /**
   * Runs {@code task} on the loop, after earlier tasks and after the input that is being processed.
   * Batching relies on that order. May be called from any thread.
   */
  void execute(Runnable task);

  /**
   * Runs {@code task} once, no earlier than {@code delayNanos} from now. An owner that ends before
   * the loop schedules through a {@link ScopedEventLoop}.
   */
  Timer schedule(long delayNanos, Runnable task);

  /**
   * Declares that requests gain nothing from being handled before the monotonic time {@code
   * deadlineNanos}. Until then, the loop may poll for them instead of waking for each. It receives
   * them before it runs a timer of that time. The frames of peers are never delayed.
   */
  default void deferRequests(long deadlineNanos) {}

  /**
   * Declares that this loop has proposed entries in the node's round {@code roundNumber}, which is
   * positive. A reply to a client that awaits others may then wait for the next {@link
   * #reportCommit} of all loops, for little more than {@code intervalNanos}.
   */
  default void reportProposals(long roundNumber, long intervalNanos) {}

  /** Declares that an entry of {@code roundNumber} is committed, and that its replies are sent. */
  default void reportCommit(long roundNumber) {}

  /** Declares that the load is about to rise, so that this loop must not share its thread. */
  default void announceLoadIncrease() {}
}
