package io.intervalkv.cli.status;

import io.intervalkv.cli.EnumNames;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.ClusterStatus.NodeReport;
import io.intervalkv.client.ClusterStatus.ShardHealth;
import io.intervalkv.client.status.LoopDetails;
import io.intervalkv.client.status.NodeDetails;
import io.intervalkv.client.status.ReplicaDetails;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.CounterNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Explains a {@link ClusterStatus}. The messages contain unescaped text from the nodes. */
final class ClusterDiagnosis {
  private static final long MAX_CLOCK_OFFSET_MICROS = 1_000_000;
  private static final long MAX_PIN_AGE_MILLIS = 3_600_000;
  private static final long MAX_UNDECIDED_MILLIS = 5_000;

  /** The kinds in the order of their output. A cluster is healthy if it has no problem. */
  enum Kind {
    NODE_UNREACHABLE(true),
    DISK_UNCONFIRMED(true),
    FALSE_CONFIRMATION(true),
    REPLICAS_UNHEALTHY(true),
    SHARDS_LEADERLESS(true),
    SHARDS_STALLED(true),
    SHARDS_DEGRADED(true),
    RESTORE_LOCK(true),
    // These three cause many of the other findings, also those that name healthy nodes.
    LOOP_SLOW(false),
    STORAGE_SLOW(false),
    NODE_SILENT(false),
    NO_FAILURE_TOLERATED(false),
    FILES_DAMAGED(false),
    EMPTY_NODE_UNREACHABLE(false),
    RUNNING_NODE_DOWN(false),
    NODE_STOPPING(false),
    NODE_DRAINING(false),
    DISK_SPACE_LOW(false),
    PIN_OLD(false),
    CONNECTION_LIMIT(false),
    LINK_DOWN(false),
    CLOCK_OFFSET(false),
    TIME_UNSYNCHRONIZED(false),
    UNDECIDED_TRANSACTIONS(false),
    REPLICAS_MOVING(false);

    final boolean isProblem;

    Kind(boolean isProblem) {
      this.isProblem = isProblem;
    }
  }

  /**
   * @param nodeId null for a finding about shards
   */
  record Finding(Kind kind, @Nullable Integer nodeId, String message) {}

  private static final Set<Kind> STALL_KINDS =
      Set.of(Kind.LOOP_SLOW, Kind.STORAGE_SLOW, Kind.NODE_SILENT);

  private final ClusterStatus status;
  private final List<ShardHealth> shards;
  private final Set<Integer> reachableNodeIds = new HashSet<>();
  private final List<Finding> findings = new ArrayList<>();

  /** For each running node that some running nodes get no answer from, those nodes. */
  private final Map<Integer, Set<Integer>> observerIdsByNodeId = new HashMap<>();

  private ClusterDiagnosis(ClusterStatus status) {
    this.status = status;
    this.shards = status.getShardHealth();
    status.nodes().stream()
        .filter(report -> report.status() != null)
        .forEach(report -> reachableNodeIds.add(report.node().nodeId()));
    for (NodeReport report : status.nodes()) {
      Stream.ofNullable(report.status())
          .flatMap(details -> details.loops().stream())
          .flatMap(loop -> loop.unresponsiveNodeIds().stream())
          .forEach(
              peerId ->
                  observerIdsByNodeId
                      .computeIfAbsent(peerId, _ -> new TreeSet<>())
                      .add(report.node().nodeId()));
    }
  }

  /** Returns the findings in the order of their kinds, and then those of stalling nodes first. */
  static List<Finding> listFindings(ClusterStatus status) {
    ClusterDiagnosis diagnosis = new ClusterDiagnosis(status);
    status.nodes().forEach(diagnosis::checkNode);
    diagnosis.checkShards();
    diagnosis.checkRestoreLock();
    diagnosis.checkPins();
    diagnosis.checkFailureTolerance();
    List<@Nullable Integer> stallingNodeIds =
        diagnosis.findings.stream()
            .filter(finding -> STALL_KINDS.contains(finding.kind()))
            .<@Nullable Integer>map(Finding::nodeId)
            .toList();
    return diagnosis.findings.stream()
        .sorted(
            Comparator.comparing(Finding::kind)
                .thenComparing(finding -> !stallingNodeIds.contains(finding.nodeId())))
        .toList();
  }

