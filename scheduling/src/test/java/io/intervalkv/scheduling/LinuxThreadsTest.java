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
}
