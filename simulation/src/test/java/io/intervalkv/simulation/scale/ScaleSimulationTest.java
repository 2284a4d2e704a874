package io.intervalkv.simulation.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ScaleSimulationTest {
  /** With these node counts, shared shards connect all nodes into one chain. */
  @Test
  void backgroundTrafficPerNodeDoesNotGrowWithNodeCount() {
    ScaleResult small = ScaleSimulation.measureTraffic(1, 13);
    ScaleResult large = ScaleSimulation.measureTraffic(1, 61);

    assertThat(large.idlePackets().mean()).isLessThan(1.1 * small.idlePackets().mean());
    assertThat(large.activePackets().mean()).isLessThan(1.1 * small.activePackets().mean());
    // With one report per shard, the metadata leader alone would handle 200 packets per second.
    assertThat(large.idlePackets().max()).isLessThan(100);
    assertThat(large.formationPackets().mean()).isLessThan(2 * small.formationPackets().mean());
    assertThat(large.watermarkLagSeconds()).isBetween(0.0, 15.0);
  }

  /** An active group exchanges over 350 packets per node and second. */
  @Test
  void reportsOfNodesLeaveTheMetadataGroupIdle() {
    assertThat(ScaleSimulation.measureTraffic(1, 30).idlePackets().max()).isLessThan(100);
  }

  @Test
  void rejectsNodeCountBelowReplicationFactor() {
    assertThatThrownBy(() -> ScaleSimulation.measureTraffic(1, 2))
        .hasMessage("node count 2 is outside 3 to 2000");
  }
}
