package io.intervalkv.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * The accepted channels whose TLS handshake has not started. Confined to one handshake thread.
 *
 * <p>The thread starts one handshake between two polls of its sockets. So those in progress have
 * priority and finish before their timeout during a burst, and a stalled one delays no other.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A close cannot fail in a way that matters.
final class HandshakeQueue {
  /** A short queue is slow only because the thread is cold, or lacks CPU time. */
  private static final int MAX_OVERDUE_COUNT = 128;

  /** A later start could reach the handshake timeout, and would waste the CPU that it got. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Entry(Channel channel, Runnable starter, long arrivalNanos) {}

  private final EventLoop ioLoop;
  private final Queue<Entry> entries = new ArrayDeque<>();
  private boolean isStartScheduled;

  HandshakeQueue(EventLoop ioLoop) {
    this.ioLoop = ioLoop;
  }

  /** Later runs {@code starter} if {@code channel} is still open, or closes it under overload. */
  void addHandshake(Channel channel, Runnable starter) {
    entries.add(new Entry(channel, starter, System.nanoTime()));
    scheduleStart();
  }

  private void scheduleStart() {
    if (!isStartScheduled && !entries.isEmpty()) {
      isStartScheduled = true;
      // Unlike an executed task, a scheduled one runs only after the next poll.
      ioLoop.schedule(this::startNextHandshake, 0, TimeUnit.NANOSECONDS);
    }
  }

  private void startNextHandshake() {
    isStartScheduled = false;
    while (entries.size() > MAX_OVERDUE_COUNT
        && System.nanoTime() - entries.element().arrivalNanos() > MAX_WAIT_NANOS) {
      entries.remove().channel().close();
    }
    Entry entry = entries.remove();
    scheduleStart();
    if (entry.channel().isOpen()) {
      entry.starter().run();
    }
  }
}
