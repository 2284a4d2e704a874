package io.intervalkv.transport.netty;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A lock for a few instructions, which virtual and platform threads share. A virtual thread that
 * waits for a monitor gives up its carrier, and until it gets one again, later waiters starve.
 */
final class SpinLock {
  private static final int SPINS_PER_YIELD = 256;

  private final AtomicBoolean isLocked = new AtomicBoolean();

  @SuppressWarnings("ThreadPriorityCheck") // The holder may be waiting for this core.
  void lock() {
    for (int count = 1; isLocked.get() || !isLocked.compareAndSet(false, true); count++) {
      if (count % SPINS_PER_YIELD == 0 && !VirtualThreads.isVirtual(Thread.currentThread())) {
        Thread.yield();
      } else {
        Thread.onSpinWait();
      }
    }
  }

  void unlock() {
    isLocked.set(false);
  }
}
