package io.intervalkv.cli.status;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import io.intervalkv.cli.ClientOptions;
import io.intervalkv.cli.EnumNames;
import io.intervalkv.cli.ErrorReporter;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.cli.FieldEscaper;
import io.intervalkv.cli.data.KeyOptions;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.ClusterStatus.ReplicaHealth;
import io.intervalkv.client.ClusterStatus.ShardHealth;
import io.intervalkv.client.Database;
import io.intervalkv.client.status.ReplicaDetails;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.NodeInfo;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "locate",
    sortOptions = false,
    description = "Print the shard, the replicas and the leader of a key.")
public final class LocateCommand implements Callable<Integer> {
  @Mixin KeyOptions keyOptions;
  @Mixin ClientOptions clientOptions;

  @Override
  public Integer call() throws InterruptedException {
    Key key = keyOptions.createKey();
    ClusterStatus status;
    try (Database database = clientOptions.connect()) {
      status = StatusSampler.sampleStatus(database::getClusterStatus);
    }
    int shardId = status.map().findShard(key.getHashPosition()).shardId();
    ShardHealth shard =
        status.getShardHealth().stream()
            .filter(health -> health.shardId() == shardId)
            .findFirst()
            .orElseThrow();
    if (clientOptions.isJson) {
      printJson(shard);
    } else {
      printText(shard);
    }
    if (shard.leaderNodeId().isPresent()) {
      return ExitCode.SUCCESS;
    }
    ErrorReporter.printError("shard " + shardId + " has no leader");
    return ExitCode.UNAVAILABLE;
  }

  private static void printJson(ShardHealth shard) {
    JsonArray replicas = new JsonArray();
    for (ReplicaHealth replica : shard.replicas()) {
      JsonObject replicaFields = StatusJson.createNodeJson(replica.node());
      replicaFields.addProperty("role", formatRole(replica));
      replicas.add(replicaFields);
    }
    JsonObject fields = StatusJson.createShardJson(shard);
    fields.add("replicas", replicas);
    ClientOptions.printJson(fields);
  }

  private static void printText(ShardHealth shard) {
    System.out.println(StatusText.describeShard(shard));
    for (ReplicaHealth replica : shard.replicas()) {
      NodeInfo node = replica.node();
      System.out.println(
          FieldEscaper.escapeText(
              "node %d  %s  %s  %s"
                  .formatted(node.nodeId(), node.address(), node.zone(), formatRole(replica))));
    }
  }

  private static String formatRole(ReplicaHealth replica) {
    ReplicaDetails.Role role = replica.role();
    return role == null ? "unreachable" : EnumNames.formatName(role);
  }
}
