package io.intervalkv.cli.monitoring;

import io.intervalkv.cli.EnumNames;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.PrintableText;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.message.ContendedKey;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.protocol.message.LoopStatus;
import io.intervalkv.protocol.message.NodeStatus;
import io.intervalkv.protocol.message.PinStatus;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.server.metrics.LoadCounters;
import io.intervalkv.server.metrics.NodeSnapshot;
import io.intervalkv.server.metrics.SampledLatencies;
import io.intervalkv.server.metrics.TransactionMetrics;
import io.intervalkv.server.node.Build;
import io.intervalkv.transport.diagnostics.Stage;
import io.intervalkv.transport.tls.TlsDirectory;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.File;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Converts a node's state to Prometheus metrics at scrape time. docs/monitoring.md lists them. */
final class NodeCollector {
  /** Counters that have a metric of their own, or are not events. */
  private static final Set<String> EXCLUDED_COUNTERS =
      Set.of(
          CounterNames.CPU_MICROS,
          CounterNames.ALLOCATED_BYTES,
          CounterNames.MAX_COLLECTOR_PAUSE_MILLIS,
          CounterNames.DAMAGED_STORES,
          CounterNames.SCRUBBED_BYTES,
          CounterNames.SCRUB_COMPLETION_MICROS,
          CounterNames.UNCONFIRMED_REPLICAS,
          CounterNames.SUSPECT_REPLICAS,
          CounterNames.PROMISED_REPLICAS,
          CounterNames.CLIENT_CONNECTIONS,
          CounterNames.MAX_CLIENT_CONNECTIONS,
          CounterNames.DISK_FREE_BYTES,
          CounterNames.DISK_SIZE_BYTES,
          CounterNames.DISK_RESERVE_BYTES,
          CounterNames.DISK_SPARE_BYTES,
          CounterNames.REFUSING_LOOPS,
          CounterNames.COLD_REPLICAS,
          CounterNames.LAGGING_LEADERS,
          CounterNames.SCHEDULING_DELAY_MICROS,
          CounterNames.UNCHECKED_REPLICAS);

  /** Prometheus sees no increase in the first sample of a series, so these start at 0. */
  private static final List<String> INITIAL_COUNTERS =
      List.of(
          CounterNames.PINS_ENDED_FOR_DISK_SPACE,
          CounterNames.LEADERSHIP_TRANSFERS,
          "keys_overloaded",
          "requests_backlogged",
          "requests_denied",
          "requests_not_admitted",
          "requests_overloaded",
          "slow_leader_transfers");

  private final NodeProbe probe;
  private final Path dataDirectory;
  private final @Nullable TlsDirectory tls;
  private final ContendedKeyLabels keyLabels = new ContendedKeyLabels();

  NodeCollector(NodeProbe probe, Path dataDirectory, @Nullable TlsDirectory tls) {
    this.probe = probe;
    this.dataDirectory = dataDirectory;
    this.tls = tls;
  }

  /** Puts user data into labels only if {@code canNameKeys}. */
  MetricSnapshots collectMetrics(boolean canNameKeys) {
    MetricList metrics = new MetricList();
    NodeProbe.Result result = probe.probeNode();
    NodeSnapshot snapshot = result.snapshot();
    metrics.addGauge("node_healthy", "1 if /health succeeds.", snapshot != null ? 1 : 0);
    metrics.addGauge(
        "node_ready", "1 if /ready succeeds.", result.findReadinessError() == null ? 1 : 0);
    metrics.addGauges(
        "build_max_format_version",
        "Highest format version that the build in the label supports.",
        Map.of(Labels.of("build", Build.RELEASE.build()), Build.RELEASE.formats().maxVersion()));
    File directory = dataDirectory.toFile();
    metrics.addGauge(
        "disk_free_bytes",
        "Usable space of the data directory's file system.",
        (double) directory.getUsableSpace());
    metrics.addGauge(
        "disk_size_bytes",
        "Size of the data directory's file system.",
        (double) directory.getTotalSpace());
    metrics.addCertificateExpiry(tls);
    ClusterMap map = snapshot == null ? null : snapshot.map();
    if (snapshot != null && map != null) {
      addMap(metrics, map, snapshot.status().nodeId());
      addReplicas(metrics, map, snapshot);
      addContention(metrics, map, snapshot.status(), canNameKeys);
      addLoops(metrics, map, snapshot.status().loops());
      addTransactions(metrics, snapshot.metrics());
      addLatencyBudget(metrics, snapshot.metrics());
      LoadCounters load = snapshot.metrics().load;
      addLoad(metrics, "shard", load.getLoadsByShardId());
      addLoad(metrics, "namespace", load.getLoadsByNamespace());
      addLoad(metrics, "principal", load.getLoadsByPrincipal());
      addResources(metrics, snapshot.status());
      addDamage(metrics, snapshot.status());
      addRestoreLocks(metrics, snapshot.status());
      addEvents(metrics, snapshot.status());
    }
    return metrics.createSnapshots();
  }

