package io.intervalkv.simulation;

import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.check.PlacementConvergence;
import io.intervalkv.simulation.check.ReplicaComparator;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedDisk;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.cluster.SimulatedOperator;
import io.intervalkv.simulation.network.Partition;
import io.intervalkv.simulation.runtime.Draws;
import io.intervalkv.simulation.workload.AcknowledgedWrites;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * An operator accepts a real loss, and the members that hold the lost commits return. Nothing that
 * the cluster has shown or acknowledged after the confirmation may change, and no node may exit.
 *
 * <p>Each node is a member of all shards. The <em>stale</em> minority stops first. The others
 * commit, until the <em>victim</em> loses those commits and the <em>holders</em> become
 * unreachable. The victim and the stale nodes are then confirmed.
 */
final class DataLossScenario {
  enum Loss {
    ROLLBACK,
    ERASED_LOG_TAIL,
    /** After the rollback, the victim's newer volume is confirmed too, beside the holders. */
    CONFIRMATION_ON_BOTH_SIDES
  }

  /**
   * @param areHoldersRunning whether a partition, and no power loss, makes them unreachable
   * @param lostRestartCount each raises the terms of the lost history
   * @param returnFaultCount the power losses while the holders catch up
   */
  record Plan(
      Loss loss,
      boolean areHoldersRunning,
      int lostWriteCount,
      int lostRestartCount,
      int laterWriteCount,
      int laterRestartCount,
      int returnFaultCount) {
    static Plan drawPlan(RandomGenerator random) {
      return new Plan(
          Draws.drawElement(random, List.of(Loss.values())),
          random.nextBoolean(),
          (int) Draws.drawLogUniform(random, 1, 200),
          random.nextInt(3),
          (int) Draws.drawLogUniform(random, 1, 200) - 1,
          random.nextInt(3),
          random.nextInt(4));
    }
  }

  /** After this, a shard has detected the loss, and waits for the holders. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final AcknowledgedWrites writes;

  /** The operator confirms disks from now on. */
  DataLossScenario(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.random = cluster.getScheduler().createRandom();
    this.writes = new AcknowledgedWrites(cluster);
    new SimulatedOperator(cluster).acceptDataLossPeriodically(Draws.drawDuration(random, 50, 2000));
  }

  /** Requires a healthy cluster, and leaves one. */
  void runPlan(Plan plan) {
    cluster.getScheduler().getTrace().recordEvent("fault.data_loss." + plan.loss(), plan);
    List<SimulatedNode> nodes =
        Draws.drawSubset(random, cluster.getNodes(), cluster.getNodes().size());
    int minorityCount = nodes.size() / 2;
    List<SimulatedNode> staleNodes = nodes.subList(0, minorityCount);
    List<SimulatedNode> newSide = nodes.subList(0, minorityCount + 1);
    List<SimulatedNode> oldSide = nodes.subList(minorityCount, nodes.size());
    List<SimulatedNode> holders = nodes.subList(minorityCount + 1, nodes.size());
    SimulatedNode victim = nodes.get(minorityCount);

    staleNodes.forEach(SimulatedNode::cutPower);
    waitUntilServing();
    writes.commitWrites(2 * cluster.getConfiguration().shardCount());
    List<Key> retainedKeys = writes.listKnownKeys();
    SimulatedDisk backup = victim.getDisk().copyBlocks();
    restartNodes(oldSide, plan.lostRestartCount());
    writes.commitWrites(plan.lostWriteCount());

    Partition partition = separateNodes(holders, newSide);
    victim.cutPower();
    if (!plan.areHoldersRunning()) {
      holders.forEach(SimulatedNode::cutPower);
    }
    SimulatedDisk newerVolume = victim.getDisk().copyBlocks();
    if (plan.loss() == Loss.ERASED_LOG_TAIL) {
      victim.eraseLogTails(random);
      writes.permitLoss(List.of());
    } else {
      victim.replaceDisk(backup);
      writes.permitLoss(retainedKeys);
    }
    newSide.forEach(SimulatedNode::start);
    continueHistory(plan, newSide, holders);

    if (plan.loss() == Loss.CONFIRMATION_ON_BOTH_SIDES) {
      staleNodes.forEach(SimulatedNode::cutPower);
      victim.replaceDisk(newerVolume);
      writes.permitLoss(retainedKeys);
      // A running holder would fence the victim's earlier process, which needs no confirmation.
      oldSide.forEach(SimulatedNode::kill);
      cluster.getNetwork().removePartition(partition);
      partition = separateNodes(staleNodes, oldSide);
      oldSide.forEach(SimulatedNode::start);
      continueHistory(plan, oldSide, staleNodes);
    }

    cluster.getNetwork().removePartition(partition);
    nodes.forEach(SimulatedNode::start);
    injectPowerLosses(plan.returnFaultCount());
    verifyCluster();
  }

