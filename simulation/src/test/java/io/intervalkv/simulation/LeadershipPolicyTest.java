package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.runtime.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Where the leaders of nodes on separate machines go, with default settings. Times are simulated.
 */
class LeadershipPolicyTest {
  private static final int SHARD_COUNT = 12;
  private static final Duration SETTLING_TIME = Duration.ofSeconds(10);
  private static final ClusterConfiguration CONFIGURATION =
      ClusterConfiguration.DEFAULT.withSize(3, SHARD_COUNT);

  private SimulatedCluster cluster;
  private ReservationLoad load;
  private Set<SimulatedNode> stealingNodes = Set.of();

  enum Impairment {
    CPU_STEAL,
    SLOW_SYNC,
    SLOW_LINK
  }

  /** None of these is severe enough for a failover. Each node has three loops. */
  @ParameterizedTest
  @EnumSource
  void movesLeadersOfImpairedNodesTogether(Impairment impairment) {
    int indirectRunCount = 0;
    for (int seed = 1; seed <= 3 + indirectRunCount; seed++) {
      indirectRunCount += checkImpairment(seed, impairment) ? 1 : 0;
      assertThat(indirectRunCount).as("runs with a transfer to an impaired node").isLessThan(3);
    }
  }

  /** Returns whether a shard moved to an impaired node first. */
  private boolean checkImpairment(int seed, Impairment impairment) {
    startLoad(
        seed,
        new ClusterConfiguration(
            List.of(3, 3, 3),
            SHARD_COUNT,
            3,
            CONFIGURATION.networkLatency(),
            CONFIGURATION.diskLatency(),
            CONFIGURATION.rowCacheBytes(),
            CONFIGURATION.tuning()),
        200);
    SimulatedNode leader = cluster.findLeader(1).orElseThrow();
    SimulatedNode healthy =
        cluster.getNodes().stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();
    List<SimulatedNode> impaired =
        cluster.getNodes().stream().filter(node -> !node.equals(healthy)).toList();
    Map<Machine, LongSummaryStatistics> transferNanos = observeTransfers();
    long electionCount = countUnplannedElections();
    List<Machine> transferTargets = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (frame.message() instanceof PeerFrame.Handover) {
                transferTargets.add(frame.target());
              }
            });

    switch (impairment) {
      case CPU_STEAL -> stealingNodes = Set.copyOf(impaired);
      case SLOW_SYNC -> impaired.forEach(node -> node.getMachine().setDiskLatencyNanos(10_000_000));
      case SLOW_LINK -> leader.getMachine().setNetworkDelayNanos(2_000_000);
    }
    ReservationLoad.Results results = load.measurePeriod(Duration.ofSeconds(5));

    List<SimulatedNode> sources = impairment == Impairment.SLOW_LINK ? List.of(leader) : impaired;
    assertThat(countShardsByLeader().keySet()).doesNotContainAnyElementsOf(sources);
    assertThat(transferNanos).hasSameSizeAs(sources);
    for (SimulatedNode source : sources) {
      LongSummaryStatistics sourceNanos = transferNanos.get(source.getMachine());
      // Steal is random, so one node can receive shards a second before it measures its own.
      int receivedCount =
          impairment == Impairment.CPU_STEAL
              ? Collections.frequency(transferTargets, source.getMachine())
              : 0;
      assertThat(sourceNanos.getCount()).isEqualTo(SHARD_COUNT / 3 + receivedCount);
      assertThat(Duration.ofNanos(sourceNanos.getMax() - sourceNanos.getMin()))
          .isLessThan(Duration.ofMillis(50));
    }
    assertThat(results.failedCount).isZero();
    assertThat(countUnplannedElections()).isEqualTo(electionCount);
    return !Collections.disjoint(transferTargets, transferNanos.keySet());
  }

  @Test
  void lowersTailLatencyWhileStealMovesBetweenNodes() {
    long preferredMillis = measureTailUnderMovingSteal(CONFIGURATION.withPreferredLeaders());
    long healthyMillis = measureTailUnderMovingSteal(CONFIGURATION);

    System.out.println(
        "p90 in ms with preferred leaders: " + preferredMillis + ", by health: " + healthyMillis);
    assertThat(healthyMillis).isLessThan(preferredMillis * 3 / 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void keepsLeadersSpreadOverEqualNodes(int latencyMillis) {
    startLoad(CONFIGURATION.withLatency(Duration.ofMillis(latencyMillis)), 100);
    Map<Machine, LongSummaryStatistics> transferNanos = observeTransfers();

    load.measurePeriod(Duration.ofSeconds(20));

    assertThat(transferNanos).isEmpty();
    assertThat(countShardsByLeader().values()).containsExactly(4L, 4L, 4L);
  }

  /** An outlier would make one disk four times slower than the others, which moves its leaders. */
  @ParameterizedTest
  @ValueSource(ints = {25, 50})
  void keepsLeadersOnEquallySlowDisks(int latencyMillis) {
    startLoad(CONFIGURATION.withSize(3, 3), 30);
    checkEquallySlowDisks(latencyMillis);
  }

  @Test
  void keepsSettledLeadersOnEquallySlowDisks() {
    for (int seed = 1; seed <= 6; seed++) {
      startLoad(OverloadTest.startSettledCluster(seed, CONFIGURATION.withSize(3, 3)), 30);
      checkEquallySlowDisks(50);
    }
  }

  private void checkEquallySlowDisks(int latencyMillis) {
    cluster.getScheduler().disableLatencyOutliers();
    long electionCount = cluster.getServerEventCount(CounterNames.ELECTIONS_WON);

    for (SimulatedNode node : cluster.getNodes()) {
      node.getMachine().setDiskLatencyNanos(TimeUnit.MILLISECONDS.toNanos(latencyMillis));
    }

    assertThat(load.measurePeriod(Duration.ofSeconds(30)).failedCount).isZero();
    assertThat(cluster.getServerEventCount(CounterNames.ELECTIONS_WON)).isEqualTo(electionCount);
  }

  @Test
  void usesAllNodesOfEachGroup() {
    startLoad(CONFIGURATION.withSize(9, SHARD_COUNT), 100);

    assertThat(countShardsByLeader()).hasSize(9);
  }

  @Test
  void servesLoadStepThatWouldSaturateOneNode() {
    startLoad(CONFIGURATION, 100);
    cluster
        .getNodes()
        .forEach(node -> node.getLoops().getFirst().setFrameCost(Duration.ofNanos(100_000)));
    load.measurePeriod(Duration.ofSeconds(3));
    Map<Machine, LongSummaryStatistics> transferNanos = observeTransfers();

    load.setRate(900);
    ReservationLoad.Results results = load.measurePeriod(Duration.ofSeconds(16));

    assertThat(results.failedCount).isZero();
    assertThat(transferNanos).isEmpty();
    assertThat(countShardsByLeader().values()).containsExactly(4L, 4L, 4L);
  }

  @ParameterizedTest
  @CsvSource({
    "KILL, 60",
    "PAUSE, 150",
    "ISOLATION, 150",
    "NO_INBOUND, 150",
    "SLOW_DISK, 150",
    "LINK_DELAY_25_MS, 250",
    "LINK_DELAY_100_MS, 250",
    "SLOW_CPU, 250"
  })
  void failsOverAllShardsWithoutSecondWave(FailoverTest.Fault fault, long maxLatencyMillis) {
    checkFailover(1, fault, maxLatencyMillis);
  }

  /** The detection of these faults depends most on the seed. */
  @ParameterizedTest
  @EnumSource(names = {"SLOW_CPU", "LINK_DELAY_25_MS"})
  void failsOverFromSlowLeaderOnFurtherSeeds(FailoverTest.Fault fault) {
    for (int seed = 2; seed <= 4; seed++) {
      checkFailover(seed, fault, 250);
    }
  }

  private void checkFailover(int seed, FailoverTest.Fault fault, long maxLatencyMillis) {
    startLoad(seed, CONFIGURATION, 50);
    load.measurePeriod(SETTLING_TIME);
    load.setRate(1000);
    load.measurePeriod(Duration.ofMillis(500));
    SimulatedNode leader = cluster.findLeader(1).orElseThrow();
    long electionCount = countUnplannedElections();

    FailoverTest.injectFault(cluster, leader, fault);
    ReservationLoad.Results failover = load.measurePeriod(Duration.ofMillis(400));
    ReservationLoad.Results afterward = load.measurePeriod(Duration.ofSeconds(4));

    System.out.println(
        fault
            + ": slowest transaction "
            + failover.computeLatencyMillis(1)
            + " ms, then "
            + afterward.computeLatencyMillis(1));
    assertThat(failover.computeLatencyMillis(1)).isLessThanOrEqualTo(maxLatencyMillis);
    assertThat(afterward.computeLatencyMillis(1)).isLessThanOrEqualTo(50);
    assertThat(failover.failedCount + afterward.failedCount).isZero();
    assertThat(countUnplannedElections() - electionCount).isLessThanOrEqualTo(SHARD_COUNT / 3 + 1);
    assertThat(countShardsByLeader()).doesNotContainKey(leader);
  }

  private long measureTailUnderMovingSteal(ClusterConfiguration configuration) {
    startLoad(configuration, 100);
    for (int index = 0; index < 3; index++) {
      SimulatedNode node = cluster.getNodes().get(index);
      cluster
          .getScheduler()
          .schedule(TimeUnit.SECONDS.toNanos(15L * index), () -> stealingNodes = Set.of(node));
    }
    return load.measurePeriod(Duration.ofSeconds(45)).computeLatencyMillis(0.9);
  }

  private void startLoad(ClusterConfiguration configuration, int rate) {
    startLoad(1, configuration, rate);
  }

  private void startLoad(int seed, ClusterConfiguration configuration, int rate) {
    startLoad(SimulatedCluster.startCluster(seed, configuration), rate);
  }

  private void startLoad(SimulatedCluster startedCluster, int rate) {
    cluster = startedCluster;
    load = new ReservationLoad(cluster, rate);
    cluster.getNodes().forEach(node -> scheduleSteal(node, cluster.getScheduler().createRandom()));
    load.measurePeriod(SETTLING_TIME);
  }

  /** Takes 20% of the time of a node in {@link #stealingNodes}, in stalls of up to 20 ms. */
  private void scheduleSteal(SimulatedNode node, RandomGenerator random) {
    if (stealingNodes.contains(node)) {
      Duration stall = Duration.ofNanos(random.nextLong(20_000_000));
      node.getLoops().forEach(loop -> loop.pause(stall));
    }
    cluster
        .getScheduler()
        .schedule(random.nextLong(100_000_000), () -> scheduleSteal(node, random));
  }

  /** Returns the times of the later transfers, by their source. */
  private Map<Machine, LongSummaryStatistics> observeTransfers() {
    Map<Machine, LongSummaryStatistics> transferNanos = new HashMap<>();
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (frame.message() instanceof PeerFrame.Handover) {
                transferNanos
                    .computeIfAbsent(frame.source(), _ -> new LongSummaryStatistics())
                    .accept(cluster.getScheduler().getNowNanos());
              }
            });
    return transferNanos;
  }

  private long countUnplannedElections() {
    return cluster.getServerEventCount(CounterNames.ELECTIONS_WON)
        - cluster.getServerEventCount(CounterNames.LEADERSHIP_TRANSFERS);
  }

  private Map<SimulatedNode, Long> countShardsByLeader() {
    return IntStream.rangeClosed(1, SHARD_COUNT)
        .mapToObj(shardId -> cluster.findLeader(shardId).orElseThrow())
        .collect(Collectors.groupingBy(node -> node, Collectors.counting()));
  }
}
