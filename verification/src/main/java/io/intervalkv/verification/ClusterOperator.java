package io.intervalkv.verification;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.localcluster.LocalCluster;
import io.intervalkv.localcluster.Polling;
import io.intervalkv.verification.load.ChildProcesses;
import io.intervalkv.verification.load.ChildProcesses.CommandResult;
import io.intervalkv.verification.load.Load;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/** Runs an operator's commands on a local cluster, and waits for their effects. */
final class ClusterOperator {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);
  private static final Pattern CONFIRMATION_PATTERN =
      Pattern.compile("intervalkv node confirm-disk (\\d+)");

  /** Covers the expiry of all leases, a survey of the shards, and a slow machine. */
  private static final Duration SYNCHRONIZATION_TIMEOUT = Duration.ofSeconds(20);

  private final LocalCluster cluster;
  private final Load load;

  ClusterOperator(LocalCluster cluster, Load load) {
    this.cluster = cluster;
    this.load = load;
  }

  ClusterStatus getStatus() {
    return load.getClusterStatus();
  }

  /** Runs {@code intervalkv} with {@code arguments} and the cluster's connect string. */
  CommandResult runCommand(String... arguments) {
    List<String> allArguments = new ArrayList<>(List.of(arguments));
    allArguments.addAll(List.of("--connect", cluster.getConnectString()));
    return ChildProcesses.runCommand(allArguments, STEP_TIMEOUT);
  }

  /** Like {@link #runCommand}, but throws unless the exit code is 0. */
  void runRequiredCommand(String... arguments) {
    CommandResult result = runCommand(arguments);
    if (result.exitCode() != 0) {
      throw new NodeFailureException(List.of(arguments) + " gave " + result);
    }
  }

  /**
   * Runs the confirmations that {@code status} names. No disk may have lost data or have a torn
   * write, so a node that requires {@code --accept-data-loss} fails the run.
   */
  void confirmDisksUntilServing() {
    waitUntil(
        "the shards did not serve after the confirmation of their disks",
        () -> {
          CONFIRMATION_PATTERN
              .matcher(runCommand("status").output())
              .results()
              .forEach(match -> runRequiredCommand("node", "confirm-disk", match.group(1)));
          return getStatus().isServing();
        });
  }

  /** Erasing a disk while another replica is still incomplete would lose data legitimately. */
  void waitUntilRepaired() {
    cluster.waitUntilServing();
    waitUntil("replicas did not recover", () -> getStatus().getToleratedFailureCount() > 0);
  }

  /** A doubt about the time exempts attempts from the check of real-time order, so it must end. */
  void waitUntilSynchronized() {
    waitUntil(
        "nodes did not synchronize with the cluster time",
        SYNCHRONIZATION_TIMEOUT,
        () ->
            getStatus().nodes().stream()
                .map(ClusterStatus.NodeReport::status)
                .filter(Objects::nonNull)
                .flatMap(status -> status.loops().stream())
                .allMatch(loop -> loop.timeUncertaintyMicros() > 0));
  }

  void waitUntil(String failureMessage, BooleanSupplier condition) {
    waitUntil(failureMessage, STEP_TIMEOUT, condition);
  }

  void waitUntil(String failureMessage, Duration timeout, BooleanSupplier condition) {
    if (!Polling.waitUntil(condition, timeout)) {
      throw new NodeFailureException(
          "%s within %d s; status printed: %s"
              .formatted(failureMessage, timeout.toSeconds(), runCommand("status").output()));
    }
  }
}
