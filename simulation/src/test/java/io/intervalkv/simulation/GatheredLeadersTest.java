package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The leaders of warm nodes on separate machines. Times are simulated. */
class GatheredLeadersTest {
  private static final int SHARD_COUNT = 12;

  /** With this cost, three spread shards commit {@link #PEAK_RATE} transactions per second. */
  private static final Duration FRAME_COST = Duration.ofNanos(200_000);

  private static final int PEAK_RATE = 1600;
  private static final int BASE_RATE = 200;

  /** At this rate, a node that leads all three shards is about 75% busy. */
  private static final int BUSY_RATE = 240;

  private SimulatedCluster cluster;
  private ReservationLoad load;

  @ParameterizedTest
  @CsvSource({"3, 1", "9, 1", "3, 5"})
  void gathersEachGroupOnOneNodeAndKeepsItThere(int nodeCount, int latencyMillis) {
    startLoad(1, createConfiguration(nodeCount).withLatency(Duration.ofMillis(latencyMillis)), 100);
    long electionCount = countElections();

    ReservationLoad.Results results = load.measurePeriod(Duration.ofSeconds(20));

    assertThat(results.failedCount + results.retryCount).isZero();
    assertThat(countShardsByLeader()).hasSize(nodeCount / 3);
    assertThat(countElections()).isEqualTo(electionCount);
  }

  @Test
  void gathersAfterTheDefaultWarmup() {
    startLoad(1, ClusterConfiguration.DEFAULT.withSize(3, SHARD_COUNT), 100);
    assertThat(countShardsByLeader()).hasSize(3);

    load.setRate(3000);
    ReservationLoad.Results results = load.measurePeriod(Duration.ofSeconds(14));

    assertThat(results.failedCount).isZero();
    assertThat(countShardsByLeader()).hasSize(1);
  }

