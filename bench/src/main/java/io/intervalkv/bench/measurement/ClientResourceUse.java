package io.intervalkv.bench.measurement;

import com.sun.management.ThreadMXBean;
import io.intervalkv.client.Database;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The CPU time and the heap allocation of this process, and the socket writes of its sessions. */
public record ClientResourceUse(long cpuMicros, long allocatedBytes, long packetCount) {
  public static final ClientResourceUse NONE = new ClientResourceUse(0, 0, 0);

  public ClientResourceUse addUse(ClientResourceUse other) {
    return new ClientResourceUse(
        cpuMicros + other.cpuMicros,
        allocatedBytes + other.allocatedBytes,
        packetCount + other.packetCount);
  }

  /** Returns what is used during the measured period, once that has ended. */
  public static CompletableFuture<ClientResourceUse> measureUse(
      List<Database> sessions, Timeline timeline) {
    return measureUse(
        () ->
            sessions.stream()
                .mapToLong(session -> session.getNetworkCounters().packetsSent())
                .sum(),
        timeline);
  }

  /** Like {@link #measureUse(List, Timeline)}, for any store. */
  public static CompletableFuture<ClientResourceUse> measureUse(
      LongSupplier packetCounter, Timeline timeline) {
    return sampleUse(packetCounter, timeline.getMeasurementStartMillis())
        .thenCombine(
            sampleUse(packetCounter, timeline.getEndMillis()),
            (start, end) ->
                new ClientResourceUse(
                    end.cpuMicros - start.cpuMicros,
                    end.allocatedBytes - start.allocatedBytes,
                    end.packetCount - start.packetCount));
  }

  private static CompletableFuture<ClientResourceUse> sampleUse(
      LongSupplier packetCounter, long wallClockMillis) {
    return CompletableFuture.supplyAsync(
        () ->
            new ClientResourceUse(
                TimeUnit.MICROSECONDS.convert(
                    ProcessHandle.current().info().totalCpuDuration().orElseThrow()),
                ManagementFactory.getPlatformMXBean(ThreadMXBean.class)
                    .getTotalThreadAllocatedBytes(),
                packetCounter.getAsLong()),
        CompletableFuture.delayedExecutor(
            wallClockMillis - System.currentTimeMillis(), TimeUnit.MILLISECONDS));
  }
}
