package io.intervalkv.verification;

import io.intervalkv.bench.cluster.InstrumentedCluster;
import io.intervalkv.localcluster.LocalClusterException;
import io.intervalkv.localcluster.NodeProcess;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.verification.history.Event;
import io.intervalkv.verification.history.ViolationKind;
import io.intervalkv.verification.load.Load;
import io.intervalkv.verification.load.Recorder;
import io.intervalkv.verification.load.Threads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;

/** Injects one fault after another into a local cluster, and repairs each before the next. */
final class FaultInjector {
  /** A signal is delivered asynchronously, so a paused node may run for a moment longer. */
  private static final Duration SIGNAL_DELAY = Duration.ofMillis(20);

  private static final int FAULTS_PER_REPLACEMENT = 5;
  private static final Duration MAX_EXTENSION = Duration.ofMinutes(1);
  private static final Duration SLOW_SYNC_DELAY = Duration.ofMillis(300);
  private static final Duration ASYMMETRIC_DELAY = Duration.ofMillis(8);
  private static final Duration MAX_PAUSE_WITHOUT_RESTART = Duration.ofSeconds(5);

  private enum FaultKind {
    KILL,
    TERMINATE,
    PAUSE,
    KILL_ALL,
    KILL_ALL_WITH_LOST_MACHINE,
    KILL_MAJORITY,
    PAUSE_MAJORITY,
    LONG_PAUSE,
    ISOLATE_FROM_PEERS,
    ISOLATE_MAJORITY,
    BLOCK_INBOUND,
    BLOCK_OUTBOUND,
    DELAY_FROM_PEERS,
    SLOW_DISK,
    EMPTY_DISK,
    OLD_DISK,
    EMPTY_DISK_BESIDE_LAGGING_REPLICA,
    ROLLBACK_BESIDE_LAGGING_REPLICA,
    ABSENT_VOLUME,
    ABSENT_VOLUMES_OF_MAJORITY,
    REPLACED_NODE_RESUMES,
    CLONED_NODE_RESUMES,
    DAMAGED_STATES_OF_MAJORITY,
    RESTARTS_BESIDE_LOST_ZONE,
    ROLLBACK_BESIDE_LOST_ZONE,
    CLONE_BESIDE_LOST_ZONE
  }

  private final InstrumentedCluster cluster;
  private final Load load;
  private final Recorder recorder;
  private final SplittableRandom random;
  private final Consumer<String> progress;
  private final ClusterOperator operator;
  private final DiskFaults diskFaults;
  private final ZoneOutageFaults zoneFaults;
  private final NodeReplacer replacer;
  private final List<FaultKind> remainingKinds = new ArrayList<>();
  private int faultCount;

  FaultInjector(
      InstrumentedCluster cluster,
      Load load,
      Recorder recorder,
      SplittableRandom random,
      Consumer<String> progress) {
    this.cluster = cluster;
    this.load = load;
    this.recorder = recorder;
    this.random = random;
    this.progress = progress;
    this.operator = new ClusterOperator(cluster, load);
    this.diskFaults = new DiskFaults(cluster, operator, random);
    this.zoneFaults = new ZoneOutageFaults(cluster, operator, diskFaults, random, progress);
    this.replacer = new NodeReplacer(cluster, operator, random, this::recordFault);
  }

  /**
   * Injects faults until {@code endNanos}, or longer while a slow machine has too few successful
   * attempts. Every kind occurs once before any is repeated.
   *
   * @return false if a node exited or did not recover, which is recorded as a violation
   */
  boolean injectFaultsUntil(long endNanos) {
    return runRecordingFailure(
        () -> {
          for (Threads.sleepRandomMillis(random, 1000, 2000);
              recorder.getNanos() < endNanos
                  || (recorder.hasCoverageGap()
                      && recorder.getNanos() < endNanos + MAX_EXTENSION.toNanos());
              Threads.sleepRandomMillis(random, 1000, 2000)) {
            if (remainingKinds.isEmpty()) {
              remainingKinds.addAll(List.of(FaultKind.values()));
              Collections.shuffle(remainingKinds, random);
            }
            injectFault(remainingKinds.removeLast());
            if (++faultCount % FAULTS_PER_REPLACEMENT == 0 && recorder.getNanos() < endNanos) {
              replacer.replaceNextNode();
              finishFault();
            }
          }
        });
  }

