package io.intervalkv.simulation.runtime;

import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.IterationPacer;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** Delays the writes of a simulated session by the production {@link IterationPacer}. */
public final class PacedWrites {
  private static final long POLL_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  private final EventLoop loop;
  private final ArrayDeque<Runnable> delayedWrites = new ArrayDeque<>();
  private int pendingRequestCount;
  private final IterationPacer pacer = new IterationPacer(() -> pendingRequestCount);
  private long passNanos;

  PacedWrites(EventLoop loop) {
    this.loop = loop;
  }

  /** {@code requestCount} is negative for requests that were answered or lost. */
  public void addPendingRequests(int requestCount) {
    pendingRequestCount += requestCount;
  }

  /** Runs {@code write} in the next pass. All writes of one instant are one pass. */
  public void addWrite(Runnable write) {
    delayedWrites.add(write);
    if (delayedWrites.size() == 1) {
      writeIfDue();
    }
  }

  public void flushWrites() {
    for (Runnable write; (write = delayedWrites.poll()) != null; ) {
      write.run();
    }
  }

  private void writeIfDue() {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos != passNanos && pacer.isWriteDue(nowNanos)) {
      passNanos = nowNanos;
      pacer.finishIteration(1, nowNanos, nowNanos);
    }
    if (nowNanos == passNanos) {
      flushWrites();
    } else {
      loop.schedule(POLL_NANOS, this::writeIfDue);
    }
  }
}
