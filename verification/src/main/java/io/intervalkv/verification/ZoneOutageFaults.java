package io.intervalkv.verification;

import io.intervalkv.bench.cluster.InstrumentedCluster;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.localcluster.NodeProcess;
import io.intervalkv.protocol.file.FileTrees;
import io.intervalkv.verification.load.Threads;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Restarts, rolls back or clones a node while another zone is unreachable. No operator confirms a
 * disk. All members run when a method returns, but may not have recovered yet.
 */
final class ZoneOutageFaults {
  private static final Duration LONG_PAUSE = Duration.ofSeconds(6);

  /**
   * The zones of one shard's replicas.
   *
   * @param survivor the member that gets the fault
   * @param hasArbiter whether its zone has another node, which all but a clean restart need
   */
  record Zones(
      NodeProcess survivor,
      boolean hasArbiter,
      List<NodeProcess> lostZone,
      List<NodeProcess> witnessZone) {}

  private final InstrumentedCluster cluster;
  private final ClusterOperator operator;
  private final DiskFaults diskFaults;
  private final SplittableRandom random;
  private final Consumer<String> progress;

  ZoneOutageFaults(
      InstrumentedCluster cluster,
      ClusterOperator operator,
      DiskFaults diskFaults,
      SplittableRandom random,
      Consumer<String> progress) {
    this.cluster = cluster;
    this.operator = operator;
    this.diskFaults = diskFaults;
    this.random = random;
    this.progress = progress;
  }

  /** All shards must serve after each restart, before the lost zone returns. */
  void restartSurvivor(Zones zones) {
    NodeProcess survivor = zones.survivor();
    zones.lostZone().parallelStream().forEach(NodeProcess::kill);
    waitForPromises();
    survivor.stop();
    survivor.start();
    waitUntilAdmitted(survivor, "SIGTERM");
    if (zones.hasArbiter()) {
      waitForPromises();
      survivor.restart();
      waitUntilAdmitted(survivor, "SIGKILL");
      waitForPromises();
      survivor.pause();
      Threads.sleep(LONG_PAUSE);
      survivor.resume();
      waitUntilAdmitted(survivor, "a long pause");
    }
    zones.lostZone().forEach(NodeProcess::start);
  }

  /** The disk loses commits that the witness has never seen, and returns beside the witness. */
  void rollBackSurvivor(Zones zones) {
    NodeProcess survivor = zones.survivor();
    Path savedDirectory = DiskFaults.getSavedDirectory(survivor);
    isolateOnly(zones.lostZone());
    waitForPromises();
    diskFaults.pauseAndCopyFiles(survivor, savedDirectory);
    isolateOnly(zones.witnessZone());
    survivor.resume();
    Threads.sleepRandomMillis(random, 3000, 5000);
    survivor.kill();
    DataFiles.copyInPlace(savedDirectory, survivor.getDataDirectory());
    FileTrees.deleteTree(savedDirectory);
    isolateOnly(zones.lostZone());
    survivor.start();
    Threads.sleepRandomMillis(random, 6000, 8000);
    cluster.getNetwork().healLinks();
  }

  /**
   * Admits a clone beside the witness. The original then runs with only the zone that has missed
   * that admission, so a shared vote would give two majorities.
   */
  void cloneSurvivor(Zones zones) {
    NodeProcess original = zones.survivor();
    NodeProcess clone = original.createDuplicate();
    isolateOnly(zones.lostZone());
    waitForPromises();
    try {
      diskFaults.pauseAndCopyFiles(original, clone.getDataDirectory());
      cluster.routeConnectionsTo(clone);
      clone.start();
      waitUntilAdmitted(clone, "a clone");
      Threads.sleepRandomMillis(random, 1000, 2000);
      clone.pause();
      cluster.routeConnectionsTo(original);
      isolateOnly(zones.witnessZone());
      original.resume();
      Threads.sleepRandomMillis(random, 2000, 4000);
      original.kill();
    } finally {
      clone.kill();
    }
    DataFiles.moveDirectory(clone.getDataDirectory(), original.getDataDirectory());
    cluster.getNetwork().healLinks();
    original.start();
  }

  private void isolateOnly(List<NodeProcess> nodes) {
    cluster.getNetwork().healLinks();
    nodes.forEach(node -> cluster.getNetwork().isolateFromPeers(node.getNumber()));
  }

  private void waitForPromises() {
    operator.waitUntil("the remaining zones did not serve", () -> operator.getStatus().isServing());
    Threads.sleepRandomMillis(random, 3000, 4000);
  }

  private void waitUntilAdmitted(NodeProcess node, String cause) {
    long startNanos = System.nanoTime();
    operator.waitUntil(
        "the shards of %s did not serve after %s beside a lost zone".formatted(node, cause),
        () -> {
          ClusterStatus status = operator.getStatus();
          return status.isServing()
              && status.nodes().stream()
                  .filter(report -> report.node().address().equals(node.getAddress()))
                  .map(ClusterStatus.NodeReport::status)
                  .anyMatch(Objects::nonNull);
        });
    progress.accept(
        "all shards serve %d ms after %s"
            .formatted(Duration.ofNanos(System.nanoTime() - startNanos).toMillis(), cause));
  }
}
