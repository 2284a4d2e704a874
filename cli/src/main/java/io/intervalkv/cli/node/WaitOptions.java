package io.intervalkv.cli.node;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.protocol.ArgumentChecks;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Polls the cluster's status until an operation has ended, and prints its progress on stderr. */
final class WaitOptions {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration MAX_PROGRESS_INTERVAL = Duration.ofSeconds(10);

  @Option(
      names = "--max-wait",
      paramLabel = "SECONDS",
      description = "Exit with 4 after this time. The cluster continues. Default: no limit.")
  @Nullable Integer maxWaitSeconds;

  void checkFlags() {
    if (maxWaitSeconds != null) {
      ArgumentChecks.checkMinimum("--max-wait", maxWaitSeconds, 1);
    }
  }

  /** Returns the first status for which {@code pendingWorkFinder} returns empty. */
  ClusterStatus waitUntilDone(
      Database database, Function<ClusterStatus, Optional<String>> pendingWorkFinder)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    Duration printedTime = Duration.ZERO;
    String printedWork = "";
    while (true) {
      ClusterStatus status = database.getClusterStatus();
      String work = pendingWorkFinder.apply(status).orElse(null);
      if (work == null) {
        return status;
      }
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      if (maxWaitSeconds != null && elapsed.toSeconds() >= maxWaitSeconds) {
        throw new DatabaseUnavailableException(
            "not finished after --max-wait %d s: %s".formatted(maxWaitSeconds, work));
      }
      if (!work.equals(printedWork)
          || elapsed.minus(printedTime).compareTo(MAX_PROGRESS_INTERVAL) >= 0) {
        System.err.printf("%4d s  %s%n", elapsed.toSeconds(), work);
        printedWork = work;
        printedTime = elapsed;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
