package io.intervalkv.cli.server;

import io.intervalkv.cli.ErrorReporter;
import io.intervalkv.cli.ExitCode;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The life cycle of a node or a gateway in the foreground. */
final class ForegroundService {
  private ForegroundService() {}

  /**
   * Returns the exit code after the service has failed, or after the process {@code parentPid} has
   * exited. A clean stop on a signal exits with 0, instead of the JVM's 128 plus the signal number.
   *
   * @param terminationWaiter blocks until the service has ended, and returns its failure
   * @param startReporter runs once a signal would stop the service cleanly
   */
  static int runService(
      Runnable closer,
      Supplier<Optional<Throwable>> terminationWaiter,
      @Nullable Long parentPid,
      Runnable startReporter) {
    Runnable shutdown =
        () -> {
          closer.run();
          if (terminationWaiter.get().isEmpty()) {
            Runtime.getRuntime().halt(ExitCode.SUCCESS);
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(shutdown, "signal-shutdown"));
    startReporter.run();
    if (parentPid != null) {
      ProcessHandle.of(parentPid)
          .ifPresentOrElse(
              parent -> {
                var _ = parent.onExit().thenRun(closer);
              },
              closer);
    }
    return terminationWaiter.get().map(ErrorReporter::reportNodeFailure).orElse(ExitCode.SUCCESS);
  }
}
