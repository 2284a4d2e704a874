package io.intervalkv.transport.netty;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one loop writes its sockets, and how often it polls them. A packet and a wake-up
 * cost several times the CPU of the request in them, so each delay grows with the load that it
 * reduces. Confined to the loop. See journal/multiplexing.md.
 */
final class WriteScheduler {
  static final long MIN_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  /** The period over which the active sessions of the process are counted. */
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long POLL_NANOS_PER_SESSION = TimeUnit.MICROSECONDS.toNanos(12);
  private static final long MAX_POLL_NANOS = TimeUnit.MICROSECONDS.toNanos(750);

  /** Above the spread of the nodes' rounds, and below the delay of a session's leader search. */
  private static final long MAX_PHASE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long PHASE_NANOS_PER_SESSION = TimeUnit.MICROSECONDS.toNanos(500);

  /** A longer pass shows more nodes, whose replies are further apart. */
  private static final int PASSES_PER_PHASE = 4;

  /** The default timer slack of Linux, by which every pause is exceeded. */
  private static final long TIMER_SLACK_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

  /** The latest time for a write, which any loop may do earlier. */
  static final class DelayedWrite {
    private final SocketOutput output;
    private final long deadlineNanos;
    volatile boolean isDone;

    DelayedWrite(SocketOutput output, long deadlineNanos) {
      this.output = output;
      this.deadlineNanos = deadlineNanos;
    }
  }

  final ReplyRounds.Progress roundProgress;

  private final NettyEventLoop loop;
  private final LoopGroup group;
  private final ArrayDeque<NettyConnection> unflushedConnections = new ArrayDeque<>();
  private final ArrayDeque<OutputSource> changedSources = new ArrayDeque<>();
  private final ArrayDeque<SocketOutput> dueOutputs = new ArrayDeque<>();
  private final ArrayDeque<SocketOutput> incompleteOutputs = new ArrayDeque<>();
  private final PriorityQueue<DelayedWrite> delayedWrites =
      new PriorityQueue<>(Comparator.comparingLong(write -> write.deadlineNanos));
  private EventLoop.@Nullable Timer timer;
  private long timerDeadlineNanos;
  private long windowStartNanos;
  private long previousActivationCount;
  private long activeSessionCount;

  WriteScheduler(NettyEventLoop loop, LoopGroup group) {
    this.loop = loop;
    this.group = group;
    this.roundProgress = group.replyRounds.addLoop();
  }

  /** Returns whether a session's input at {@code nowNanos} is its first one of a window. */
  static boolean isActivation(long previousInputNanos, long nowNanos) {
    return previousInputNanos / WINDOW_NANOS != nowNanos / WINDOW_NANOS;
  }

  void addConnection(NettyConnection connection) {
    unflushedConnections.add(connection);
  }

  void addSource(OutputSource source) {
    changedSources.add(source);
  }

  boolean hasUnflushedOutput() {
    return !unflushedConnections.isEmpty() || !changedSources.isEmpty();
  }

  /** Passes the frames of all connections to the outputs of their sockets. */
  void publishOutput() {
    for (NettyConnection connection; (connection = unflushedConnections.poll()) != null; ) {
      connection.flushFrames();
    }
    for (OutputSource source; (source = changedSources.poll()) != null; ) {
      SocketOutput output = source.output;
      boolean isDue = source.publishChanges();
      (isDue ? dueOutputs : incompleteOutputs).add(output);
      if (!isDue && output.batching == SocketOutput.Batching.PER_ROUND) {
        group.roundWrites.addOutput(output);
      } else if (!isDue
          && output.batching == SocketOutput.Batching.UNTIL_COMPLETE
          && group.replyRounds.getMaxDelayNanos(loop.startBusyPeriod()) > 0) {
        group.replyRounds.addOutput(output);
      }
    }
    loop.poller.publishRound();
    if (roundProgress.publishProgress()) {
      group.replyRounds.removeOutputs(dueOutputs::add);
    }
  }

