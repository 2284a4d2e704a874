package io.intervalkv.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.storage.memory.InMemoryDirectory;
import org.junit.jupiter.api.Test;

class DiskDamageTest {
  @Test
  void erasesLogTailsOfANodeWithAPendingDiskError() {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT);
    SimulatedNode node = cluster.getNodes().getFirst();
    node.failDisk(InMemoryDirectory.Fault.IO_ERROR, 0);

    assertThat(new DiskDamage(cluster).eraseLogTails(node)).isTrue();

    assertThat(node.getDisk().logDirectories()).noneMatch(log -> log.listFiles().contains("end"));
  }
}
