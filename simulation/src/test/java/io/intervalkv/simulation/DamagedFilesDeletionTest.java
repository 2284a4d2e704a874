package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.storage.engine.DiskSpace;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * One of three nodes restarts empty, as it does after the loss of its records. Times are simulated.
 */
class DamagedFilesDeletionTest {
  private static final long DISK_BYTES = 1200L << 20;
  private static final long LOW_FREE_BYTES = 180L << 20;
  private static final Duration OBSERVATION_DURATION = Duration.ofSeconds(30);

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT);
  private final SimulatedNode node = cluster.getNodes().getFirst();
  private final SimulatedNode otherNode = cluster.getNodes().getLast();

  @Test
  void deletesTheFilesOnlyIfSpaceIsShort() {
    restartEmpty(node, DISK_BYTES);
    assertThat(observeDeletion()).isFalse();

    setFreeBytes(node, LOW_FREE_BYTES);
    assertThat(observeDeletion()).isTrue();
  }

  @Test
  void keepsTheFilesWhileAnotherHolderOfACommitIsDown() {
    otherNode.cutPower();
    restartEmpty(node, LOW_FREE_BYTES);
    assertThat(observeDeletion()).isFalse();

    otherNode.start();
    assertThat(observeDeletion()).isTrue();
  }

  @Test
  void keepsTheFilesIfAMajorityHasLostItsData() {
    otherNode.cutPower();
    restartEmpty(node, LOW_FREE_BYTES);
    restartEmpty(otherNode, LOW_FREE_BYTES);

    assertThat(observeDeletion()).isFalse();
    assertThat(otherNode.hasDamagedFiles()).isTrue();
  }

  private boolean observeDeletion() {
    cluster.getScheduler().advanceTime(OBSERVATION_DURATION);
    return !node.hasDamagedFiles();
  }

  private static void restartEmpty(SimulatedNode node, long freeBytes) {
    node.cutPower();
    node.wipeDisk();
    node.addDamagedFiles();
    setFreeBytes(node, freeBytes);
    node.start();
  }

  private static void setFreeBytes(SimulatedNode node, long freeBytes) {
    node.getDisk()
        .engines()
        .forEach(engine -> engine.setDiskSpace(new DiskSpace(freeBytes, DISK_BYTES)));
  }
}
