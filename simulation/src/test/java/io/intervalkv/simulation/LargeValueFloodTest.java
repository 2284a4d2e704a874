package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.OpenLoad.Phase;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Large writes beyond the capacity of the replication links. All times are simulated. */
class LargeValueFloodTest {
  private static final int VALUE_BYTES = 2 << 20;
  private static final int FLOOD_RATE = 100;
  private static final int FLOOD_SECONDS = 1;
  private static final int CONTENDED_KEY_COUNT = 8;
  private static final int CONTENDED_RATE = 80;

  /** One value takes 84 ms, and one fragment 10 ms. */
  private static final int LINK_NANOS_PER_BYTE = 40;

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private record FloodResult(Phase small, Phase large) {}

  private SimulatedCluster cluster;

  /** Nodes that have just started have longer election timeouts, and no measurements. */
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "1, 25", "2, 25"})
  void keepsSmallTransactionsFastAndRefusesTheExcessOfLargeOnes(int seed, int idleSeconds) {
    FloodResult result = runFlood(seed, idleSeconds);
    Phase small = result.small();
    Phase large = result.large();

    assertThat(small.committedCount).isEqualTo(small.startedCount);
    assertThat(small.maxLatencyMillis).isLessThan(80);
    assertThat(large.committedCount).isGreaterThan(30);
    assertThat(large.refusedCount).isPositive();
    assertThat(large.committedCount + large.refusedCount)
        .isGreaterThan(large.startedCount * 9 / 10);
  }

  @Test
  @ExpectedToFail(
      value = "Conflicting small transactions commit in turn, and each waits behind fragments",
      withExceptions = AssertionError.class)
  void keepsConflictingSmallTransactionsFast() {
    for (int seed = 1; seed <= 3; seed++) {
      OpenLoad load = startSmallLoad(seed, /* idleSeconds= */ 25);
      startFlood();

      Phase small = load.startContendedPhase(CONTENDED_RATE, FLOOD_SECONDS, CONTENDED_KEY_COUNT);
      cluster.getScheduler().advanceTime(TIMEOUT.plusSeconds(FLOOD_SECONDS));

      assertThat(small.maxLatencyMillis).as("seed %d", seed).isLessThan(80);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 25})
  void commitsLargeTransactionsOfManySessionsInTurn(int idleSeconds) {
    startCluster(1, idleSeconds);
    cluster.getNodes().forEach(node -> node.getMachine().setReplicationNanosPerByte(100));
    List<Throwable> errors = new ArrayList<>();
    int[] commitCounts =
        new OpenLoad(cluster, Duration.ofSeconds(4), 60).startClosedLoop(60, 12, 33_000, errors);
    cluster.getScheduler().advanceTime(Duration.ofMillis(4500));

    assertThat(errors).isEmpty();
    assertThat(commitCounts).doesNotContain(0, 1);
  }

  /**
   * The batches of a bulk load collect at its slowest node, which each repetition slows further.
   */
  @Test
  void repeatsReservationsRarelyAfterALongWait() {
    startCluster(1, /* idleSeconds= */ 0);
    cluster.getNodes().forEach(node -> node.getMachine().setReplicationNanosPerByte(400));
    List<Throwable> errors = new ArrayList<>();
    int[] commitCounts =
        new OpenLoad(cluster, Duration.ofMinutes(2), 10).startClosedLoop(300, 1, 300_000, errors);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(4));
    long refusalCount = cluster.getServerEventCount("requests_overloaded");
    int commitCount = IntStream.of(commitCounts).sum();

    cluster.getScheduler().advanceTime(Duration.ofSeconds(4));

    // A fixed backoff causes about 4 refusals per batch and second.
    assertThat(cluster.getServerEventCount("requests_overloaded") - refusalCount)
        .isLessThan(2 * 300 * 4);
    assertThat(IntStream.of(commitCounts).sum() - commitCount).isGreaterThan(80);
    assertThat(errors).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A transfer and the successor's first entry wait behind the entries of other shards",
      withExceptions = AssertionError.class)
  void transfersALeadershipQuicklyOverASaturatedLink() {
    startCluster(1, /* idleSeconds= */ 0);
    cluster.getNodes().forEach(node -> node.getMachine().setReplicationNanosPerByte(400));
    new OpenLoad(cluster, Duration.ofMinutes(2), 10)
        .startClosedLoop(300, 1, 300_000, new ArrayList<>());
    cluster.getScheduler().advanceTime(Duration.ofSeconds(2));
    SimulatedNode source = cluster.findLeader(1).orElseThrow();

    var _ = source.drainLeaderships();
    cluster.waitUntil("the transfer", () -> cluster.findLeader(1).isEmpty());
    cluster.getScheduler().advanceTime(Duration.ofMillis(250));

    assertThat(cluster.findLeader(1)).isPresent().get().isNotEqualTo(source);
  }

  private OpenLoad startSmallLoad(int seed, int idleSeconds) {
    startCluster(seed, idleSeconds);
    cluster
        .getNodes()
        .forEach(node -> node.getMachine().setReplicationNanosPerByte(LINK_NANOS_PER_BYTE));
    OpenLoad load = new OpenLoad(cluster, DatabaseOptions.DEFAULT.timeout());
    load.runPhase(200, 1);
    return load;
  }

  private FloodResult runFlood(int seed, int idleSeconds) {
    OpenLoad load = startSmallLoad(seed, idleSeconds);
    Phase large = startFlood();
    Phase small = load.runPhase(200, FLOOD_SECONDS);
    cluster.getScheduler().advanceTime(TIMEOUT.plusMillis(200));
    return new FloodResult(small, large);
  }

  private void startCluster(int seed, int idleSeconds) {
    cluster = SimulatedCluster.startCluster(seed, ClusterConfiguration.DEFAULT);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(idleSeconds));
  }

  private Phase startFlood() {
    SimulatedClient client = cluster.startClient();
    Database database =
        cluster.waitForResult(client.connect(DatabaseOptions.DEFAULT.withTimeout(TIMEOUT)));
    byte[] value = new byte[VALUE_BYTES];
    Phase phase = new Phase();
    for (; phase.startedCount < FLOOD_RATE * FLOOD_SECONDS; phase.startedCount++) {
      Key key = Key.of("large" + phase.startedCount);
      client
          .getLoop()
          .schedule(
              phase.startedCount * 1_000_000_000L / FLOOD_RATE,
              () -> writeValue(database, key, value, phase));
    }
    return phase;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback counts each result.
  private static void writeValue(Database database, Key key, byte[] value, Phase phase) {
    database
        .runTransactionAsync(
            transaction ->
                transaction
                    .getAllVersionedAsync(List.of(key))
                    .thenRun(() -> transaction.put(key, value)))
        .whenComplete(
            (_, error) -> {
              phase.committedCount += error == null ? 1 : 0;
              phase.refusedCount += OpenLoad.isRefusal(error) ? 1 : 0;
            });
  }
}