  private void checkNode(NodeReport report) {
    NodeInfo node = report.node();
    // The key is empty for a replica that the node did not report.
    Map<Optional<ReplicaDetails.Role>, List<Integer>> shardIdsByRole = new LinkedHashMap<>();
    for (ShardHealth shard : shards) {
      shard.replicas().stream()
          .filter(replica -> replica.node().nodeId() == node.nodeId() && !replica.isHealthy())
          .forEach(
              replica ->
                  shardIdsByRole
                      .computeIfAbsent(Optional.ofNullable(replica.role()), _ -> new ArrayList<>())
                      .add(shard.shardId()));
    }
    if (node.state() != NodeState.ACTIVE) {
      addFinding(
          Kind.NODE_DRAINING,
          node,
          "is %s, and has %d replicas left"
              .formatted(
                  EnumNames.formatName(node.state()),
                  status.map().listHostedShards(node.nodeId()).size()));
    }
    NodeDetails nodeStatus = report.status();
    if (nodeStatus != null) {
      if (node.isDown()) {
        addFinding(
            Kind.RUNNING_NODE_DOWN,
            node,
            "is running, but is marked as down, and gets no replica. Repair its links to the other nodes");
      }
      shardIdsByRole.forEach(
          (role, shardIds) ->
              addFinding(
                  Kind.REPLICAS_UNHEALTHY,
                  node,
                  role.map(ClusterDiagnosis::describeRole).orElse("has not started its replicas of")
                      + " shards "
                      + IdList.abbreviateIds(shardIds)));
      if (nodeStatus.counters().getOrDefault(CounterNames.DAMAGED_STORES, 0L) > 0) {
        addFinding(
            Kind.FILES_DAMAGED,
            node,
            "has damaged files, which its log names. Their repair may need free disk space for the key range of a damaged table, or for the whole database after other damage");
      }
      checkLoops(node, nodeStatus.loops());
      checkConfirmation(node, nodeStatus.counters());
      checkResources(node, nodeStatus.counters());
    } else if (shardIdsByRole.isEmpty()) {
      addFinding(
          Kind.EMPTY_NODE_UNREACHABLE,
          node,
          "has no replica, and is unreachable: " + report.error());
    } else {
      addFinding(
          Kind.NODE_UNREACHABLE,
          node,
          (node.isDown() ? "is down beyond the rebuild delay: " : "is unreachable: ")
              + report.error());
    }
  }

  private static String describeRole(ReplicaDetails.Role role) {
    return switch (role) {
      case CANDIDATE -> "knows no leader of";
      case RECOVERING -> "does not vote yet in";
      case REPAIRING -> "is receiving the missing rows of";
      case DAMAGED -> "is repairing its damaged state of";
      case LAGGING -> "lags behind the leaders of";
      case LEADER -> "has a stalled log, or a broken link to another replica, as the leader of";
      case FOLLOWER -> "has a broken link to another replica of";
    };
  }

  private void checkConfirmation(NodeInfo node, Map<String, Long> counters) {
    long suspectCount = counters.getOrDefault(CounterNames.SUSPECT_REPLICAS, 0L);
    String witnessCondition =
        counters.getOrDefault(CounterNames.PROMISED_REPLICAS, 0L) > 0
            ? " and the member to which its log says it has promised its vote has stopped or restarted,"
            : "";
    if (counters.getOrDefault(CounterNames.UNCONFIRMED_REPLICAS, 0L) > 0) {
      addFinding(
          Kind.DISK_UNCONFIRMED,
          node,
          "has restarted, and its shards wait for an unreachable member. Start that member or repair its links"
              + (suspectCount == 0
                  ? "; or, if this node's disk was not rolled back, cloned or replaced,%s run 'intervalkv node confirm-disk %d'"
                      .formatted(witnessCondition, node.nodeId())
                  : ". %d replicas of this node may have lost commits, and its log says why. Only if that member will never return,%s run 'intervalkv node confirm-disk %d --accept-data-loss'"
                      .formatted(suspectCount, witnessCondition, node.nodeId())));
    }
    if (counters.getOrDefault(CounterNames.FALSE_CONFIRMATIONS, 0L) > 0) {
      addFinding(
          Kind.FALSE_CONFIRMATION,
          node,
          "had its disk confirmed, but a returning member has seen writes that the disk lacked. Acknowledged commits from before the confirmation may be lost. Check the application's data, and then restart this node to clear this problem");
    }
  }

