package io.intervalkv.cli.access;

import io.intervalkv.cli.ClientOptions;
import io.intervalkv.cli.ErrorReporter;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.cli.data.KeyOptions;
import io.intervalkv.client.Administration;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.status.NodeDetails;
import io.intervalkv.protocol.access.AccessList;
import io.intervalkv.protocol.cluster.ClusterMap;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code grant} and {@code revoke} share. */
final class AccessOptions {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration MAX_SPREAD_TIME = Duration.ofSeconds(30);

  @Option(names = "--all-namespaces", description = "Every namespace, reserved ones included.")
  boolean isAllNamespaces;

  @Mixin ClientOptions clientOptions;

  String selectNamespace(@Nullable String namespace) {
    if (isAllNamespaces == (namespace != null) || "".equals(namespace)) {
      throw new IllegalArgumentException("give either a non-empty NAMESPACE or --all-namespaces");
    }
    return namespace == null
        ? AccessList.ALL_NAMESPACES
        : KeyOptions.checkDecoded("NAMESPACE", namespace);
  }

  /** Returns when each node that answers enforces the change, and prints the name's rights. */
  int applyChange(String name, Function<Administration, ClusterMap> change)
      throws InterruptedException {
    KeyOptions.checkDecoded("NAME", name);
    try (Database database = clientOptions.connect()) {
      ClusterMap map = change.apply(database.getAdministration());
      GrantsCommand.printEntry(name, map.getAccessList().getEntry(name), clientOptions.isJson);
      waitForEpoch(database, map.getEpoch());
    }
    return ExitCode.SUCCESS;
  }

  private static void waitForEpoch(Database database, long epoch) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + MAX_SPREAD_TIME.toNanos();
    List<ClusterStatus.NodeReport> nodes = database.getClusterStatus().nodes();
    while (nodes.stream().anyMatch(node -> hasEarlierEpoch(node.status(), epoch))) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new DatabaseUnavailableException(
            "the change is committed, but has not reached all nodes after %d s"
                .formatted(MAX_SPREAD_TIME.toSeconds()));
      }
      Thread.sleep(POLL_INTERVAL);
      nodes = database.getClusterStatus().nodes();
    }
    for (ClusterStatus.NodeReport node : nodes) {
      if (node.status() == null) {
        ErrorReporter.printError(
            "node %d may not have the change yet, and gets it from its peers: %s"
                .formatted(node.node().nodeId(), node.error()));
      }
    }
  }

  private static boolean hasEarlierEpoch(@Nullable NodeDetails status, long epoch) {
    return status != null && status.loops().stream().anyMatch(loop -> loop.mapEpoch() < epoch);
  }
}