  @Test
  void givesRestartedNodeOneShardUntilItIsWarm() {
    startLoad(1, createConfiguration(3).withWarmupRequestCount(4000), 200);
    load.measurePeriod(Duration.ofSeconds(8));
    SimulatedNode node = cluster.findLeader(1).orElseThrow();
    assertThat(countShardsByLeader()).containsOnlyKeys(node);

    node.kill();
    node.start();
    cluster.waitUntil(
        "the start of the warm-up",
        () ->
            node.getReplicas().stream()
                .anyMatch(replica -> replica.shardId() > 0 && replica.isCommitting()));
    ReservationLoad.Results warmup = load.measurePeriod(Duration.ofSeconds(10));
    assertThat(countShardsByLeader()).hasSize(2).containsEntry(node, 1L);
    ReservationLoad.Results afterward = load.measurePeriod(Duration.ofSeconds(30));

    assertThat(countShardsByLeader()).hasSize(1).doesNotContainKey(node);
    assertThat(warmup.failedCount + afterward.failedCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void leavesStallingHostWithinOneSecondAndWithoutAbort(int seed) {
    startLoad(seed, createConfiguration(3), 500);
    SimulatedNode leader = cluster.findLeader(1).orElseThrow();
    long electionCount = countElections();

    scheduleStalls(leader, cluster.getScheduler().createRandom());
    ReservationLoad.Results onset = load.measurePeriod(Duration.ofSeconds(1));

    assertThat(countShardsByLeader()).hasSize(1).doesNotContainKey(leader);
    ReservationLoad.Results afterward = load.measurePeriod(Duration.ofSeconds(10));
    assertThat(onset.failedCount + afterward.failedCount).isZero();
    assertThat(countElections()).isEqualTo(electionCount + SHARD_COUNT);
  }

  /** On a machine with one core, the threads of a leader delay each other. */
  @Test
  void makesFewTransfersIfTheStallsFollowTheLeadership() {
    startLoad(1, ClusterConfiguration.DEFAULT.withSize(3, SHARD_COUNT).withWarmNodes(), 20);
    scheduleLeaderStalls(cluster.getScheduler().createRandom());
    load.measurePeriod(Duration.ofSeconds(24));
    long electionCount = countElections();

    load.measurePeriod(Duration.ofSeconds(18));

    // Without the estimate of a leader's own delay, all shards move every 3 s.
    assertThat(countElections() - electionCount).isLessThanOrEqualTo(2 * SHARD_COUNT);
  }

  /**
   * Neither the saturation of the slow leader nor the backlog of its successor may spread the
   * group.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void staysGatheredAfterLeavingSaturatedMachine(int seed) {
    OpenLoad openLoad = startLimitedCluster(seed);
    openLoad.runPhase(BASE_RATE, 5);
    SimulatedNode leader = cluster.findLeader(1).orElseThrow();

    leader.getLoops().getFirst().setFrameCost(FRAME_COST.multipliedBy(3));
    openLoad.runPhase(BASE_RATE, 3);
    assertThat(countShardsByLeader()).hasSize(1).doesNotContainKey(leader);
    long electionCount = countElections();
    openLoad.runPhase(BASE_RATE, 10);

    assertThat(countElections()).isEqualTo(electionCount);
  }

  /** The backlog after a stall does not show that the leader lacks headroom. */
  @Test
  void staysGatheredAfterSingleStalls() {
    OpenLoad openLoad = startLimitedCluster(1);
    SimulatedNode leader = cluster.findLeader(1).orElseThrow();
    long electionCount = countElections();

    for (int stallMillis = 10; stallMillis <= 40; stallMillis += 10) {
      Duration stall = Duration.ofMillis(stallMillis);
      leader.getLoops().forEach(loop -> loop.pause(stall));
      openLoad.runPhase(BASE_RATE, 3);
    }

    assertThat(countElections()).isEqualTo(electionCount);
  }

  /** Each backlog keeps the loop busy for longer than a load step needs to spread the leaders. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void staysGatheredWhileBusyLeaderCatchesUp(int seed) {
    OpenLoad openLoad = startLimitedCluster(seed);
    openLoad.runPhase(BASE_RATE, 5);
    openLoad.runPhase(BUSY_RATE, 8);
    assertThat(countShardsByLeader()).hasSize(1);
    long electionCount = countElections();

    for (int stallMillis = 50; stallMillis <= 200; stallMillis += 50) {
      OpenLoad.Phase phase = openLoad.startPhase(BUSY_RATE, 3, _ -> true);
      cluster.getScheduler().advanceTime(Duration.ofMillis(500));
      openLoad.getClient().getLoop().pause(Duration.ofMillis(stallMillis));
      cluster.getScheduler().advanceTime(Duration.ofMillis(2500));

      assertThat(countElections()).as("stallMillis=%d", stallMillis).isEqualTo(electionCount);
      assertThat(phase.refusedCount).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void spreadsBeforeLoadStepIsRefusedAndGathersAfterIt(int seed) {
    OpenLoad openLoad = startLimitedCluster(seed);
    long electionCount = countElections();
    long transferCount = cluster.getServerEventCount(CounterNames.LEADERSHIP_TRANSFERS);

    OpenLoad.Phase step = openLoad.startPhase(1200, 8, _ -> true);
    cluster.getScheduler().advanceTime(Duration.ofMillis(150));
    assertThat(cluster.getServerEventCount(CounterNames.LEADERSHIP_TRANSFERS))
        .isEqualTo(transferCount + 2);
    cluster.getScheduler().advanceTime(Duration.ofMillis(7850));
    assertThat(countElections()).isEqualTo(electionCount + 2);
    assertThat(countShardsByLeader()).hasSize(3);
    openLoad.runPhase(BASE_RATE, 8);

    System.out.println("slowest transaction of the step: " + step.maxLatencyMillis + " ms");
    assertThat(step.committedCount).isEqualTo(step.startedCount);
    assertThat(step.maxLatencyMillis).isLessThan(350);
    assertThat(countShardsByLeader()).hasSize(1);
  }

  /** The limits are those of {@link OverloadTest}, whose leaders start spread. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void keepsGoodputOfAllNodesDuringBurst(int seed) {
    OpenLoad openLoad = startLimitedCluster(seed);

    OpenLoad.Phase burst = openLoad.runPhase(3 * PEAK_RATE, 3);
    openLoad.runPhase(PEAK_RATE / 2, 1);
    OpenLoad.Phase recovered = openLoad.runPhase(PEAK_RATE / 2, 1);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));

    assertThat(burst.goodputCount).isGreaterThan(3 * PEAK_RATE * 8 / 10);
    assertThat(burst.committedCount + burst.refusedCount).isEqualTo(burst.startedCount);
    assertThat(recovered.committedCount).isEqualTo(recovered.startedCount);
    assertThat(recovered.maxLatencyMillis).isLessThan(100);
  }

  @ParameterizedTest
  @CsvSource({
    "KILL, 60",
    "PAUSE, 150",
    "ISOLATION, 150",
    "NO_INBOUND, 150",
    "SLOW_DISK, 150",
    "LINK_DELAY_25_MS, 250",
    "LINK_DELAY_100_MS, 150",
    "SLOW_CPU, 250"
  })
  void failsOverWholeGroupWithoutSecondWave(FailoverTest.Fault fault, long maxLatencyMillis) {
    for (int seed = 1; seed <= 3; seed++) {
      startLoad(seed, createConfiguration(3), 50);
      load.measurePeriod(Duration.ofSeconds(12));
      load.setRate(1000);
      load.measurePeriod(Duration.ofMillis(500));
      SimulatedNode leader = cluster.findLeader(1).orElseThrow();
      assertThat(countShardsByLeader()).containsOnlyKeys(leader);

      FailoverTest.injectFault(cluster, leader, fault);
      ReservationLoad.Results failover = load.measurePeriod(Duration.ofMillis(400));
      ReservationLoad.Results afterward = load.measurePeriod(Duration.ofSeconds(3));

      System.out.printf(
          "%s: slowest transaction %d ms, then %d%n",
          fault, failover.computeLatencyMillis(1), afterward.computeLatencyMillis(1));
      assertThat(failover.computeLatencyMillis(1)).isLessThanOrEqualTo(maxLatencyMillis);
      assertThat(afterward.computeLatencyMillis(1)).isLessThanOrEqualTo(50);
      assertThat(failover.failedCount + afterward.failedCount).isZero();
      assertThat(countShardsByLeader()).hasSize(1).doesNotContainKey(leader);
    }
  }

  private static ClusterConfiguration createConfiguration(int nodeCount) {
    ClusterConfiguration defaults = ClusterConfiguration.DEFAULT.withWarmNodes();
    return new ClusterConfiguration(
        Collections.nCopies(nodeCount, 2),
        SHARD_COUNT,
        3,
        defaults.networkLatency(),
        defaults.diskLatency(),
        defaults.rowCacheBytes(),
        defaults.tuning());
  }

  private void startLoad(int seed, ClusterConfiguration configuration, int rate) {
    cluster = SimulatedCluster.startCluster(seed, configuration);
    load = new ReservationLoad(cluster, rate);
    load.measurePeriod(Duration.ofSeconds(8));
  }

  /** Returns the load of three gathered shards, of which one node commits 550 per second. */
  private OpenLoad startLimitedCluster(int seed) {
    cluster = OverloadTest.startSettledCluster(seed, ClusterConfiguration.DEFAULT.withWarmNodes());
    cluster.getNodes().forEach(node -> node.getLoops().getFirst().setFrameCost(FRAME_COST));
    OpenLoad openLoad = new OpenLoad(cluster, DatabaseOptions.DEFAULT.timeout());
    openLoad.runPhase(BASE_RATE, 2);
    assertThat(countShardsByLeader()).hasSize(1);
    return openLoad;
  }

  /** Stops {@code node} for 20% of the time, in stalls of 2 to 30 ms. */
  private void scheduleStalls(SimulatedNode node, RandomGenerator random) {
    long stallNanos = random.nextLong(2_000_000, 30_000_000);
    node.getLoops().forEach(loop -> loop.pause(Duration.ofNanos(stallNanos)));
    cluster
        .getScheduler()
        .schedule(stallNanos + random.nextLong(128_000_000), () -> scheduleStalls(node, random));
  }

  /** Stops the present leader of shard 1 for a third of the time, in stalls of 2 to 10 ms. */
  private void scheduleLeaderStalls(RandomGenerator random) {
    Duration stall = Duration.ofNanos(random.nextLong(2_000_000, 10_000_000));
    cluster.findLeader(1).ifPresent(node -> node.getLoops().forEach(loop -> loop.pause(stall)));
    cluster
        .getScheduler()
        .schedule(
            stall.toNanos() + random.nextLong(24_000_000), () -> scheduleLeaderStalls(random));
  }

  private long countElections() {
    return cluster.getServerEventCount(CounterNames.ELECTIONS_WON);
  }

  private Map<SimulatedNode, Long> countShardsByLeader() {
    return cluster.findLatestMap().orElseThrow().getDataShards().stream()
        .map(shard -> cluster.findLeader(shard.shardId()).orElseThrow())
        .collect(Collectors.groupingBy(node -> node, Collectors.counting()));
  }
}
