package io.intervalkv.transport.netty;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import org.jspecify.annotations.Nullable;

/**
 * The CPU time of whichever thread reads it, continued without a step when that thread changes. The
 * time from the last read of one thread to the first read of the next is not counted.
 */
final class ThreadCpuClock {
  private @Nullable Thread lastThread;
  private long offsetNanos;
  private long lastNanos;

  /** Returns 0 if the JVM does not measure CPU time. */
  long getCpuNanos() {
    ThreadMXBean threads = ThreadBeanHolder.BEAN;
    long threadNanos =
        threads.isCurrentThreadCpuTimeSupported() ? threads.getCurrentThreadCpuTime() : 0;
    if (lastThread != null && !lastThread.equals(Thread.currentThread())) {
      offsetNanos = lastNanos - threadNanos;
    }
    lastThread = Thread.currentThread();
    lastNanos = threadNanos + offsetNanos;
    return lastNanos;
  }

  /** A class of its own, so that clients never load the management classes. */
  private static final class ThreadBeanHolder {
    static final ThreadMXBean BEAN = ManagementFactory.getThreadMXBean();
  }
}
