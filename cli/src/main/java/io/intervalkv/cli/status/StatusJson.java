package io.intervalkv.cli.status;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import io.intervalkv.cli.EnumNames;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.ClusterStatus.NodeReport;
import io.intervalkv.client.ClusterStatus.ShardHealth;
import io.intervalkv.client.status.KeyContention;
import io.intervalkv.client.status.NodeDetails;
import io.intervalkv.client.status.ReplicaDetails;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.NodeInfo;
import java.util.HexFormat;
import java.util.List;

/** The JSON form of {@code status}. */
final class StatusJson {
  private StatusJson() {}

  static JsonObject createJson(ClusterStatus status, List<KeyContention> mostContendedKeys) {
    JsonObject fields = new JsonObject();
    fields.addProperty("cluster_id", HexFormat.of().toHexDigits(status.map().getClusterId()));
    fields.addProperty("epoch", status.map().getEpoch());
    fields.addProperty("active_format_version", status.map().getFormat().activeVersion());
    ServiceState state = ServiceState.computeState(status);
    fields.addProperty("healthy", state == ServiceState.HEALTHY);
    fields.addProperty("serving", state.isServing());
    fields.addProperty("tolerated_failure_count", status.getToleratedFailureCount());
    fields.addProperty("tolerated_zone_failure_count", status.getToleratedZoneFailureCount());
    JsonArray problems = new JsonArray();
    JsonArray warnings = new JsonArray();
    ClusterDiagnosis.listFindings(status)
        .forEach(
            finding ->
                (finding.kind().isProblem ? problems : warnings).add(createFindingJson(finding)));
    fields.add("problems", problems);
    fields.add("warnings", warnings);
    fields.addProperty("shard_count", status.map().getDataShards().size());
    JsonArray nodes = new JsonArray();
    status.nodes().forEach(report -> nodes.add(createReportJson(report)));
    fields.add("nodes", nodes);
    JsonArray shards = new JsonArray();
    status.getShardHealth().forEach(shard -> shards.add(createShardJson(shard)));
    fields.add("shards", shards);
    JsonArray pins = new JsonArray();
    status.pins().forEach(pin -> pins.add(PinsCommand.createPinJson(pin)));
    fields.add("pins", pins);
    JsonArray contendedKeys = new JsonArray();
    mostContendedKeys.forEach(key -> contendedKeys.add(createContendedKeyJson(status, key)));
    fields.add("contended_keys", contendedKeys);
    return fields;
  }

  private static JsonObject createContendedKeyJson(ClusterStatus status, KeyContention contended) {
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

  static JsonObject createNodeJson(NodeInfo node) {
    JsonObject fields = new JsonObject();
    fields.addProperty("node_id", node.nodeId());
    fields.addProperty("address", node.address().toString());
    fields.addProperty("zone", node.zone());
    fields.addProperty("state", EnumNames.formatName(node.state()));
    fields.addProperty("down", node.isDown());
    fields.addProperty("build", node.release().build());
    return fields;
  }

  private static JsonObject createFindingJson(ClusterDiagnosis.Finding finding) {
    JsonObject fields = new JsonObject();
    fields.addProperty("kind", EnumNames.formatName(finding.kind()));
    fields.addProperty("node_id", finding.nodeId());
    fields.addProperty("message", finding.message());
    return fields;
  }

  private static JsonObject createReportJson(NodeReport report) {
    JsonObject fields = createNodeJson(report.node());
    NodeDetails status = report.status();
    fields.addProperty("reachable", status != null);
    if (status == null) {
      fields.addProperty("error", report.error());
      return fields;
    }
    fields.addProperty("replica_count", status.replicas().size());
    fields.addProperty("leader_count", status.countLeaders());
    fields.addProperty(
        "undecided_count",
        status.replicas().stream().mapToLong(ReplicaDetails::undecidedCount).sum());
    JsonObject counters = new JsonObject();
    status.counters().forEach(counters::addProperty);
    fields.add("counters", counters);
    return fields;
  }

  static JsonObject createShardJson(ShardHealth shard) {
    JsonObject fields = new JsonObject();
    fields.addProperty("shard_id", shard.shardId());
    fields.addProperty(
        "leader_node_id", shard.leaderNodeId().isEmpty() ? null : shard.leaderNodeId().getAsInt());
    fields.addProperty("serving", shard.isServing());
    fields.addProperty("healthy_replica_count", shard.healthyReplicaCount());
    fields.addProperty("replica_count", shard.replicaCount());
    fields.addProperty("size_bytes", shard.sizeBytes());
    return fields;
  }
}
