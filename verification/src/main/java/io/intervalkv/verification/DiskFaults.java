package io.intervalkv.verification;

import io.intervalkv.bench.cluster.InstrumentedCluster;
import io.intervalkv.localcluster.NodeProcess;
import io.intervalkv.protocol.file.FileTrees;
import io.intervalkv.verification.load.Threads;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Loses, rolls back, duplicates and damages the disks of a local cluster. Every restart has
 * unchanged flags. All members run when a method returns, but may not have recovered yet.
 */
final class DiskFaults {
  private static final String STATE_FILE_PATTERN = ".*\\.(sst|blob)";
  private static final Duration SCRUB_TIMEOUT = Duration.ofMinutes(5);

  private final InstrumentedCluster cluster;
  private final ClusterOperator operator;
  private final SplittableRandom random;

  DiskFaults(InstrumentedCluster cluster, ClusterOperator operator, SplittableRandom random) {
    this.cluster = cluster;
    this.operator = operator;
    this.random = random;
  }

  void restoreOldDisk(NodeProcess node) {
    node.kill();
    DataFiles.copyInPlace(node.getDataDirectory(), getSavedDirectory(node));
    node.start();
    operator.waitUntilRepaired();
    Threads.sleepRandomMillis(random, 500, 1500);
    restartWithSavedDirectory(node);
  }

  /**
   * If the empty node voted, it and the lagging one would form a majority without recent commits.
   */
  void eraseDiskBesideLaggingReplica(
      NodeProcess erased, NodeProcess lagging, NodeProcess complete) {
    lagging.kill();
    Threads.sleepRandomMillis(random, 1500, 2500);
    complete.kill();
    erased.wipeDisk();
    startCompleteNodeLast(erased, lagging, complete);
  }

  /** No node that is up has seen the lost writes, and the files keep their inodes. */
  void rollBackDiskBesideLaggingReplica(
      NodeProcess rolledBack, NodeProcess lagging, NodeProcess complete) {
    lagging.kill();
    pauseAndCopyFiles(rolledBack, getSavedDirectory(rolledBack));
    rolledBack.resume();
    Threads.sleepRandomMillis(random, 2500, 4000);
    complete.kill();
    rolledBack.kill();
    DataFiles.copyInPlace(getSavedDirectory(rolledBack), rolledBack.getDataDirectory());
    FileTrees.deleteTree(getSavedDirectory(rolledBack));
    startCompleteNodeLast(rolledBack, lagging, complete);
  }

  private void startCompleteNodeLast(
      NodeProcess damaged, NodeProcess lagging, NodeProcess complete) {
    damaged.start();
    lagging.start();
    Threads.sleepRandomMillis(random, 4000, 6000);
    complete.start();
  }

  /**
   * Kills {@code members}. All shards must serve again before {@code absentNode} returns. The kill
   * follows a pause, because it could tear a write, which a confirmation must refuse.
   */
  void restartAllExcept(List<NodeProcess> members, NodeProcess absentNode) {
    pauseBetweenSystemCalls(members);
    members.parallelStream().forEach(NodeProcess::kill);
    members.stream().filter(node -> !node.equals(absentNode)).forEach(NodeProcess::start);
    operator.confirmDisksUntilServing();
    Threads.sleepRandomMillis(random, 1000, 3000);
    absentNode.start();
  }

  /** Runs {@code nodes} on empty directories, and then on their intact ones again. */
  void startWithoutVolumes(List<NodeProcess> nodes) {
    nodes.forEach(NodeProcess::kill);
    for (NodeProcess node : nodes) {
      DataFiles.moveDirectory(node.getDataDirectory(), getSavedDirectory(node));
      node.start();
    }
    Threads.sleepRandomMillis(random, 3000, 10_000);
    nodes.forEach(this::restartWithSavedDirectory);
  }

  /**
   * Replaces {@code original} while it is only paused, and resumes it. Each of the two processes
   * then runs with only one other replica, so a shared vote would give two majorities.
   *
   * @param isCloned whether the replacement gets a copy of the volume instead of an empty one
   */
  void resumeReplacedNode(
      NodeProcess original, NodeProcess firstPeer, NodeProcess secondPeer, boolean isCloned) {
    NodeProcess replacement = original.createDuplicate();
    try {
      if (isCloned) {
        pauseAndCopyFiles(original, replacement.getDataDirectory());
      } else {
        original.pause();
      }
      cluster.routeConnectionsTo(replacement);
      replacement.start();
      operator.waitUntilRepaired();
      switchRunningNodes(List.of(replacement, secondPeer), List.of(original, firstPeer));
      switchRunningNodes(List.of(original, firstPeer), List.of(replacement, secondPeer));
      switchRunningNodes(List.of(), List.of(replacement, original, firstPeer));
      operator.waitUntil(
          original + " did not exit after its replacement", () -> !original.isRunning());
    } finally {
      replacement.kill();
    }
    DataFiles.moveDirectory(replacement.getDataDirectory(), original.getDataDirectory());
    cluster.routeConnectionsTo(original);
    original.start();
  }

  /** The first of {@code resumedNodes} gets the new connections to its address. */
  private void switchRunningNodes(List<NodeProcess> pausedNodes, List<NodeProcess> resumedNodes) {
    pausedNodes.forEach(NodeProcess::tryPause);
    cluster.routeConnectionsTo(resumedNodes.getFirst());
    resumedNodes.forEach(NodeProcess::tryResume);
    Threads.sleepRandomMillis(random, 2000, 4000);
  }

  /** Returns whether {@code node} has flushed any state, which {@link #damageStates} requires. */
  static boolean hasStateFiles(NodeProcess node) {
    return !listStateFiles(node).isEmpty();
  }

  /** Flips bits in the state of each of {@code nodes}, and waits until they have repaired it. */
  void damageStates(List<NodeProcess> nodes) {
    List<Path> damagedFiles = new ArrayList<>();
    for (NodeProcess node : nodes) {
      node.kill();
      List<Path> files = listStateFiles(node);
      damagedFiles.add(files.get(random.nextInt(files.size())));
      DataFiles.flipRandomBits(damagedFiles.getLast(), random);
    }
    nodes.forEach(NodeProcess::start);
    operator.waitUntilRepaired();
    // Makes both nodes find their damage at the same time, if it is in a live row.
    operator.runCommand("status", "--verify-replicas");
    operator.waitUntil(
        "the damaged files " + damagedFiles + " were not replaced",
        SCRUB_TIMEOUT,
        () -> damagedFiles.stream().allMatch(Files::notExists));
  }

  private static List<Path> listStateFiles(NodeProcess node) {
    return DataFiles.listFiles(node.getDataDirectory().toFile(), STATE_FILE_PATTERN).toList();
  }

  private void restartWithSavedDirectory(NodeProcess node) {
    node.kill();
    DataFiles.moveDirectory(getSavedDirectory(node), node.getDataDirectory());
    node.start();
  }

  void pauseAndCopyFiles(NodeProcess node, Path target) {
    pauseBetweenSystemCalls(List.of(node));
    DataFiles.copyInPlace(node.getDataDirectory(), target);
  }

  private void pauseBetweenSystemCalls(List<NodeProcess> nodes) {
    nodes.parallelStream().forEach(NodeProcess::pause);
    // A thread stops only after its current system call.
    Threads.sleepRandomMillis(random, 300, 500);
  }

  static Path getSavedDirectory(NodeProcess node) {
    return node.getDataDirectory().resolveSibling("saved");
  }
}