  /** Kills and restarts all nodes, so that the final reads come from their disks. */
  boolean restartAllNodes() {
    return runRecordingFailure(() -> injectFault(FaultKind.KILL_ALL));
  }

  private boolean runRecordingFailure(Runnable action) {
    try {
      action.run();
      return true;
    } catch (LocalClusterException | NodeFailureException exception) {
      recorder.recordAnomaly(ViolationKind.NODE_FAILURE, String.valueOf(exception.getMessage()));
      return false;
    }
  }

  private void injectFault(FaultKind kind) {
    operator.waitUntilRepaired();
    ClusterMap map = load.getClusterStatus().map();
    ShardInfo shard = map.getDataShards().get(random.nextInt(map.getDataShards().size()));
    List<NodeProcess> replicas = new ArrayList<>(listReplicas(map, shard));
    Collections.shuffle(replicas, random);
    NodeProcess node = replicas.getFirst();
    List<NodeProcess> majority = replicas.subList(0, replicas.size() / 2 + 1);
    if (kind == FaultKind.DAMAGED_STATES_OF_MAJORITY
        && !majority.stream().allMatch(DiskFaults::hasStateFiles)) {
      if (!remainingKinds.isEmpty()) {
        remainingKinds.addFirst(kind);
      }
      return;
    }
    if (kind == FaultKind.CLONE_BESIDE_LOST_ZONE && !findZones(map, replicas).hasArbiter()) {
      return;
    }
    recordFault(
        kind + " with node order " + replicas.stream().map(NodeProcess::getNumber).toList());
    switch (kind) {
      case KILL -> interruptNodes(map, List.of(node), NodeProcess::kill, NodeProcess::start);
      case TERMINATE -> interruptNodes(map, List.of(node), NodeProcess::stop, NodeProcess::start);
      case PAUSE -> interruptNodes(map, List.of(node), NodeProcess::pause, NodeProcess::resume);
      case KILL_ALL ->
          interruptNodes(map, replacer.listMembers(), NodeProcess::kill, NodeProcess::start);
      case KILL_ALL_WITH_LOST_MACHINE -> diskFaults.restartAllExcept(replacer.listMembers(), node);
      case KILL_MAJORITY -> interruptNodes(map, majority, NodeProcess::kill, NodeProcess::start);
      case PAUSE_MAJORITY -> interruptNodes(map, majority, NodeProcess::pause, NodeProcess::resume);
      case LONG_PAUSE ->
          interruptNodes(
              map,
              random.nextBoolean() ? majority : List.of(node),
              each -> {
                each.pause();
                Threads.sleep(MAX_PAUSE_WITHOUT_RESTART);
              },
              NodeProcess::resume);
      case ISOLATE_FROM_PEERS ->
          blockLinks(map, List.of(node), cluster.getNetwork()::isolateFromPeers);
      case ISOLATE_MAJORITY -> blockLinks(map, majority, cluster.getNetwork()::isolateFromPeers);
      case BLOCK_INBOUND -> blockLinks(map, List.of(node), cluster.getNetwork()::blockInbound);
      case BLOCK_OUTBOUND -> blockLinks(map, List.of(node), cluster.getNetwork()::blockOutbound);
      case DELAY_FROM_PEERS -> {
        cluster.getNetwork().setDelayFromPeers(node.getNumber(), ASYMMETRIC_DELAY);
        Threads.sleepRandomMillis(random, 5000, 10_000);
        cluster.getNetwork().healLinks();
      }
      case SLOW_DISK ->
          interruptNodes(
              map,
              List.of(node),
              each -> cluster.setSyncDelay(each, SLOW_SYNC_DELAY),
              each -> cluster.setSyncDelay(each, Duration.ZERO));
      case EMPTY_DISK -> {
        node.wipeDisk();
        node.start();
      }
      case OLD_DISK -> diskFaults.restoreOldDisk(node);
      case EMPTY_DISK_BESIDE_LAGGING_REPLICA ->
          diskFaults.eraseDiskBesideLaggingReplica(node, replicas.get(1), replicas.get(2));
      case ROLLBACK_BESIDE_LAGGING_REPLICA ->
          diskFaults.rollBackDiskBesideLaggingReplica(node, replicas.get(1), replicas.get(2));
      case ABSENT_VOLUME -> diskFaults.startWithoutVolumes(List.of(node));
      case ABSENT_VOLUMES_OF_MAJORITY -> diskFaults.startWithoutVolumes(majority);
      case REPLACED_NODE_RESUMES, CLONED_NODE_RESUMES ->
          diskFaults.resumeReplacedNode(
              node, replicas.get(1), replicas.get(2), kind == FaultKind.CLONED_NODE_RESUMES);
      case DAMAGED_STATES_OF_MAJORITY -> diskFaults.damageStates(majority);
      case RESTARTS_BESIDE_LOST_ZONE -> zoneFaults.restartSurvivor(findZones(map, replicas));
      case ROLLBACK_BESIDE_LOST_ZONE -> zoneFaults.rollBackSurvivor(findZones(map, replicas));
      case CLONE_BESIDE_LOST_ZONE -> zoneFaults.cloneSurvivor(findZones(map, replicas));
    }
    finishFault();
  }

