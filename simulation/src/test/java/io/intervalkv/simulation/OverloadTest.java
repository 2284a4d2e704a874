package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.simulation.OpenLoad.Phase;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Admission control on nodes of limited capacity. All times are simulated. */
class OverloadTest {
  /** With this cost, the cluster commits about {@link #PEAK_RATE} transactions per second. */
  private static final Duration FRAME_COST = Duration.ofNanos(200_000);

  private static final int PEAK_RATE = 1600;
  private static final int BASE_RATE = PEAK_RATE / 2;
  private static final Duration DEFAULT_TIMEOUT = DatabaseOptions.DEFAULT.timeout();

  private SimulatedCluster cluster = startSettledCluster(1, ClusterConfiguration.DEFAULT);

  @Test
  void keepsGoodputDuringBurstAndRecoversWithinOneSecond() {
    OpenLoad load = startLimitedCluster(DEFAULT_TIMEOUT);

    Phase burst = load.runPhase(3 * PEAK_RATE, 3);
    load.runPhase(BASE_RATE, 1);
    Phase recovered = load.runPhase(BASE_RATE, 1);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));

    assertThat(burst.goodputCount).isGreaterThan(3 * PEAK_RATE * 8 / 10);
    assertThat(burst.committedCount + burst.refusedCount).isEqualTo(burst.startedCount);
    assertThat(recovered.committedCount).isEqualTo(recovered.startedCount);
    assertThat(recovered.maxLatencyMillis).isLessThan(100);
    assertThat(cluster.getServerEventCount("recovery_rejections")).isZero();
  }

  @Test
  @ExpectedToFail("admission ignores deadlines, so short timeouts expire in the queues")
  void keepsGoodputWhileClientsWithShortTimeoutsOverloadIt() {
    Seeds.checkEverySeed(this::checkShortTimeouts);
  }

  private void checkShortTimeouts(int seed) {
    cluster = startSettledCluster(seed, ClusterConfiguration.DEFAULT);
    OpenLoad load = startLimitedCluster(Duration.ofMillis(150));

    load.runPhase(3 * PEAK_RATE, 1);

    assertThat(load.runPhase(3 * PEAK_RATE, 1).goodputCount).isGreaterThan(PEAK_RATE * 8 / 10);
  }

  @Test
  void keepsGoodputDuringBurstFromManySessions() {
    Seeds.checkMostSeeds(this::checkBurstFromManySessions);
  }

  private void checkBurstFromManySessions(int seed) {
    cluster = startSettledCluster(seed, ClusterConfiguration.DEFAULT);
    OpenLoad load = startLimitedCluster(DEFAULT_TIMEOUT, 100);
    long electionCount = cluster.getServerEventCount("elections_won");

    Phase burst = load.runPhase(3 * PEAK_RATE, 5);
    load.runPhase(BASE_RATE, 2);
    Phase recovered = load.runPhase(BASE_RATE, 1);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));

    assertThat(burst.goodputCount).isGreaterThan(5 * PEAK_RATE * 8 / 10);
    assertThat(burst.committedCount + burst.refusedCount).isEqualTo(burst.startedCount);
    assertThat(recovered.committedCount).isEqualTo(recovered.startedCount);
    assertThat(recovered.maxLatencyMillis).isLessThan(100);
    assertThat(cluster.getServerEventCount("elections_won")).isEqualTo(electionCount);
  }

  @Test
  void slowsClosedLoopsEquallyWithoutRefusal() {
    Seeds.checkMostSeeds(this::checkClosedLoops);
  }

  @Test
  @ExpectedToFail(
      "a burst that precedes the first threshold causes elections, which lower the goodput")
  void slowsClosedLoopsOnEverySeed() {
    Seeds.checkEverySeed(this::checkClosedLoops);
  }

  private void checkClosedLoops(int seed) {
    cluster = startSettledCluster(seed, ClusterConfiguration.DEFAULT);
    List<Throwable> errors = new ArrayList<>();
    int[] commitCounts =
        startLimitedCluster(DEFAULT_TIMEOUT, 20).startClosedLoop(1000, 3, 1, errors);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(5));

    IntSummaryStatistics statistics = Arrays.stream(commitCounts).summaryStatistics();
    assertThat(errors).isEmpty();
    assertThat(statistics.getSum()).isGreaterThan(5 * PEAK_RATE);
    assertThat(statistics.getMin()).isGreaterThan(statistics.getMax() / 2);
  }

  @Test
  void keepsGoodputIfTheLoopOfTheSessionIsTheBottleneck() {
    OpenLoad load = new OpenLoad(cluster, DEFAULT_TIMEOUT);
    // The loop then handles the replies of about 1,900 transactions per second.
    load.getClient().getLoop().setFrameCost(Duration.ofNanos(120_000));
    load.runPhase(6000, 2);

    assertThat(load.runPhase(6000, 1).committedCount).isGreaterThan(1900 * 8 / 10);
  }

  @Test
  void refusesNothingAfterOneStall() {
    OpenLoad load = startLimitedCluster(DEFAULT_TIMEOUT);

    cluster.getNodes().forEach(node -> node.getLoops().getFirst().pause(Duration.ofMillis(200)));
    Phase stalled = load.runPhase(BASE_RATE, 1);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));

    assertThat(stalled.committedCount).isEqualTo(stalled.startedCount);
  }

  /** The latency of a group commit does not depend on the load, so throttling cannot lower it. */
  @Test
  void refusesNothingWhileTheLatencyOfAllDisksFluctuates() {
    OpenLoad load = new OpenLoad(cluster, DEFAULT_TIMEOUT);
    load.runPhase(BASE_RATE, 1);

    Phase phase = load.startPhase(BASE_RATE, 4, _ -> true);
    for (int step = 0; step < 5; step++) {
      setDiskLatency(Duration.ofMillis(18));
      cluster.getScheduler().advanceTime(Duration.ofMillis(750));
      setDiskLatency(Duration.ofMillis(1));
      cluster.getScheduler().advanceTime(Duration.ofMillis(100));
    }

    assertThat(phase.committedCount).isEqualTo(phase.startedCount);
  }

  @Test
  void servesOtherShardsWhileOneShardIsFlooded() {
    Seeds.checkMostSeeds(this::checkFloodedShard);
  }

  private void checkFloodedShard(int seed) {
    ClusterConfiguration defaults = ClusterConfiguration.DEFAULT;
    cluster = startSettledCluster(seed, defaults.withSize(9, defaults.shardCount()));
    OpenLoad load = startLimitedCluster(DEFAULT_TIMEOUT);

    Phase flooded = load.startPhase(5 * PEAK_RATE, 3, shardId -> shardId == 1);
    Phase others = load.startPhase(300, 3, shardId -> shardId != 1);
    cluster.getScheduler().advanceTime(Duration.ofMillis(3100));

    assertThat(flooded.committedCount).isGreaterThan(PEAK_RATE);
    assertThat(others.committedCount).isEqualTo(others.startedCount);
    assertThat(others.maxLatencyMillis).isLessThan(100);
  }

  @Test
  void doesNotThrottleForDelayThatLoadDoesNotCause() {
    cluster = startSettledCluster(1, ClusterConfiguration.DEFAULT.withSize(12, 12));
    OpenLoad load = new OpenLoad(cluster, DEFAULT_TIMEOUT);
    load.runPhase(BASE_RATE, 1);

    varyNetworkDelays(cluster.getScheduler().createRandom());
    load.runPhase(BASE_RATE, 1);
    Phase delayed = load.runPhase(BASE_RATE, 2);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));

    assertThat(delayed.committedCount).isEqualTo(delayed.startedCount);
    assertThat(delayed.goodputCount).isGreaterThan(delayed.startedCount * 95 / 100);
  }

  @Test
  void refusesOnlyExcessOfOneSaturatedEndpoint() {
    cluster = startSettledCluster(1, ClusterConfiguration.DEFAULT.withSize(12, 12));
    OpenLoad load = new OpenLoad(cluster, DEFAULT_TIMEOUT);
    load.runPhase(PEAK_RATE, 1);

    varyNetworkDelays(cluster.getScheduler().createRandom());
    cluster
        .findLeader(1)
        .orElseThrow()
        .getLoops()
        .getFirst()
        .setFrameCost(FRAME_COST.multipliedBy(2));
    load.runPhase(PEAK_RATE, 1);
    Phase saturated = load.runPhase(PEAK_RATE, 2);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));

    // 23% of the transactions touch the slow node, which can serve most of them.
    assertThat(saturated.goodputCount).isGreaterThan(saturated.startedCount * 85 / 100);
  }

  /** No loop is saturated, so only the length of the delay shows this overload. */
  @Test
  void shedsAndRecoversIfReplicationLinksAreTheBottleneck() {
    checkBurstOverSlowLinks();
  }

  private void checkBurstOverSlowLinks() {
    cluster.getNodes().forEach(node -> node.getMachine().setReplicationNanosPerByte(12_000));
    OpenLoad load = new OpenLoad(cluster, DEFAULT_TIMEOUT);
    load.runPhase(300, 1);

    Phase burst = load.runPhase(3000, 5);
    load.runPhase(300, 2);
    Phase recovered = load.runPhase(300, 1);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));

    // The links carry about 900 transactions per second.
    assertThat(burst.goodputCount).isGreaterThan(5 * 900 / 2);
    assertThat(recovered.committedCount).isEqualTo(recovered.startedCount);
    assertThat(recovered.maxLatencyMillis).isLessThan(100);
  }

  /** The idle time lets the leaderships and the election timeouts reach their steady state. */
  static SimulatedCluster startSettledCluster(int seed, ClusterConfiguration configuration) {
    SimulatedCluster cluster = SimulatedCluster.startCluster(seed, configuration);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(25));
    return cluster;
  }

  @Test
  void keepsLeadersIfAllReplicationLinksAreSaturated() {
    Seeds.checkMostSeeds(
        seed -> {
          cluster = startSettledCluster(seed, ClusterConfiguration.DEFAULT);
          long electionCount = cluster.getServerEventCount("elections_won");
          checkBurstOverSlowLinks();
          assertThat(cluster.getServerEventCount("elections_won")).isEqualTo(electionCount);
        });
  }

  /** Every 200 ms, adds up to 12 ms each way to the links of each node. */
  private void varyNetworkDelays(RandomGenerator random) {
    cluster
        .getNodes()
        .forEach(node -> node.getMachine().setNetworkDelayNanos(random.nextLong(12_000_000)));
    cluster.getScheduler().schedule(200_000_000, () -> varyNetworkDelays(random));
  }

  private void setDiskLatency(Duration latency) {
    cluster.getNodes().forEach(node -> node.getMachine().setDiskLatencyNanos(latency.toNanos()));
  }

  private OpenLoad startLimitedCluster(Duration timeout) {
    return startLimitedCluster(timeout, 1);
  }

  private OpenLoad startLimitedCluster(Duration timeout, int sessionCount) {
    cluster.getNodes().forEach(node -> node.getLoops().getFirst().setFrameCost(FRAME_COST));
    OpenLoad load = new OpenLoad(cluster, timeout, sessionCount);
    load.runPhase(BASE_RATE, 1);
    return load;
  }
}
