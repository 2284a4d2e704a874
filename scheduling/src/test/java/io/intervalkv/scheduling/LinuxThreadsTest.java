package io.intervalkv.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class LinuxThreadsTest {
  @Test
  void returnsTheKernelsIdOfTheThread() throws IOException {
    assertThat(Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName())
        .hasToString(Integer.toString(LinuxThreads.getThreadId()));
  }

  /** The thread is another process, because a starved thread of this JVM would block safepoints. */
  @Test
  void givesAThreadAnExplicitIoClassBeforeTheIdlePolicy() throws IOException {
    Process process = new ProcessBuilder("sleep", "60").start();
    try {
      int threadId = (int) process.pid();

      assertThat(LinuxThreads.setIdlePolicy(threadId, true)).isTrue();

      assertThat(LinuxThreads.getIoPriority(threadId) >> 13).as("the I/O class").isPositive();
    } finally {
      process.destroyForcibly();
    }
  }
}
