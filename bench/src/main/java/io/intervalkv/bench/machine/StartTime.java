package io.intervalkv.bench.machine;

import io.intervalkv.bench.measurement.Timeline;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * The instant at which all machines start their warm-up.
 *
 * @param coordinatorMillis on the coordinator's wall clock
 * @param millis on this machine's wall clock
 * @param nanos as this machine's {@link System#nanoTime}
 */
public record StartTime(long coordinatorMillis, long millis, long nanos) {
  /** Lets the start reach every client process before its first arrival. */
  private static final long START_DELAY_MILLIS = 200;

  /**
   * Is collective. Selects a full second, so that each row of a timeline is one second of Unix
   * time.
   */
  public static StartTime agreeOnStart(MachineGroup group, ClockOffset clockOffset)
      throws IOException, InterruptedException {
    long millis = Math.ceilDiv(System.currentTimeMillis() + START_DELAY_MILLIS, 1000) * 1000;
    StartTime start =
        group.broadcastValue(
            new StartTime(millis, millis, Timeline.convertToNanoTime(millis)), StartTime.class);
    if (group.getSettings().isCoordinator()) {
      return start;
    }
    long nanos = start.nanos - clockOffset.nanos();
    return new StartTime(
        start.millis,
        System.currentTimeMillis() + TimeUnit.NANOSECONDS.toMillis(nanos - System.nanoTime()),
        nanos);
  }
}
