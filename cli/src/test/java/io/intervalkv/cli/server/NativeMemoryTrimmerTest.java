package io.intervalkv.cli.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs in a process of its own, whose resident memory no other test changes. */
class NativeMemoryTrimmerTest {
  /** Is below the size for which {@code malloc} maps pages. */
  private static final int BLOCK_BYTES = 64 << 10;

  private static final long FREED_BYTES = 256 << 20;

  @Test
  void returnsFreePagesBetweenUsedBlocksOnlyNearTheLimit(@TempDir Path directory) throws Exception {
    Path output = directory.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx32m",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(process.waitFor(2, TimeUnit.MINUTES)).as("the process has exited").isTrue();
      assertThat(process.exitValue()).as(Files.readString(output)).isZero();
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  @SuppressWarnings("MustBeClosedChecker") // The end of the process frees the remaining blocks.
  public static void main(String[] arguments) {
    Arena usedArena = Arena.ofConfined();
    try (Arena freedArena = Arena.ofConfined()) {
      for (long index = 0; index < FREED_BYTES / BLOCK_BYTES; index++) {
        freedArena.allocate(BLOCK_BYTES).fill((byte) 1);
        if (index % 64 == 63) {
          usedArena.allocate(BLOCK_BYTES).fill((byte) 1);
        }
      }
    }
    long residentBytes = NativeMemoryTrimmer.readResidentBytes();

    NativeMemoryTrimmer.trimIfRequired(2 * residentBytes);
    assertThat(NativeMemoryTrimmer.readResidentBytes())
        .isGreaterThan(residentBytes - FREED_BYTES / 2);

    NativeMemoryTrimmer.trimIfRequired(residentBytes);
    assertThat(NativeMemoryTrimmer.readResidentBytes()).isLessThan(residentBytes - FREED_BYTES / 2);
  }
}
