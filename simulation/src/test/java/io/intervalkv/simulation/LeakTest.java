package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.ScopedEventLoop;
import io.intervalkv.server.replica.RepairSettings;
import io.intervalkv.simulation.check.LeakChecker;
import io.intervalkv.simulation.check.PlacementConvergence;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.runtime.SimulationFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeakTest extends ScriptedClusterFixture {
  private static final long LONG_DELAY_NANOS = Duration.ofHours(3).toNanos();

  /** Each leader has scheduled its periodic tasks after this time. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(5);

  @Test
  void releasesFormerLeaders() {
    long initialCount = cluster.getServerEventCount(CounterNames.ELECTIONS_WON);
    for (SimulatedNode node : cluster.getNodes()) {
      cluster.waitForResult(beginWriteOfBothKeys().commitAsync());
      cluster.getScheduler().advanceTime(SETTLING_TIME);
      node.getLoops().getFirst().getProcess().pause(SETTLING_TIME);
      cluster.getScheduler().advanceTime(SETTLING_TIME);
      cluster.waitUntilHealthy();
    }

    assertThat(cluster.getServerEventCount(CounterNames.ELECTIONS_WON) - initialCount)
        .isGreaterThan(cluster.getConfiguration().shardCount());
    LeakChecker.waitForRelease(cluster);
  }

  @Test
  void releasesReplicasThatHaveMoved() {
    cluster.waitForResult(beginWriteOfBothKeys().commitAsync());
    cluster.getScheduler().advanceTime(SETTLING_TIME);
    for (String zone : List.of("zone1", "zone2", "zone3")) {
      cluster.waitUntil("the join", cluster.addNode(zone, 1)::isRecovered);
    }
    PlacementConvergence.waitForConvergence(cluster);

    assertThat(cluster.getServerEventCount("replicas_deleted")).isPositive();
    LeakChecker.waitForRelease(cluster);
  }

  @Test
  void releasesFinishedSnapshots() {
    SimulatedCluster shortLogCluster =
        SimulatedCluster.startCluster(
            1,
            SnapshotProgressTest.createConfiguration(3, RepairSettings.DEFAULT.progressTimeout()));
    HungReceiverTest.writeValues(shortLogCluster);
    SimulatedNode receiver = shortLogCluster.getNodes().getFirst();
    receiver.wipeDisk();
    receiver.start();
    shortLogCluster.waitUntilHealthy();

    assertThat(shortLogCluster.getServerEventCount("snapshots_installed")).isPositive();
    LeakChecker.waitForRelease(shortLogCluster);
  }

  @Test
  void endsAllTimersOfASessionThatIsClosedDuringACommit() {
    holdVotes(2);
    var commit = beginWriteOfBothKeys().commitAsync();
    cluster.getScheduler().advanceTime(Duration.ofMillis(10));
    assertThat(commit).isNotDone();

    database.close();
    cluster.waitUntil("the end of the commit call", commit::isDone);

    assertThat(client.getLoop().getProcess().listRoots()).isEmpty();
  }

  @Test
  void reportsATimerThatOutlivesItsOwner() {
    EventLoop loop = cluster.getNodes().getFirst().getLoops().getFirst();
    ScopedEventLoop scope = new ScopedEventLoop(loop, "the test's owner");
    EventLoop.Timer timer = loop.schedule(LONG_DELAY_NANOS, scope::close);
    scope.close();

    assertThatThrownBy(() -> LeakChecker.waitForRelease(cluster))
        .isInstanceOf(SimulationFailure.class)
        .hasMessageContaining("node1 retains the test's owner through LeakTest$$Lambda");

    timer.cancel();
    LeakChecker.waitForRelease(cluster);
  }
}
