package io.intervalkv.peers.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ProcessMonitorTest {
  /** The kernel truncates user and system time separately, for the parent and its children. */
  private static final long ROUNDING_MICROS = 40_000;

  @Test
  void neverLosesCpuTimeOfExitingChildren() throws IOException, InterruptedException {
    // Each child spins until SIGXCPU ends it after 1 s of CPU time.
    Process parent =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -c 0; for i in 1 2; do (ulimit -t 1; while :; do :; done); done; read line")
            .start();
    try {
      long previousMicros = 0;
      while (previousMicros < 1_500_000 || parent.children().findAny().isPresent()) {
        long cpuMicros = ProcessMonitor.readTreeCpuMicros(parent.pid());
        assertThat(cpuMicros).isBetween(previousMicros - ROUNDING_MICROS, 2_500_000L);
        previousMicros = cpuMicros;
      }
      assertThat(ProcessMonitor.readTreeCpuMicros(parent.pid())).isBetween(1_500_000L, 2_500_000L);
    } finally {
      parent.children().forEach(ProcessHandle::destroyForcibly);
      parent.destroyForcibly().waitFor();
    }
  }
}
