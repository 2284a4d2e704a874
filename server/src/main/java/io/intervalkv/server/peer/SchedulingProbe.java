package io.intervalkv.server.peer;

/**
 * A thread that does nothing but sleep. Its delays show stalls of the host and pauses of the
 * process, but unlike those of an event loop, not the node's own requests. Its CPU time shows the
 * machine's speed.
 */
public interface SchedulingProbe {
  /** Receives the result of one sleep, on any thread. */
  interface Callback {
    /**
     * @param delayNanos by how much the sleep was too long
     * @param cpuNanos the CPU time of the probe's thread since the previous wake-up
     * @param stealRatio the share of the requested CPU time that the host has lately withheld
     */
    void handleWakeup(long delayNanos, long cpuNanos, double stealRatio);
  }

  void measureWakeup(long sleepNanos, Callback callback);
}