  private static void addMap(MetricList metrics, ClusterMap map, int nodeId) {
    if (map.hasNode(nodeId)) {
      NodeInfo node = map.getNode(nodeId);
      metrics.addGauges(
          "node_identity",
          "Always 1; the labels describe the node.",
          Map.of(
              Labels.of(
                  "cluster_id",
                  HexFormat.of().toHexDigits(map.getClusterId()),
                  "node_id",
                  String.valueOf(nodeId),
                  "zone",
                  node.zone(),
                  "state",
                  EnumNames.formatName(node.state())),
              1));
    }
    metrics.addGauge(
        "active_format_version",
        "Format that the cluster writes.",
        map.getFormat().activeVersion());
    metrics.addGauge("map_epoch", "Epoch of the node's cluster map.", (double) map.getEpoch());
    metrics.addGauge(
        "shards", "Shards of the cluster, with the metadata shard.", map.listAllShards().size());
    metrics.addGauge(
        "replica_moves",
        "Replica moves in progress in the cluster.",
        (double) map.listAllShards().stream().filter(shard -> shard.move() != null).count());
  }

  private static void addReplicas(MetricList metrics, ClusterMap map, NodeSnapshot snapshot) {
    Map<Labels, Integer> healthFlags = new HashMap<>();
    Map<Labels, Integer> replicaCounts = new HashMap<>();
    snapshot
        .getMemberRoles()
        .forEach(
            (shardId, role) -> {
              healthFlags.put(createShardLabels(shardId), role.isHealthy() ? 1 : 0);
              replicaCounts.put(
                  createShardLabels(shardId), map.getShard(shardId).replicas().size());
            });
    Map<Labels, Integer> leaderFlags = new HashMap<>();
    Map<Labels, Integer> commitFlags = new HashMap<>();
    Map<Labels, Long> replicaBytes = new HashMap<>();
    long undecidedCount = 0;
    long maxUndecidedMillis = 0;
    for (ReplicaStatus replica : snapshot.status().replicas()) {
      boolean isLeader = replica.role() == ReplicaStatus.Role.LEADER;
      leaderFlags.put(createShardLabels(replica.shardId()), isLeader ? 1 : 0);
      commitFlags.put(createShardLabels(replica.shardId()), replica.isCommitting() ? 1 : 0);
      replicaBytes.put(createShardLabels(replica.shardId()), replica.sizeBytes());
      undecidedCount += isLeader ? replica.undecidedCount() : 0;
      maxUndecidedMillis = Math.max(maxUndecidedMillis, replica.maxUndecidedMillis());
    }
    metrics.addGauges(
        "replica_healthy", "1 if the replica votes, knows a leader and does not lag.", healthFlags);
    metrics.addGauges("replica_leader", "1 if the replica serves as the leader.", leaderFlags);
    metrics.addGauges(
        "replica_committing", "1 if the replica leads, and its shard commits.", commitFlags);
    metrics.addGauges("replica_bytes", "Estimated size of the replica on disk.", replicaBytes);
    metrics.addGauges("shard_replicas", "Replicas of the shard in the cluster map.", replicaCounts);
    metrics.addGauge(
        "undecided_votes", "Undecided votes of the node's leaders.", (double) undecidedCount);
    metrics.addGauge(
        "max_undecided_seconds",
        "Longest time for which a vote of the last 5 to 10 s was undecided.",
        maxUndecidedMillis / 1e3);
  }