  /** Writes the sockets that wait for no further frames. Those of peers are first. */
  void writeDueOutput() {
    group.roundWrites.writeIfComplete(loop);
    for (SocketOutput output; (output = dueOutputs.poll()) != null; ) {
      output.writePendingBytes(loop);
    }
  }

  /** Writes or schedules the frames of all connections, and returns the count of writes. */
  int flushConnections() {
    long initialWriteCount = loop.getSocketWriteCount();
    long nowNanos = loop.getMonotonicNanos();
    updateWindow(nowNanos);
    publishOutput();
    writeDueOutput();
    for (SocketOutput output; (output = incompleteOutputs.poll()) != null; ) {
      long delayNanos = computeDelayNanos(output.batching, nowNanos);
      if (delayNanos <= 0) {
        output.writePendingBytes(loop);
      } else {
        DelayedWrite write = output.delayWrite(nowNanos + delayNanos);
        if (write == null) {
          continue;
        }
        delayedWrites.add(write);
        if (output.batching == SocketOutput.Batching.PER_PASS) {
          group.passClock.addWrite();
        }
      }
      if (output.batching == SocketOutput.Batching.WITHIN_BUDGET) {
        group.writeBudget.addWrite(nowNanos);
      }
    }
    runDelayedWrites(nowNanos);
    return (int) (loop.getSocketWriteCount() - initialWriteCount);
  }

  /**
   * Blocks the thread briefly while many sessions are active, so that their packets share a
   * wake-up.
   */
  void pauseUntilNextPoll(long iterationNanos) {
    long intervalNanos = Math.min(MAX_POLL_NANOS, activeSessionCount * POLL_NANOS_PER_SESSION);
    long pauseNanos = intervalNanos - iterationNanos - TIMER_SLACK_NANOS;
    if (pauseNanos > 0 && timer != null) {
      pauseNanos = Math.min(pauseNanos, timerDeadlineNanos - loop.getMonotonicNanos());
    }
    LockSupport.parkNanos(pauseNanos);
  }

  private long computeDelayNanos(SocketOutput.Batching batching, long nowNanos) {
    return switch (batching) {
      case NONE -> 0;
      case PER_ROUND -> group.roundWrites.maxDelayNanos;
      case WITHIN_BUDGET -> group.writeBudget.computeDelayNanos(nowNanos);
      case UNTIL_COMPLETE ->
          Math.max(group.minWriteDelayNanos, group.replyRounds.getMaxDelayNanos(nowNanos));
      case UNTIL_FLUSHED ->
          Math.max(
              group.minWriteDelayNanos,
              Math.min(
                  Math.max(MAX_PHASE_NANOS, PASSES_PER_PHASE * group.passClock.getPassNanos()),
                  activeSessionCount * PHASE_NANOS_PER_SESSION));
      case PER_PASS -> group.passClock.computeDelayNanos(activeSessionCount, nowNanos);
    };
  }

  private void updateWindow(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      long activationCount = group.sessionActivationCount.sum();
      activeSessionCount =
          (activationCount - previousActivationCount) * WINDOW_NANOS / elapsedNanos;
      previousActivationCount = activationCount;
      windowStartNanos = nowNanos;
    }
  }

  private void runDelayedWrites(long nowNanos) {
    DelayedWrite first;
    while ((first = delayedWrites.peek()) != null
        && (first.isDone || first.deadlineNanos <= nowNanos)) {
      delayedWrites.remove();
      if (!first.isDone) {
        first.output.writePendingBytes(loop);
      }
    }
    if (timer != null && (first == null || first.deadlineNanos < timerDeadlineNanos)) {
      timer.cancel();
      timer = null;
    }
    if (timer == null && first != null) {
      timerDeadlineNanos = first.deadlineNanos;
      // The end of the timer's iteration does the write, so that it includes the latest input.
      timer = loop.schedule(timerDeadlineNanos - nowNanos, () -> timer = null);
    }
  }
}