  private void continueHistory(
      Plan plan, List<SimulatedNode> members, List<SimulatedNode> absentNodes) {
    long deadlineNanos = cluster.getScheduler().getNowNanos() + CONFIRMATION_TIMEOUT.toNanos();
    while (!isServing(members)) {
      if (cluster.getScheduler().getNowNanos() > deadlineNanos) {
        cluster.getScheduler().getTrace().recordEvent("operator.cannot_confirm", absentNodes);
        return;
      }
      cluster.getScheduler().advanceTime(POLL_INTERVAL);
    }
    writes.recordLosses();
    writes.commitWrites(plan.laterWriteCount());
    cluster.waitUntil("the repairs", () -> members.stream().allMatch(SimulatedNode::isRecovered));
    restartNodes(members, plan.laterRestartCount());
  }

  private void restartNodes(List<SimulatedNode> candidates, int count) {
    for (int index = 0; index < count; index++) {
      restartNode(Draws.drawElement(random, candidates));
    }
  }

  private void restartNode(SimulatedNode node) {
    var _ = node.drainLeaderships();
    cluster.getScheduler().advanceTime(Duration.ofMillis(500));
    node.kill();
    node.start();
    cluster.waitUntil("the admission", node::isRecovered);
    waitUntilServing();
  }

  private void injectPowerLosses(int count) {
    for (int index = 0; index < count; index++) {
      cluster.getScheduler().advanceTime(Draws.drawDuration(random, 10, 1500));
      List<SimulatedNode> nodes =
          Draws.drawSubset(random, cluster.getNodes(), 1 + random.nextInt(3));
      nodes.forEach(SimulatedNode::cutPower);
      nodes.forEach(SimulatedNode::start);
    }
  }

  /** The restarts let each node answer as a leader. */
  private void verifyCluster() {
    cluster.waitUntilHealthy();
    writes.recordLosses();
    writes.commitWrites(cluster.getConfiguration().shardCount());
    PlacementConvergence.waitForConvergence(cluster);
    writes.verifyWrites();
    for (SimulatedNode node : cluster.getNodes()) {
      restartNode(node);
      writes.verifyWrites();
    }
    PlacementConvergence.waitForConvergence(cluster);
  }

  /** Requires equal states on all replicas. No loss may follow. */
  void compareReplicas() {
    new ReplicaComparator(cluster).waitForConvergence();
  }

  private void waitUntilServing() {
    cluster.waitUntil("all shards to serve", () -> isServing(cluster.getNodes()));
  }

  private boolean isServing(List<SimulatedNode> members) {
    return IntStream.rangeClosed(0, cluster.getConfiguration().shardCount())
        .allMatch(shardId -> cluster.findLeader(shardId).filter(members::contains).isPresent());
  }

  /** Clients still reach both sides. */
  private Partition separateNodes(List<SimulatedNode> absentNodes, List<SimulatedNode> members) {
    Partition partition =
        new Partition(
            absentNodes.stream().map(SimulatedNode::getMachine).toList(),
            members.stream().map(SimulatedNode::getMachine).toList(),
            true,
            true);
    cluster.getNetwork().addPartition(partition);
    return partition;
  }
}
