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
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Admission control on nodes of limited capacity. All times are simulated. With an odd seed the
 * load starts with the cluster, and with an even one after its election timeouts have settled.
 */
@ParameterizedClass
@ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
class OverloadTest {
  /** With this cost, the cluster commits about {@link #PEAK_RATE} transactions per second. */
  private static final Duration FRAME_COST = Duration.ofNanos(200_000);

  private static final int PEAK_RATE = 1600;
  private static final int BASE_RATE = PEAK_RATE / 2;
  private static final Duration DEFAULT_TIMEOUT = DatabaseOptions.DEFAULT.timeout();

  private final int seed;
  private SimulatedCluster cluster;

  OverloadTest(int seed) {
    this.seed = seed;
    cluster = startCluster(seed, ClusterConfiguration.DEFAULT);
  }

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
  void keepsGoodputWhileClientsWithShortTimeoutsOverloadIt() {
    OpenLoad load = startLimitedCluster(Duration.ofMillis(150));

    Phase onset = load.runPhase(3 * PEAK_RATE, 1);
    Phase burst = load.runPhase(3 * PEAK_RATE, 1);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));

    assertThat(burst.goodputCount).isGreaterThan(PEAK_RATE * 8 / 10);
    // A commit that waits for a key can still outlast such a timeout.
    assertThat(onset.unknownCount + burst.unknownCount).isLessThan(2 * PEAK_RATE / 200);
  }

  @Test
  void keepsGoodputDuringBurstFromManySessions() {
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
    long electionCount = cluster.getServerEventCount("elections_won");
    List<Throwable> errors = new ArrayList<>();
    int[] commitCounts =
        startLimitedCluster(DEFAULT_TIMEOUT, 20).startClosedLoop(1000, 3, 1, errors);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(5));

    IntSummaryStatistics statistics = Arrays.stream(commitCounts).summaryStatistics();
    assertThat(errors).isEmpty();
    assertThat(statistics.getSum()).isGreaterThan(5 * PEAK_RATE);
    assertThat(statistics.getMin()).isGreaterThan(statistics.getMax() / 2);
    assertThat(cluster.getServerEventCount("elections_won")).isEqualTo(electionCount);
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
  void servesALoadStepThatBeginsWithStallsOfAllDisks() {
    assertGoodputAfterStep(/* sessionCount= */ 1, /* minMillis= */ 1, /* maxMillis= */ 120);
  }

  @Test
  void servesALoadStepOfQuietSessionsThatBeginsWithSlowDisks() {
    assertGoodputAfterStep(/* sessionCount= */ 10, /* minMillis= */ 25, /* maxMillis= */ 65);
  }

  /** The sessions learn their usual latency before that of the disks rises to the given range. */
  private void assertGoodputAfterStep(int sessionCount, int minMillis, int maxMillis) {
    cluster = startCluster(seed, ClusterConfiguration.DEFAULT.withSize(3, 12));
    OpenLoad load = new OpenLoad(cluster, DEFAULT_TIMEOUT, sessionCount);
    load.runPhase(300, 3);

    varyDiskLatency(cluster.getScheduler().createRandom(), minMillis, maxMillis);
    load.runPhase(BASE_RATE, 6);
    Phase delayed = load.runPhase(BASE_RATE, 2);

    assertThat(delayed.goodputCount).isGreaterThan(delayed.startedCount * 7 / 10);
  }

  @Test
  void servesOtherShardsWhileOneShardIsFlooded() {
    ClusterConfiguration defaults = ClusterConfiguration.DEFAULT;
    cluster = startCluster(seed, defaults.withSize(9, defaults.shardCount()));
    OpenLoad load = startLimitedCluster(DEFAULT_TIMEOUT);
    // An unfinished transaction with shard 1 would hold its keys on the other shards.
    cluster.getScheduler().advanceTime(Duration.ofMillis(100));

    Phase flooded = load.startPhase(5 * PEAK_RATE, 3, shardId -> shardId == 1);
    Phase others = load.startPhase(300, 3, shardId -> shardId != 1);
    cluster.getScheduler().advanceTime(Duration.ofMillis(3100));

    assertThat(flooded.committedCount).isGreaterThan(PEAK_RATE);
    assertThat(others.committedCount).isEqualTo(others.startedCount);
    assertThat(others.maxLatencyMillis).isLessThan(100);
  }

  @Test
  void doesNotThrottleForDelayThatLoadDoesNotCause() {
    cluster = startCluster(seed, ClusterConfiguration.DEFAULT.withSize(12, 12));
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
    cluster = startCluster(seed, ClusterConfiguration.DEFAULT.withSize(12, 12));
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
    long electionCount = cluster.getServerEventCount("elections_won");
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
    assertThat(cluster.getServerEventCount("elections_won")).isEqualTo(electionCount);
  }

  private static SimulatedCluster startCluster(int seed, ClusterConfiguration configuration) {
    return seed % 2 == 0
        ? startSettledCluster(seed, configuration)
        : SimulatedCluster.startCluster(seed, configuration);
  }

  /** The idle time lets the leaderships and the election timeouts reach their steady state. */
  static SimulatedCluster startSettledCluster(int seed, ClusterConfiguration configuration) {
    SimulatedCluster cluster = SimulatedCluster.startCluster(seed, configuration);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(25));
    return cluster;
  }

  /** Every 200 ms, adds up to 12 ms each way to the links of each node. */
  private void varyNetworkDelays(RandomGenerator random) {
    cluster
        .getNodes()
        .forEach(node -> node.getMachine().setNetworkDelayNanos(random.nextLong(12_000_000)));
    cluster.getScheduler().schedule(200_000_000, () -> varyNetworkDelays(random));
  }

  /** Draws the latency of all disks every 60 ms. One draw in ten is {@code minMillis}. */
  private void varyDiskLatency(RandomGenerator random, int minMillis, int maxMillis) {
    int millis = random.nextInt(10) == 0 ? minMillis : random.nextInt(minMillis, maxMillis);
    setDiskLatency(Duration.ofMillis(millis));
    cluster
        .getScheduler()
        .schedule(60_000_000, () -> varyDiskLatency(random, minMillis, maxMillis));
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
