package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.raft.RaftMessage;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Collections;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A planned transfer of all shards of a node under load. All times are simulated. */
class TransferLoadTest {
  private static final int SHARD_COUNT = 12;
  private static final Duration PERIOD = Duration.ofMillis(600);

  enum Fault {
    SOURCE_POWER_LOSS,
    TARGET_POWER_LOSS,
    TARGET_KILL,
    LOST_HANDOVER,
    LOST_TIMEOUT_NOW
  }

  private SimulatedCluster cluster;
  private ReservationLoad load;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void movesShardsTogetherWithoutAbort(int seed) {
    startLoad(seed);
    load.measurePeriod(PERIOD);

    checkTransfer(seed);
  }

  /** Outliers alone make the maxima of two runs differ by over 10 ms. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void addsUnderTenMillisecondsWithoutAbortOrRefusal(int seed) {
    startLoadWithoutOutliers(seed);
    long controlMicros = Collections.max(load.measurePeriod(PERIOD).latenciesMicros);
    long controlRefusalCount = cluster.getServerEventCount("keys_overloaded");
    startLoadWithoutOutliers(seed);

    ReservationLoad.Results results = checkTransfer(seed);

    assertThat(Collections.max(results.latenciesMicros)).isLessThan(controlMicros + 10_000);
    assertThat(cluster.getServerEventCount("keys_overloaded"))
        .isLessThanOrEqualTo(controlRefusalCount);
  }

  private ReservationLoad.Results checkTransfer(int seed) {
    SimulatedNode source = cluster.findLeader(1 + (seed - 1) % SHARD_COUNT).orElseThrow();
    LongSummaryStatistics transferNanos = new LongSummaryStatistics();
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (frame.message() instanceof PeerFrame.Handover) {
                transferNanos.accept(cluster.getScheduler().getNowNanos());
              }
            });

    CompletableFuture<Void> drained = source.drainLeaderships();
    ReservationLoad.Results results = load.measurePeriod(PERIOD);

    assertThat(drained).isDone();
    assertThat(cluster.getServerEventCount("leader_states_inherited")).isEqualTo(SHARD_COUNT / 3);
    assertThat(Duration.ofNanos(transferNanos.getMax() - transferNanos.getMin()))
        .isLessThan(Duration.ofMillis(1));
    assertThat(results.retryCount + results.failedCount).isZero();
    assertThat(cluster.getServerEventCount("resolutions")).isZero();
    return results;
  }

  @ParameterizedTest
  @EnumSource
  void failsOverIfTransferBreaks(Fault fault) {
    for (int seed = 1; seed <= 3; seed++) {
      checkBrokenTransfer(seed, fault);
    }
  }

  private void checkBrokenTransfer(int seed, Fault fault) {
    startLoad(seed);
    SimulatedNode source = cluster.findLeader(1).orElseThrow();
    AtomicBoolean isInjected = new AtomicBoolean();
    cluster
        .getNetwork()
        .holdFrames(
            frame -> {
              boolean isTrigger =
                  fault == Fault.LOST_HANDOVER
                      ? frame.message() instanceof PeerFrame.Handover
                      : frame.message() instanceof PeerFrame.RaftFrame raftFrame
                          && raftFrame.message() instanceof RaftMessage.TimeoutNow
                          && raftFrame.shardId() == 1;
              if (!isTrigger || isInjected.getAndSet(true)) {
                return false;
              }
              SimulatedNode target =
                  cluster.getNodes().stream()
                      .filter(node -> node.getMachine().equals(frame.target()))
                      .findFirst()
                      .orElseThrow();
              switch (fault) {
                case SOURCE_POWER_LOSS -> cluster.getScheduler().schedule(0, source::cutPower);
                case TARGET_POWER_LOSS -> cluster.getScheduler().schedule(0, target::cutPower);
                case TARGET_KILL -> cluster.getScheduler().schedule(0, target::kill);
                case LOST_HANDOVER, LOST_TIMEOUT_NOW -> {}
              }
              return true;
            });

    var _ = source.drainLeaderships();
    ReservationLoad.Results results = load.measurePeriod(PERIOD);

    System.out.println(fault + ": slowest transaction " + results.computeLatencyMillis(1) + " ms");
    assertThat(isInjected).isTrue();
    assertThat(results.failedCount).isZero();
    assertThat(results.computeLatencyMillis(1)).isLessThanOrEqualTo(150);
    // With outliers, one period in 60 has a transaction of 30 ms or more without any fault.
    cluster.getScheduler().disableLatencyOutliers();
    assertThat(load.measurePeriod(PERIOD.multipliedBy(6)).computeLatencyMillis(1)).isLessThan(25);
  }

  private void startLoadWithoutOutliers(int seed) {
    startLoad(seed);
    cluster.getScheduler().disableLatencyOutliers();
    load.measurePeriod(PERIOD);
  }

  private void startLoad(int seed) {
    cluster =
        SimulatedCluster.startCluster(seed, ClusterConfiguration.DEFAULT.withSize(3, SHARD_COUNT));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(25));
    load = new ReservationLoad(cluster, 1000);
    load.measurePeriod(PERIOD);
  }
}
