package io.intervalkv.cli.status;

import io.intervalkv.cli.EnumNames;
import io.intervalkv.cli.status.ClusterDiagnosis.Finding;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.ClusterStatus.NodeReport;
import io.intervalkv.client.ClusterStatus.ShardHealth;
import io.intervalkv.client.status.NodeDetails;
import io.intervalkv.client.status.PinDetails;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.message.CounterNames;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The text form of {@code status}. Unless it is verbose, it fits a screen for any cluster. */
final class StatusText {
  private static final int MAX_LISTED_NODE_COUNT = 12;
  private static final int MAX_FINDINGS_PER_KIND = 3;

  private static final long MIN_SHOWN_SHARD_BYTES = 1 << 20;

  private StatusText() {}

  /** Returns lines that the caller must escape. */
  static List<String> formatStatus(ClusterStatus status, boolean isVerbose) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "cluster %016x: %s, %d nodes, %d data shards"
            .formatted(
                status.map().getClusterId(),
                ServiceState.computeState(status).description,
                status.nodes().size(),
                status.map().getDataShards().size()));
    lines.add(
        "tolerated failure count %d, tolerated zone failure count %d"
            .formatted(status.getToleratedFailureCount(), status.getToleratedZoneFailureCount()));
    ClusterDiagnosis.listFindings(status).stream()
        .collect(Collectors.groupingBy(Finding::kind, TreeMap::new, Collectors.toList()))
        .forEach(
            (kind, findings) ->
                addFindings(
                    lines, kind.isProblem ? "problem: " : "warning: ", findings, isVerbose));
    lines.add(describeBuilds(status.map()));
    List<Long> shardSizes = status.getShardHealth().stream().map(ShardHealth::sizeBytes).toList();
    long maxShardBytes = Collections.max(shardSizes);
    if (maxShardBytes >= MIN_SHOWN_SHARD_BYTES) {
      lines.add(
          "data %,d MiB before replication, the largest shard %,d MiB"
              .formatted(
                  shardSizes.stream().mapToLong(Long::longValue).sum() >> 20, maxShardBytes >> 20));
    }
    List<PinDetails> pins = status.pins();
    if (!pins.isEmpty()) {
      lines.add(
          "pin count %d, the oldest for %d s (see 'intervalkv pins list')"
              .formatted(pins.size(), pins.getFirst().ageMillis() / 1000));
    }
    if (isVerbose || status.nodes().size() <= MAX_LISTED_NODE_COUNT) {
      status
          .nodes()
          .forEach(
              report -> lines.add(describeNode(report) + (isVerbose ? describeScrub(report) : "")));
    } else {
      addZones(lines, status);
    }
    if (isVerbose) {
      status.getShardHealth().stream()
          .filter(shard -> !shard.isHealthy())
          .forEach(shard -> lines.add(describeShard(shard)));
    }
    return lines;
  }

  private static String describeBuilds(ClusterMap map) {
    Map<String, Long> nodeCountsByBuild =
        map.getNodes().stream()
            .collect(
                Collectors.groupingBy(
                    node -> node.release().build(), TreeMap::new, Collectors.counting()));
    return nodeCountsByBuild.entrySet().stream()
        .map(entry -> "build %s on %d nodes".formatted(entry.getKey(), entry.getValue()))
        .collect(
            Collectors.joining(", ", "", ", format version " + map.getFormat().activeVersion()));
  }

  private static void addFindings(
      List<String> lines, String prefix, List<Finding> findings, boolean isVerbose) {
    int shownCount =
        isVerbose || findings.getFirst().nodeId() == null
            ? findings.size()
            : Math.min(findings.size(), MAX_FINDINGS_PER_KIND);
    findings.subList(0, shownCount).forEach(finding -> lines.add(prefix + finding.message()));
    List<Integer> otherNodeIds =
        findings.stream()
            .skip(shownCount)
            .map(finding -> Objects.requireNonNull(finding.nodeId()))
            .toList();
    if (!otherNodeIds.isEmpty()) {
      lines.add(
          prefix + "likewise nodes " + IdList.abbreviateIds(otherNodeIds) + " (see --verbose)");
    }
  }

  private static void addZones(List<String> lines, ClusterStatus status) {
    Map<String, List<NodeReport>> reportsByZone =
        status.nodes().stream()
            .collect(
                Collectors.groupingBy(
                    report -> report.node().zone(), TreeMap::new, Collectors.toList()));
    if (reportsByZone.size() <= MAX_LISTED_NODE_COUNT) {
      reportsByZone.forEach(
          (zone, reports) -> {
            List<NodeDetails> statuses =
                reports.stream().flatMap(report -> Stream.ofNullable(report.status())).toList();
            lines.add(
                "zone %s  %d of %d nodes reachable, %s"
                    .formatted(zone, statuses.size(), reports.size(), describeReplicas(statuses)));
          });
    }
  }

  private static String describeNode(NodeReport report) {
    NodeInfo node = report.node();
    NodeDetails status = report.status();
    return "node %d  %s  %s  %s%s"
        .formatted(
            node.nodeId(),
            node.address(),
            node.zone(),
            status == null ? "unreachable" : describeReplicas(List.of(status)),
            node.state() == NodeState.ACTIVE ? "" : ", " + EnumNames.formatName(node.state()));
  }

  private static String describeScrub(NodeReport report) {
    NodeDetails status = report.status();
    long micros =
        status == null
            ? 0
            : status.counters().getOrDefault(CounterNames.SCRUB_COMPLETION_MICROS, 0L);
    return micros == 0
        ? ""
        : ", scrubbed " + Instant.ofEpochSecond(TimeUnit.MICROSECONDS.toSeconds(micros));
  }

  private static String describeReplicas(List<NodeDetails> statuses) {
    return "%d replicas, %d leaders"
        .formatted(
            statuses.stream().mapToInt(status -> status.replicas().size()).sum(),
            statuses.stream().mapToLong(NodeDetails::countLeaders).sum());
  }

  static String describeShard(ShardHealth shard) {
    return "shard %d  %s  %d of %d replicas healthy"
        .formatted(
            shard.shardId(),
            shard.leaderNodeId().isEmpty()
                ? "no leader"
                : "leader on node "
                    + shard.leaderNodeId().getAsInt()
                    + (shard.isServing() ? "" : ", no commits"),
            shard.healthyReplicaCount(),
            shard.replicaCount());
  }
}
