package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.simulation.DataLossScenario.Loss;
import io.intervalkv.simulation.DataLossScenario.Plan;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Members return with commits that a confirmation has discarded. */
class ConfirmationHistoryTest {
  private static final int SEED_COUNT = 12;

  /**
   * Without history numbers, the lost entries of the first rows would have higher, equal and lower
   * terms. After 1,000 writes a holder has flushed lost entries, and after 2,500 it needs a repair.
   */
  @ParameterizedTest
  @CsvSource({
    "3,ROLLBACK,false,30,3,3,0",
    "3,ROLLBACK,false,30,1,60,1",
    "3,ROLLBACK,false,30,0,60,2",
    "3,ROLLBACK,true,30,2,3,0",
    "3,ROLLBACK,false,1000,0,3,0",
    "3,ROLLBACK,false,1000,0,2500,2",
    "3,ERASED_LOG_TAIL,true,3,0,3,0",
    "3,CONFIRMATION_ON_BOTH_SIDES,false,3,0,30,2",
    "5,ROLLBACK,true,30,2,3,0",
    "5,CONFIRMATION_ON_BOTH_SIDES,false,3,1,30,1"
  })
  void keepsLaterCommitsAndAllNodes(
      int replicaCount,
      Loss loss,
      boolean areHoldersRunning,
      int lostWriteCount,
      int lostRestartCount,
      int laterWriteCount,
      int laterRestartCount) {
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(
            1, ClusterConfiguration.DEFAULT.withSize(replicaCount, 1).withReplicaOnEachNode());
    DataLossScenario scenario = new DataLossScenario(cluster);

    scenario.runPlan(
        new Plan(
            loss,
            areHoldersRunning,
            lostWriteCount,
            lostRestartCount,
            laterWriteCount,
            laterRestartCount,
            /* returnFaultCount= */ 0));

    scenario.compareReplicas();
    assertThat(cluster.getScheduler().getTrace().getCount("check.lost_commits")).isPositive();
  }

  @Test
  void passesSeedsWithAnAcceptedLoss() {
    List<SimulationResult> results =
        LongStream.range(0, SEED_COUNT)
            .parallel()
            .map(index -> Simulation.FIRST_LOSS_SEED + index * Simulation.LOSS_SEED_INTERVAL)
            .mapToObj(seed -> Simulation.runSeed(seed, null))
            .toList();

    assertThat(results)
        .allSatisfy(result -> assertThat(result.failure()).as("seed %d", result.seed()).isNull())
        .anyMatch(result -> result.counters().containsKey("server.histories_discarded"));
  }
}
