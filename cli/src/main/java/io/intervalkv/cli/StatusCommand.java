package io.intervalkv.cli;

import com.google.gson.Gson;
import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import io.intervalkv.backup.WriteJob;
import io.intervalkv.bench.verification.ReplicaComparison;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.ClusterStatus.NodeReport;
import io.intervalkv.client.ClusterStatus.ShardHealth;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.message.ContendedKey;
import io.intervalkv.protocol.message.NodeStatus;
import io.intervalkv.protocol.message.ReplicaStatus;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", sortOptions = false, description = "Print the health of a cluster.")
final class StatusCommand implements Callable<Integer> {
  private static final Duration COMPARISON_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_CONTENDED_KEY_COUNT = 10;

  @Mixin ClientOptions clientOptions;

  @Option(
      names = "--verify-replicas",
      description =
          "Compare the checksums of each shard's replicas, which reads all data. Exits with 6 after a mismatch.")
  boolean isComparisonRequested;

  @Override
  public Integer call() throws InterruptedException {
    ClusterStatus status;
    ReplicaComparison.Result comparison;
    List<WriteJob> jobs;
    try (Database database = clientOptions.connect()) {
      status = database.getClusterStatus();
      jobs = status.isServing() ? listJobs(database) : null;
      comparison =
          isComparisonRequested
              ? ReplicaComparison.compareReplicas(
                  database, clientOptions.getConnectString(), COMPARISON_TIMEOUT)
              : null;
    }
    if (clientOptions.isJson) {
      JsonObject fields = createJson(status);
      fields.add("incomplete_operations", jobs == null ? null : createJobsJson(jobs));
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
      if (jobs != null) {
        jobs.forEach(
            job ->
                System.out.println(
                    FieldEscaper.escapeBytes(job.describeJob().getBytes(StandardCharsets.UTF_8))));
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
    if (status.isServing()) {
      return ExitCode.SUCCESS;
    }
    ErrorReporter.printError("the shards " + status.getLeaderlessShardIds() + " have no leader");
    return ExitCode.UNAVAILABLE;
  }

  /** Returns the unfinished restores and imports, or null if their shard does not answer. */
  private static @Nullable List<WriteJob> listJobs(Database database) {
    try {
      return WriteJob.listJobs(
          database.beginSnapshotTransaction(
              TransactionOptions.DEFAULT.withTimeout(DatabaseOptions.DEFAULT.statusTimeout())));
    } catch (DatabaseUnavailableException exception) {
      return null;
    }
  }

  private static JsonArray createJobsJson(List<WriteJob> jobs) {
    JsonArray elements = new JsonArray();
    for (WriteJob job : jobs) {
      JsonObject fields = new JsonObject();
      fields.addProperty("operation", job.operation());
      fields.addProperty("path", job.path());
      elements.add(fields);
    }
    return elements;
  }

  private static void printText(ClusterStatus status) {
    System.out.printf(
        "cluster %016x: %s, %d data shards, tolerated failure count %d%n",
        status.map().getClusterId(),
        status.isServing() ? "serving" : "not serving",
        status.map().getDataShards().size(),
        status.getToleratedFailureCount());
    for (NodeReport report : status.nodes()) {
      NodeInfo node = report.node();
      System.out.printf(
          "node %d  %s  %s  %s%n",
          node.nodeId(), node.address(), node.zone(), describeNode(report));
    }
    for (ShardHealth shard : status.getShardHealth()) {
      if (shard.leaderNodeId().isEmpty() || shard.healthyReplicaCount() < shard.replicaCount()) {
        System.out.printf(
            "shard %d  %s  %d of %d replicas healthy%n",
            shard.shardId(),
            shard.leaderNodeId().isEmpty()
                ? "no leader"
                : "leader on node " + shard.leaderNodeId().getAsInt(),
            shard.healthyReplicaCount(),
            shard.replicaCount());
      }
    }
    for (ContendedKey contended : listContendedKeys(status)) {
      System.out.printf(
          "contended key %s  %d conflicts%n", contended.key(), contended.conflictCount());
    }
  }

  private static List<ContendedKey> listContendedKeys(ClusterStatus status) {
    return status.nodes().stream()
        .flatMap(report -> Stream.ofNullable(report.status()))
        .flatMap(node -> node.replicas().stream())
        .flatMap(replica -> replica.contendedKeys().stream())
        .sorted(Comparator.comparingLong(ContendedKey::conflictCount).reversed())
        .limit(MAX_CONTENDED_KEY_COUNT)
        .toList();
  }

  private static String describeNode(NodeReport report) {
    NodeStatus status = report.status();
    if (status == null) {
      return "unreachable: " + report.error();
    }
    return "%d replicas, %d leaders".formatted(status.replicas().size(), countLeaders(status));
  }

  private static long countLeaders(NodeStatus status) {
    return status.replicas().stream()
        .filter(replica -> replica.role() == ReplicaStatus.Role.LEADER)
        .count();
  }

  private static JsonObject createJson(ClusterStatus status) {
    JsonObject fields = new JsonObject();
    fields.addProperty("cluster_id", HexFormat.of().toHexDigits(status.map().getClusterId()));
    fields.addProperty("epoch", status.map().getEpoch());
    fields.addProperty("serving", status.isServing());
    fields.addProperty("tolerated_failure_count", status.getToleratedFailureCount());
    fields.addProperty("shard_count", status.map().getDataShards().size());
    JsonArray nodes = new JsonArray();
    status.nodes().forEach(report -> nodes.add(createNodeJson(report)));
    fields.add("nodes", nodes);
    JsonArray shards = new JsonArray();
    status.getShardHealth().forEach(shard -> shards.add(createShardJson(shard)));
    fields.add("shards", shards);
    JsonArray contendedKeys = new JsonArray();
    listContendedKeys(status)
        .forEach(key -> contendedKeys.add(createContendedKeyJson(status, key)));
    fields.add("contended_keys", contendedKeys);
    return fields;
  }

  private static JsonObject createContendedKeyJson(ClusterStatus status, ContendedKey contended) {
    Key key = contended.key();
    JsonObject fields = new JsonObject();
    fields.addProperty("key", key.toString());
    fields.addProperty("namespace", key.getNamespace());
    fields.addProperty("partition_hex", HexFormat.of().formatHex(key.getPartition()));
    fields.addProperty("sort_hex", HexFormat.of().formatHex(key.getSort()));
    fields.addProperty("shard_id", status.map().findShard(key.getHashPosition()).shardId());
    fields.addProperty("conflict_count", contended.conflictCount());
    return fields;
  }

  private static JsonObject createNodeJson(NodeReport report) {
    JsonObject fields = new JsonObject();
    fields.addProperty("node_id", report.node().nodeId());
    fields.addProperty("address", report.node().address().toString());
    fields.addProperty("zone", report.node().zone());
    NodeStatus status = report.status();
    fields.addProperty("reachable", status != null);
    if (status == null) {
      fields.addProperty("error", report.error());
      return fields;
    }
    fields.addProperty("replica_count", status.replicas().size());
    fields.addProperty("leader_count", countLeaders(status));
    fields.addProperty(
        "undecided_count",
        status.replicas().stream().mapToLong(ReplicaStatus::undecidedCount).sum());
    JsonObject counters = new JsonObject();
    status.counters().forEach(counters::addProperty);
    fields.add("counters", counters);
    return fields;
  }

  private static JsonObject createShardJson(ShardHealth shard) {
    JsonObject fields = new JsonObject();
    fields.addProperty("shard_id", shard.shardId());
    fields.addProperty(
        "leader_node_id", shard.leaderNodeId().isEmpty() ? null : shard.leaderNodeId().getAsInt());
    fields.addProperty("healthy_replica_count", shard.healthyReplicaCount());
    fields.addProperty("replica_count", shard.replicaCount());
    return fields;
  }
}
