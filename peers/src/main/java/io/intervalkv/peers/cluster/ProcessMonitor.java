package io.intervalkv.peers.cluster;

import io.intervalkv.bench.measurement.ServerMeasurements;
import io.intervalkv.bench.measurement.StoreMonitor;
import io.intervalkv.bench.measurement.Timeline;
import io.intervalkv.localcluster.LocalClusterException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Measures the CPU time of a peer's process trees. It counts no packets, syncs or elections. */
public final class ProcessMonitor implements StoreMonitor {
  private static final int NODE_COUNT = 3;
  private static final int MAX_ATTEMPT_COUNT = 1000;

  /** {@code USER_HZ} is 100 on Linux. */
  private static final long MICROS_PER_TICK = 10_000;

  /** After the command name in {@code /proc/PID/stat}: utime, stime, cutime and cstime. */
  private static final int FIRST_TIME_FIELD_INDEX = 11;

  private static final int TIME_FIELD_COUNT = 4;

  private final List<Long> pids;
  private long cpuMicros;
  private int seconds;

  public ProcessMonitor(List<Long> pids) {
    this.pids = pids;
  }

  @Override
  public int getNodeCount() {
    return NODE_COUNT;
  }

  @Override
  public void measureServers(Timeline timeline) throws InterruptedException {
    Timeline.sleepUntil(timeline.getMeasurementStartMillis());
    long startMicros = sampleCpuMicros();
    Timeline.sleepUntil(timeline.getEndMillis());
    cpuMicros = sampleCpuMicros() - startMicros;
    seconds = timeline.seconds();
  }

  @Override
  public ServerMeasurements getMeasurements() {
    return new ServerMeasurements(
        cpuMicros, 0, 0, 0, 0, 0, 0, Collections.nCopies(seconds, 0L), List.of());
  }

  @Override
  public void close() {}

  private long sampleCpuMicros() {
    return pids.stream().mapToLong(ProcessMonitor::readTreeCpuMicros).sum();
  }

  /** Returns the CPU time of a server and of its children, running or exited. */
  static long readTreeCpuMicros(long pid) {
    for (int attemptCount = 1; ; attemptCount++) {
      ProcessHandle server =
          ProcessHandle.of(pid)
              .orElseThrow(
                  () -> new LocalClusterException("the server with pid " + pid + " has exited"));
      List<ProcessHandle> children = server.children().toList();
      try {
        // Reaping moves a child's time to its parent. In this order, a child that is reaped
        // meanwhile makes a read fail, and so is neither missed nor counted twice.
        long cpuMicros = readCpuMicros(server);
        for (ProcessHandle child : children) {
          cpuMicros += readCpuMicros(child);
        }
        return cpuMicros;
      } catch (IOException exception) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw new UncheckedIOException("cannot read the CPU time of pid " + pid, exception);
        }
      }
    }
  }

  private static long readCpuMicros(ProcessHandle process) throws IOException {
    String line = Files.readString(Path.of("/proc/" + process.pid() + "/stat"));
    return Stream.of(line.substring(line.lastIndexOf(')') + 2).split(" "))
            .skip(FIRST_TIME_FIELD_INDEX)
            .limit(TIME_FIELD_COUNT)
            .mapToLong(Long::parseLong)
            .sum()
        * MICROS_PER_TICK;
  }
}
