package io.intervalkv.transport.netty;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/**
 * Lets the loop that finishes a round last write the replication sockets of its node. A peer then
 * gets the entries of all loops in one packet. Thread-safe.
 */
final class RoundWrites {
  /** Bounds the wait for a loop whose thread is stalled. */
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  final long maxDelayNanos;

  private final List<NettyEventLoop> loops;
  private final Queue<SocketOutput> waitingOutputs = new ConcurrentLinkedQueue<>();

  RoundWrites(List<NettyEventLoop> loops, long minDelayNanos) {
    this.loops = loops;
    this.maxDelayNanos = Math.max(minDelayNanos, MAX_DELAY_NANOS);
  }

  void addOutput(SocketOutput output) {
    waitingOutputs.add(output);
  }

  /**
   * Must follow each {@link RequestPoller#publishRound} of {@code caller}. Of two loops that finish
   * at the same time, at least one then finds the other's round complete.
   */
  void writeIfComplete(NettyEventLoop caller) {
    if (waitingOutputs.isEmpty()) {
      return;
    }
    long nowNanos = caller.getMonotonicNanos();
    for (NettyEventLoop loop : loops) {
      long elapsedNanos = nowNanos - loop.poller.getUnfinishedRoundNanos();
      if (elapsedNanos >= 0 && elapsedNanos < 2 * maxDelayNanos) {
        return;
      }
    }
    for (SocketOutput output; (output = waitingOutputs.poll()) != null; ) {
      output.writePendingBytes(caller);
    }
  }
}