  private void addContention(
      MetricList metrics, ClusterMap map, NodeStatus status, boolean canNameKeys) {
    List<ContendedKey> candidates =
        status.replicas().stream().flatMap(replica -> replica.contendedKeys().stream()).toList();
    Map<Labels, Long> counts = new HashMap<>();
    List<ContendedKey> namedKeys =
        canNameKeys ? keyLabels.selectKeys(candidates, System.nanoTime()) : List.of();
    for (ContendedKey contended : namedKeys) {
      counts.put(
          createShardLabels(map.findShard(contended.key().getHashPosition()).shardId())
              .add("key", PrintableText.abbreviateKey(contended.key())),
          contended.conflictCount());
    }
    metrics.addGauges(
        "contended_key_conflicts",
        "Waits, rejections and refusals of the key in the last 5 to 10 s.",
        counts);
    metrics.addGauge(
        "max_key_conflicts",
        "The same for the node's most contended key, named or not.",
        (double) candidates.stream().mapToLong(ContendedKey::conflictCount).max().orElse(0));
  }

  private static void addLoops(MetricList metrics, ClusterMap map, List<LoopStatus> loops) {
    metrics.addCounters(
        "loop_busy_seconds",
        "Time for which the event loop has not waited for work.",
        convertToSeconds(loops, LoopStatus::busyMicros));
    metrics.addGauges(
        "storage_delay_seconds",
        "Recent mean wait of the event loop for its disk.",
        convertToSeconds(loops, LoopStatus::storageDelayMicros));
    metrics.addGauges(
        "thread_delay_seconds",
        "Recent mean lateness of the event loop.",
        convertToSeconds(loops, LoopStatus::threadDelayMicros));
    metrics.addGauges(
        "clock_offset_seconds",
        "The node's wall clock minus the median one of the metadata replicas.",
        convertToSeconds(loops, LoopStatus::clockOffsetMicros));
    metrics.addGauges(
        "time_uncertainty_seconds",
        "Distance between the node's bounds of the cluster time; 0 if it is not synchronized.",
        convertToSeconds(loops, LoopStatus::timeUncertaintyMicros));
    metrics.addGauge(
        "unresponsive_peers",
        "Nodes that share a shard with this one, and do not answer it.",
        (double)
            loops.stream()
                .flatMap(loop -> loop.unresponsiveNodeIds().stream())
                .filter(map::hasNode)
                .distinct()
                .count());
  }

  private static Map<Labels, Double> convertToSeconds(
      List<LoopStatus> loops, ToLongFunction<LoopStatus> microsGetter) {
    Map<Labels, Double> seconds = new HashMap<>();
    for (int index = 0; index < loops.size(); index++) {
      seconds.put(
          Labels.of("loop", String.valueOf(index)),
          microsGetter.applyAsLong(loops.get(index)) / 1e6);
    }
    return seconds;
  }

  private static void addTransactions(MetricList metrics, TransactionMetrics source) {
    metrics.addCounters(
        "transactions",
        "Commit attempts, counted by their home shards.",
        Map.of(
            Labels.of("outcome", "committed"),
            source.getCommitCount(),
            Labels.of("outcome", "aborted"),
            source.getAbortCount()));
    Map<Labels, Long> rejectionCounts = new HashMap<>();
    for (AbortReason reason : AbortReason.values()) {
      rejectionCounts.put(
          Labels.of("reason", EnumNames.formatName(reason)), source.getRejectionCount(reason));
    }
    metrics.addCounters(
        "rejections", "Attempts that a shard ended without a vote.", rejectionCounts);
    metrics.addHistogram(
        "read_duration_seconds",
        "Time from the arrival of a read or a scan to its reply.",
        source.reads);
    metrics.addHistogram(
        "prepare_duration_seconds",
        "Time from the arrival of a prepare request to its reply.",
        source.prepares);
    metrics.addHistogram(
        "undecided_duration_seconds", "Time from a vote to its decision.", source.decisions);
  }

  private static void addLoad(
      MetricList metrics, String labelName, Map<?, LoadCounters.Load> loads) {
    Map<Labels, Long> counts = new HashMap<>();
    loads.forEach(
        (name, load) -> {
          Labels labels = Labels.of(labelName, name.toString());
          counts.put(labels.add("kind", "read"), load.readCount);
          counts.put(labels.add("kind", "write"), load.writeCount);
          counts.put(labels.add("kind", "conflict"), load.conflictCount);
        });
    metrics.addCounters(
        labelName + "_load",
        "Keys that requests read or write, and requests that a conflict ended.",
        counts);
  }