  private void checkLoops(NodeInfo node, List<LoopDetails> loops) {
    if (loops.stream().anyMatch(LoopDetails::isStopping)) {
      addFinding(Kind.NODE_STOPPING, node, "is handing over its leaderships");
    }
    List<Integer> peerIds =
        loops.stream()
            .flatMap(loop -> loop.unresponsiveNodeIds().stream())
            .filter(
                peerId -> reachableNodeIds.contains(peerId) && listObserverIds(peerId).size() == 1)
            .toList();
    List<Integer> observerIds = listObserverIds(node.nodeId());
    if (observerIds.size() > 1) {
      addFinding(
          Kind.NODE_SILENT,
          node,
          "stalls or has broken links: it does not answer the nodes "
              + IdList.abbreviateIds(observerIds));
    }
    if (!peerIds.isEmpty()) {
      addFinding(
          Kind.LINK_DOWN,
          node,
          "gets no answer from the running nodes " + IdList.abbreviateIds(peerIds));
    }
    checkLimit(
        Kind.STORAGE_SLOW,
        node,
        loops.stream().mapToLong(LoopDetails::storageDelayMicros),
        LoopDetails.SLOW_DELAY_MICROS,
        "waits %d ms for its disk on average");
    checkLimit(
        Kind.LOOP_SLOW,
        node,
        loops.stream().mapToLong(LoopDetails::threadDelayMicros),
        LoopDetails.SLOW_DELAY_MICROS,
        "has an event loop that runs %d ms late on average");
    checkLimit(
        Kind.CLOCK_OFFSET,
        node,
        loops.stream().mapToLong(loop -> Math.abs(loop.clockOffsetMicros())),
        MAX_CLOCK_OFFSET_MICROS,
        "has a clock that differs from that of the cluster by %d ms");
    if (loops.stream().anyMatch(loop -> loop.timeUncertaintyMicros() == 0)) {
      addFinding(
          Kind.TIME_UNSYNCHRONIZED,
          node,
          "is not synchronized with the cluster time: real-time order is in doubt");
    }
  }

  private List<Integer> listObserverIds(int nodeId) {
    return List.copyOf(observerIdsByNodeId.getOrDefault(nodeId, Set.of()));
  }

  private void checkResources(NodeInfo node, Map<String, Long> counters) {
    long freeBytes = counters.getOrDefault(CounterNames.DISK_FREE_BYTES, 0L);
    long sizeBytes = counters.getOrDefault(CounterNames.DISK_SIZE_BYTES, 0L);
    long reserveBytes = counters.getOrDefault(CounterNames.DISK_RESERVE_BYTES, 0L);
    if (freeBytes < Math.max(2 * reserveBytes, sizeBytes / 20)) {
      addFinding(
          Kind.DISK_SPACE_LOW,
          node,
          "is low on disk space: %d of %d MiB are free, and its reserve is %d MiB"
              .formatted(freeBytes >> 20, sizeBytes >> 20, reserveBytes >> 20));
    }
    long connectionCount = counters.getOrDefault(CounterNames.CLIENT_CONNECTIONS, 0L);
    long maxCount = counters.getOrDefault(CounterNames.MAX_CLIENT_CONNECTIONS, 0L);
    if (connectionCount > maxCount * 9 / 10) {
      addFinding(
          Kind.CONNECTION_LIMIT,
          node,
          "has %d of at most %d client connections".formatted(connectionCount, maxCount));
    }
  }

