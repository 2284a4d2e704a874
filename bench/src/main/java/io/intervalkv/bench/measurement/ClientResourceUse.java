package io.intervalkv.bench.measurement;

import io.intervalkv.client.Database;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The CPU time of this process, and the socket writes of its sessions. */
public record ClientResourceUse(long cpuMicros, long packetCount) {
  /** Returns what is used during the measured period, once that has ended. */
  public static CompletableFuture<ClientResourceUse> measureUse(
      List<Database> sessions, Timeline timeline) {
    return sampleUse(sessions, timeline.getMeasurementStartMillis())
        .thenCombine(
            sampleUse(sessions, timeline.getEndMillis()),
            (start, end) ->
                new ClientResourceUse(
                    end.cpuMicros - start.cpuMicros, end.packetCount - start.packetCount));
  }

  private static CompletableFuture<ClientResourceUse> sampleUse(
      List<Database> sessions, long wallClockMillis) {
    return CompletableFuture.supplyAsync(
        () ->
            new ClientResourceUse(
                TimeUnit.MICROSECONDS.convert(
                    ProcessHandle.current().info().totalCpuDuration().orElseThrow()),
                sessions.stream()
                    .mapToLong(session -> session.getNetworkCounters().packetsSent())
                    .sum()),
        CompletableFuture.delayedExecutor(
            wallClockMillis - System.currentTimeMillis(), TimeUnit.MILLISECONDS));
  }
}
