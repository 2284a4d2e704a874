package io.intervalkv.transport.netty;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Counts the connections that have not finished the work from one socket read. Their replies share
 * a write: the sender of a transaction's phase needs all of them anyway. Thread-safe.
 */
final class PendingReplies {
  /** Includes the reader, until it has distributed all chunks. */
  private final AtomicInteger participantCount = new AtomicInteger(1);

  private final SocketOutput output;

  PendingReplies(SocketOutput output) {
    this.output = output;
  }

  void addParticipant() {
    participantCount.incrementAndGet();
  }

  void removeParticipant(NettyEventLoop caller) {
    if (participantCount.decrementAndGet() == 0) {
      output.markComplete();
      caller.writeScheduler.addOutput(output);
    }
  }
}