  private void checkRestoreLock() {
    if (IncompleteOperation.findRestoreLock(status).isPresent()) {
      findings.add(new Finding(Kind.RESTORE_LOCK, null, "a restore has locked the cluster"));
    }
  }

  private void checkPins() {
    status.pins().stream()
        .findFirst()
        .filter(oldest -> oldest.ageMillis() > MAX_PIN_AGE_MILLIS)
        .map(
            oldest ->
                "the pin %016x keeps all rows superseded in the last %d minutes on disk"
                    .formatted(oldest.pinId(), oldest.ageMillis() / 60_000))
        .ifPresent(message -> findings.add(new Finding(Kind.PIN_OLD, null, message)));
  }

  private void checkLimit(
      Kind kind, NodeInfo node, LongStream micros, long limitMicros, String format) {
    long maxMicros = micros.max().orElse(0);
    if (maxMicros > limitMicros) {
      addFinding(kind, node, format.formatted(maxMicros / 1000));
    }
  }

  private void checkFailureTolerance() {
    if (status.nodes().size() < 3 || !status.isServing() || status.getToleratedFailureCount() > 0) {
      return;
    }
    int replicaCount = status.map().getMetadataShard().replicas().size();
    findings.add(
        new Finding(
            Kind.NO_FAILURE_TOLERATED,
            null,
            "the cluster has %d nodes, but tolerates no failure%s"
                .formatted(
                    status.nodes().size(),
                    replicaCount < 3
                        ? ": it was formed with replicas=%d. Restore a backup into a cluster with 3 initial nodes"
                            .formatted(replicaCount)
                        : " until more replicas are healthy")));
  }

  private void checkShards() {
    addFinding(Kind.SHARDS_LEADERLESS, "no leader", status.getLeaderlessShardIds());
    addFinding(
        Kind.SHARDS_STALLED,
        "a leader, but no commits",
        shards.stream()
            .filter(shard -> shard.leaderNodeId().isPresent() && !shard.isServing())
            .map(ShardHealth::shardId)
            .toList());
    Map<String, List<Integer>> shardIdsByState = new TreeMap<>();
    for (ShardHealth shard : shards) {
      if (shard.leaderNodeId().isPresent() && shard.healthyReplicaCount() < shard.replicaCount()) {
        shardIdsByState
            .computeIfAbsent(
                shard.healthyReplicaCount() + " of " + shard.replicaCount() + " replicas healthy",
                _ -> new ArrayList<>())
            .add(shard.shardId());
      }
    }
    shardIdsByState.forEach((state, shardIds) -> addFinding(Kind.SHARDS_DEGRADED, state, shardIds));
    addFinding(
        Kind.UNDECIDED_TRANSACTIONS,
        "transactions undecided for over 5 s (see 'intervalkv undecided')",
        status.nodes().stream()
            .flatMap(report -> Stream.ofNullable(report.status()))
            .flatMap(node -> node.replicas().stream())
            .filter(
                replica ->
                    replica.undecidedCount() > 0
                        && replica.maxUndecidedMillis() > MAX_UNDECIDED_MILLIS)
            .map(ReplicaDetails::shardId)
            .toList());
    addFinding(
        Kind.REPLICAS_MOVING,
        "a replica is moving",
        status.map().listAllShards().stream()
            .filter(shard -> shard.move() != null)
            .map(ShardInfo::shardId)
            .toList());
  }

  private void addFinding(Kind kind, NodeInfo node, String predicate) {
    findings.add(
        new Finding(
            kind,
            node.nodeId(),
            "node %d (%s, zone %s) %s"
                .formatted(node.nodeId(), node.address(), node.zone(), predicate)));
  }

  private void addFinding(Kind kind, String state, List<Integer> shardIds) {
    if (!shardIds.isEmpty()) {
      findings.add(
          new Finding(
              kind,
              null,
              "%s in %d of %d shards: %s"
                  .formatted(
                      state, shardIds.size(), shards.size(), IdList.abbreviateIds(shardIds))));
    }
  }
}
