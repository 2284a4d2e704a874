package io.intervalkv.cli.server;

import io.intervalkv.cli.ErrorReporter;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.cli.output.ServiceOutput;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The life cycle of a node or a gateway in the foreground. */
public final class ForegroundService {
  private static volatile boolean isStarting;

  private ForegroundService() {}

  /**
   * Until {@link #endStartup}, a signal ends the process at once, with the code of a clean stop.
   */
  public static void beginStartup() {
    isStarting = true;
    Runnable shutdown =
        () -> {
          if (isStarting) {
            ServiceOutput.awaitWrites();
            Runtime.getRuntime().halt(ExitCode.SUCCESS);
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(shutdown, "startup-shutdown"));
  }

  public static void endStartup() {
    isStarting = false;
  }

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
    CompletableFuture<Integer> exitCode = new CompletableFuture<>();
    Runnable shutdown =
        () -> {
          closer.run();
          int code = exitCode.join();
          ServiceOutput.awaitWrites();
          Runtime.getRuntime().halt(code);
        };
    Runtime.getRuntime().addShutdownHook(new Thread(shutdown, "signal-shutdown"));
    endStartup();
    try {
      startReporter.run();
      if (parentPid != null) {
        ParentMonitor.runAfterExit(parentPid, closer);
      }
      exitCode.complete(
          terminationWaiter.get().map(ErrorReporter::reportNodeFailure).orElse(ExitCode.SUCCESS));
    } finally {
      exitCode.complete(ExitCode.FAILURE);
    }
    return exitCode.join();
  }
}
