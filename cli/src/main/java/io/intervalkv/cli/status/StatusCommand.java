package io.intervalkv.cli.status;

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import io.intervalkv.admin.ReplicaComparison;
import io.intervalkv.cli.ClientOptions;
import io.intervalkv.cli.ErrorReporter;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.cli.FieldEscaper;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.status.KeyContention;
import io.intervalkv.protocol.ArgumentChecks;
import io.intervalkv.protocol.PrintableText;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.transport.tls.TlsDirectory;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", sortOptions = false, description = "Print the health of a cluster.")
public final class StatusCommand implements Callable<Integer> {
  private static final Duration COMPARISON_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int MAX_CONTENDED_KEY_COUNT = 10;

  @Mixin ClientOptions clientOptions;

  @Option(
      names = "--verify-replicas",
      description =
          "Compare the checksums of each shard's replicas, which reads all data. Exits with 6 after a mismatch.")
  boolean isComparisonRequested;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "Wait until the cluster is healthy. Exits with 4 if it is not by then.")
  @Nullable Double waitSeconds;

  @Option(names = "--verbose", description = "List every node, finding and unhealthy shard.")
  boolean isVerbose;

  @Override
  public Integer call() throws InterruptedException {
    ClusterStatus status;
    ReplicaComparison.Result comparison;
    List<IncompleteOperation> operations;
    long deadlineNanos = computeDeadlineNanos();
    try (Database database = connectBefore(deadlineNanos)) {
      status = StatusSampler.sampleStatus(database::getClusterStatus);
      while (ServiceState.computeState(status) != ServiceState.HEALTHY
          && System.nanoTime() - deadlineNanos < 0) {
        Thread.sleep(POLL_INTERVAL);
        status = database.getClusterStatus();
      }
      operations = IncompleteOperation.listOperations(database, status, canReadRows());
      comparison =
          isComparisonRequested
              ? ReplicaComparison.compareReplicas(
                  database, clientOptions.getConnectString(), COMPARISON_TIMEOUT)
              : null;
    }
    if (clientOptions.isJson) {
      JsonObject fields = StatusJson.createJson(status, listContendedKeys(status));
      fields.add(
          "incomplete_operations",
          operations == null ? null : IncompleteOperation.createJson(operations));
      if (comparison != null) {
        fields.addProperty("equal_replica_shard_count", comparison.equalShardCount());
        fields.add("replica_mismatches", new Gson().toJsonTree(comparison.mismatches()));
        fields.add(
            "incompletely_compared_shard_ids",
            new Gson().toJsonTree(comparison.incompleteShardIds()));
      }
      ClientOptions.printJson(fields);
    } else {
      printText(status);
      if (operations != null) {
        operations.forEach(
            operation -> System.out.println(FieldEscaper.escapeText(operation.formatLine())));
      }
      if (comparison != null) {
        System.out.printf("%d shards have equal replicas%n", comparison.equalShardCount());
      }
    }
    if (comparison != null && !comparison.mismatches().isEmpty()) {
      comparison.mismatches().forEach(ErrorReporter::printError);
      return ExitCode.VIOLATION;
    }
    if (comparison != null && !comparison.incompleteShardIds().isEmpty()) {
      ErrorReporter.printError(
          "the shards "
              + comparison.incompleteShardIds()
              + " have a replica that is unreachable or at another applied index");
      return ExitCode.UNAVAILABLE;
    }
    ServiceState state = ServiceState.computeState(status);
    if (waitSeconds == null ? state.isServing() : state == ServiceState.HEALTHY) {
      return ExitCode.SUCCESS;
    }
    ErrorReporter.printError(
        switch (state) {
          case HEALTHY, DEGRADED -> "the cluster is not healthy after --wait=" + waitSeconds;
          case LOCKED -> "the cluster refuses applications until its restore is complete";
          case UNAVAILABLE ->
              "the shards "
                  + IdList.abbreviateIds(status.getUnavailableShardIds())
                  + (status.getUnavailableShardIds().equals(status.getLeaderlessShardIds())
                      ? " have no leader"
                      : " do not commit");
        });
    return ExitCode.UNAVAILABLE;
  }

  private boolean canReadRows() {
    TlsDirectory tls =
        TlsDirectory.openIfPresent(
            ConnectString.parse(clientOptions.getConnectString()).tlsDirectory());
    return tls == null || tls.hasRole(AccessRole.CLIENT);
  }

  private void printText(ClusterStatus status) {
    StatusText.formatStatus(status, isVerbose)
        .forEach(line -> System.out.println(FieldEscaper.escapeText(line)));
    for (KeyContention contended : listContendedKeys(status)) {
      System.out.printf(
          "contended key %s  %d conflicts%n",
          PrintableText.abbreviateKey(contended.key()), contended.conflictCount());
    }
  }

  /** Retries, because the only node of the connect string may be restarting. */
  private Database connectBefore(long deadlineNanos) throws InterruptedException {
    while (true) {
      try {
        return clientOptions.connect();
      } catch (DatabaseUnavailableException exception) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw exception;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private long computeDeadlineNanos() {
    double seconds = waitSeconds == null ? 0 : waitSeconds;
    ArgumentChecks.checkRange("--wait", seconds, 0, 86_400);
    return System.nanoTime() + (long) (seconds * 1e9);
  }

  private static List<KeyContention> listContendedKeys(ClusterStatus status) {
    return status.nodes().stream()
        .flatMap(report -> Stream.ofNullable(report.status()))
        .flatMap(node -> node.replicas().stream())
        .flatMap(replica -> replica.contendedKeys().stream())
        .sorted(Comparator.comparingLong(KeyContention::conflictCount).reversed())
        .limit(MAX_CONTENDED_KEY_COUNT)
        .toList();
  }
}