  private void finishFault() {
    operator.waitUntilRepaired();
    operator.waitUntilSynchronized();
    recorder.record(new Event.Repair(recorder.getNanos()));
  }

  private void recordFault(String description) {
    recorder.record(new Event.Fault(recorder.getNanos(), description));
    progress.accept("fault: " + description);
  }

  private void interruptNodes(
      ClusterMap map,
      List<NodeProcess> nodes,
      Consumer<NodeProcess> fault,
      Consumer<NodeProcess> repair) {
    long durationNanos = TimeUnit.MILLISECONDS.toNanos(random.nextLong(100, 3000));
    nodes.parallelStream().forEach(fault);
    Threads.sleep(SIGNAL_DELAY);
    long beginNanos = recorder.getNanos();
    do {
      load.probeShards();
      Threads.sleep(Duration.ofMillis(100));
    } while (recorder.getNanos() < beginNanos + durationNanos);
    Set<Integer> shardIds =
        map.getDataShards().stream()
            .filter(
                shard ->
                    2 * listReplicas(map, shard).stream().filter(nodes::contains).count()
                        >= shard.replicas().size())
            .map(ShardInfo::shardId)
            .collect(Collectors.toSet());
    if (!shardIds.isEmpty()) {
      recorder.record(new Event.Outage(beginNanos, recorder.getNanos(), shardIds));
    }
    nodes.forEach(repair);
  }

  private void blockLinks(ClusterMap map, List<NodeProcess> nodes, IntConsumer blocker) {
    interruptNodes(
        map,
        nodes,
        node -> blocker.accept(node.getNumber()),
        _ -> cluster.getNetwork().healLinks());
  }

  private ZoneOutageFaults.Zones findZones(ClusterMap map, List<NodeProcess> replicas) {
    List<List<NodeProcess>> zones = replicas.stream().map(node -> listZone(map, node)).toList();
    return new ZoneOutageFaults.Zones(
        replicas.getFirst(), zones.getFirst().size() > 1, zones.get(1), zones.get(2));
  }

  private List<NodeProcess> listZone(ClusterMap map, NodeProcess member) {
    String zone = map.findNode(member.getAddress()).orElseThrow().zone();
    return map.getNodes().stream()
        .filter(node -> node.zone().equals(zone))
        .map(node -> cluster.getNode(node.address()))
        .toList();
  }

  private List<NodeProcess> listReplicas(ClusterMap map, ShardInfo shard) {
    return shard.replicas().stream()
        .map(Endpoints::getNodeId)
        .map(nodeId -> cluster.getNode(map.getNode(nodeId).address()))
        .toList();
  }
}
