package io.intervalkv.cli.server;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * Detects the exit of the process of {@code --parent-pid}. On Linux, {@link ProcessHandle} opens a
 * file for each query, and so reports every process as exited while no descriptor is free.
 */
final class ParentMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(300);

  private ParentMonitor() {}

  static void runAfterExit(long pid, Runnable task) {
    Optional<ProcessHandle> parent = ProcessHandle.of(pid);
    Thread.ofPlatform()
        .name("parent-monitor")
        .daemon()
        .start(
            () -> {
              while (isRunning(pid, parent)) {
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
              }
              task.run();
            });
  }

  private static boolean isRunning(long pid, Optional<ProcessHandle> parent) {
    // The handles of two processes with one pid differ. The existence check needs no descriptor.
    return ProcessHandle.of(pid)
        .map(process -> parent.map(process::equals).orElse(true))
        .orElseGet(() -> Files.exists(Path.of("/proc", Long.toString(pid))));
  }
}
