package io.intervalkv.cli.server;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Returns the free pages of {@code malloc} to the kernel while the process is near its memory
 * bound. Cached blocks keep them from being at the top of an arena, where glibc would do that
 * itself. See journal/bugs/long-keys-exceeded-memory.md.
 */
final class NativeMemoryTrimmer {
  private static final Path STATUS_FILE = Path.of("/proc/self/status");
  private static final Duration INTERVAL = Duration.ofMillis(200);

  /** A trim locks each arena in turn, so a node with the usual resident memory does none. */
  private static final double TRIM_RATIO = 0.875;

  private NativeMemoryTrimmer() {}

  /** Starts a daemon thread. */
  static void startTrimming(long limitBytes) {
    Thread.ofPlatform()
        .daemon()
        .name("memory-trimmer")
        .start(
            () -> {
              while (true) {
                trimIfRequired(limitBytes);
                LockSupport.parkNanos(INTERVAL.toNanos());
              }
            });
  }

  static void trimIfRequired(long limitBytes) {
    if (readResidentBytes() > TRIM_RATIO * limitBytes) {
      trimArenas();
    }
  }

  /** Returns 0 while the file cannot be read, as during a shortage of descriptors. */
  static long readResidentBytes() {
    List<String> lines;
    try {
      lines = Files.readAllLines(STATUS_FILE, StandardCharsets.ISO_8859_1);
    } catch (IOException _) {
      return 0;
    }
    return lines.stream()
        .filter(line -> line.startsWith("VmRSS:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
        .sum();
  }

  /** See malloc_trim(3). */
  @SuppressWarnings("restricted") // The JVM options enable native access.
  private static void trimArenas() {
    Linker linker = Linker.nativeLinker();
    MethodHandle trim =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("malloc_trim"),
            FunctionDescriptor.ofVoid(JAVA_LONG));
    try {
      trim.invokeExact(0L);
    } catch (Throwable error) {
      throw new LinkageError("cannot call the C function malloc_trim", error);
    }
  }
}