  private static void addLatencyBudget(MetricList metrics, TransactionMetrics source) {
    Map<Labels, SampledLatencies.Group> groups =
        Map.of(
            Labels.of("span", "commit", "latency", "fast"), source.sampledCommits.fast,
            Labels.of("span", "commit", "latency", "slow"), source.sampledCommits.slow,
            Labels.of("span", "transaction", "latency", "fast"), source.sampledTransactions.fast,
            Labels.of("span", "transaction", "latency", "slow"), source.sampledTransactions.slow);
    Map<Labels, Long> sampleCounts = new HashMap<>();
    Map<Labels, Double> stageSeconds = new HashMap<>();
    groups.forEach(
        (labels, group) -> {
          sampleCounts.put(labels, group.getSampleCount());
          for (Stage stage : Stage.values()) {
            stageSeconds.put(
                labels.add("stage", EnumNames.formatName(stage)),
                group.getDurations().getNanos(stage) / 1e9);
          }
        });
    metrics.addCounters(
        "latency_samples",
        "Sampled transactions whose last vote came from the node.",
        sampleCounts);
    metrics.addCounters(
        "latency_stage_seconds", "Time that those samples spent in each stage.", stageSeconds);
  }

  private static void addResources(MetricList metrics, NodeStatus status) {
    List<PinStatus> pins = PinStatus.mergePins(status.pins().stream());
    metrics.addGauge("pins", "Snapshot pins on the shards that the node leads.", pins.size());
    metrics.addGauge(
        "max_pin_age_seconds",
        "Age of the oldest of these pins.",
        pins.isEmpty() ? 0 : pins.getFirst().ageMillis() / 1e3);
    Map.of(
            CounterNames.DISK_RESERVE_BYTES,
            "Free space below which the node reports a shortage to its shards.",
            CounterNames.DISK_SPARE_BYTES,
            "Disk space that new replicas may take.",
            CounterNames.REFUSING_LOOPS,
            "Event loops that cannot store new replicas.",
            CounterNames.CLIENT_CONNECTIONS,
            "Open connections of clients.",
            CounterNames.MAX_CLIENT_CONNECTIONS,
            "Limit of the connections of clients.")
        .forEach(
            (name, help) ->
                metrics.addGauge(name, help, (double) status.counters().getOrDefault(name, 0L)));
  }

  private static void addRestoreLocks(MetricList metrics, NodeStatus status) {
    metrics.addGauge(
        "restore_locked_replicas",
        "Replicas that refuse applications until a restore is complete.",
        (double)
            status.replicas().stream().filter(replica -> replica.restoreLock() != null).count());
  }

  private static void addDamage(MetricList metrics, NodeStatus status) {
    Map<String, Long> counters = status.counters();
    metrics.addGauge(
        "damaged_replicas",
        "Replicas that serve nothing because of a checksum error.",
        (double)
            status.replicas().stream()
                .filter(replica -> replica.role() == ReplicaStatus.Role.DAMAGED)
                .count());
    metrics.addGauge(
        "damaged_stores",
        "Logs and state databases whose known damage is not repaired yet.",
        (double) counters.getOrDefault(CounterNames.DAMAGED_STORES, 0L));
    metrics.addGauge(
        "unconfirmed_replicas",
        "Replicas whose shards wait for a missing member, or for 'node confirm-disk'.",
        (double) counters.getOrDefault(CounterNames.UNCONFIRMED_REPLICAS, 0L));
    metrics.addCounters(
        "scrubbed_bytes",
        "File content that the scrub has verified.",
        Map.of(Labels.EMPTY, counters.getOrDefault(CounterNames.SCRUBBED_BYTES, 0L)));
    metrics.addGauge(
        "scrub_completion_timestamp_seconds",
        "When the scrub had last covered all files, or 0.",
        counters.getOrDefault(CounterNames.SCRUB_COMPLETION_MICROS, 0L) / 1e6);
  }

  private static void addEvents(MetricList metrics, NodeStatus status) {
    Map<Labels, Long> counts = new HashMap<>();
    INITIAL_COUNTERS.forEach(name -> counts.put(Labels.of("event", name), 0L));
    status
        .counters()
        .forEach(
            (name, count) -> {
              if (!EXCLUDED_COUNTERS.contains(name)) {
                counts.put(Labels.of("event", name), count);
              }
            });
    metrics.addCounters("events", "The counters that 'status --json' reports.", counts);
  }

  private static Labels createShardLabels(int shardId) {
    return Labels.of("shard", String.valueOf(shardId));
  }
}
