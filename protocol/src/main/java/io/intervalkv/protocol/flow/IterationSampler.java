package io.intervalkv.protocol.flow;

import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.FlowControlSettings;
import java.util.Arrays;

/**
 * Times one iteration of an event loop in each interval, which is how long its input waits. It runs
 * only while the loop has many requests or throttles them. Confined to the loop.
 */
public final class IterationSampler {
  private static final FlowControlSettings SETTINGS = FlowControlSettings.DEFAULT;

  /**
   * One period.
   *
   * @param iterationNanos 0 if the period had too few requests to be the cause of any delay
   * @param stallNanos the part of {@code elapsedNanos} in which the loop's thread did not run
   * @param elapsedNanos the length of the period
   * @param intervalNanos the time since the previous sample, in which {@code requestCount} arrived
   * @param minPriority the lowest recently admitted one, or 0 if the period has admitted hardly any
   *     transaction
   */
  public record Sample(
      long iterationNanos,
      long stallNanos,
      long elapsedNanos,
      long intervalNanos,
      int requestCount,
      int minPriority) {}

  /** Receives the samples. */
  public interface Listener {
    /** Returns whether sampling must continue even without requests. */
    boolean handleSample(Sample sample);
  }

  private final EventLoop loop;
  private final Listener listener;
  private boolean isRunning;
  private int requestCount;
  private final int[] recentPriorities = new int[32];
  private int nextPriorityIndex;
  private int newTransactionCount;
  private long lastSampleNanos;
  private long periodStartNanos;
  private long periodStartCpuNanos;
  private long iterationStartNanos;

  public IterationSampler(EventLoop loop, Listener listener) {
    this.loop = loop;
    this.listener = listener;
    lastSampleNanos = loop.getMonotonicNanos();
  }

  /** Counts a request that throttling could have prevented. */
  public void countRequest(int priority) {
    if (priority != RequestFrame.ADMITTED) {
      recentPriorities[nextPriorityIndex] = priority;
      nextPriorityIndex = (nextPriorityIndex + 1) % recentPriorities.length;
      newTransactionCount++;
    }
    if (++requestCount >= SETTINGS.minRequestCount() && !isRunning) {
      isRunning = true;
      periodStartNanos = loop.getMonotonicNanos();
      periodStartCpuNanos = loop.getCpuNanos();
      startSample();
    }
  }

  private void startSample() {
    iterationStartNanos = loop.getMonotonicNanos();
    loop.schedule(0, this::finishSample);
  }

  private void finishSample() {
    long nowNanos = loop.getMonotonicNanos();
    long iterationNanos = nowNanos - iterationStartNanos;
    long elapsedNanos = nowNanos - periodStartNanos;
    long cpuNanos = loop.getCpuNanos();
    boolean isLoaded = requestCount >= SETTINGS.minRequestCount();
    Sample sample =
        new Sample(
            isLoaded ? iterationNanos : 0,
            Math.max(0, elapsedNanos - (cpuNanos - periodStartCpuNanos)),
            elapsedNanos,
            nowNanos - lastSampleNanos,
            requestCount,
            newTransactionCount > 1 ? Arrays.stream(recentPriorities).min().orElseThrow() : 0);
    isRunning = listener.handleSample(sample) || isLoaded;
    lastSampleNanos = nowNanos;
    requestCount = 0;
    newTransactionCount = 0;
    periodStartNanos = nowNanos;
    periodStartCpuNanos = cpuNanos;
    if (isRunning && iterationNanos >= SETTINGS.sampleIntervalNanos()) {
      startSample();
    } else if (isRunning) {
      loop.schedule(SETTINGS.sampleIntervalNanos() - iterationNanos, this::startSample);
    }
  }
}
