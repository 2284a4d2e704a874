package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SimulationTest {
  private static final int SEED_COUNT = 120;
  private static final int OVERLOAD_SEED_COUNT = 12;
  private static final int FEED_SEED_COUNT = 12;
  private static final int DETERMINISM_SEED_COUNT = 6;

  /** Prints the summary that {@link #givesSameTraceInAnotherJvm} compares. */
  public static void main(String[] arguments) {
    System.out.print(summarizeDeterminismSeeds());
  }

  private static String summarizeDeterminismSeeds() {
    return SimulationRunner.runSeeds(1, DETERMINISM_SEED_COUNT, _ -> {}).formatSummary();
  }

  /**
   * A change to the code changes what a seed does, so each of these bugs also has a scripted test.
   */
  @ParameterizedTest
  @ValueSource(
      longs = {
        920,
        1008,
        1165,
        2475,
        2594,
        2992,
        3169,
        4051,
        4527,
        4840,
        5430,
        6543,
        8474,
        10961,
        13389,
        13741,
        16612,
        16657,
        16766,
        25184,
        30232,
        38570,
        41037,
        41516,
        55438,
        60269,
        78707,
        105793,
        111091,
        111300,
        148015,
        152965,
        401858,
        470822,
        1362603,
        3300044,
        3301466,
        3303769,
        94_001_841,
        94_002_325,
        95_004_048,
        95_008_565
      })
  void passesSeedThatOnceFailed(long seed) {
    assertThat(Simulation.runSeed(seed, null).failure()).isNull();
  }

  /** See journal/bugs/prepare-without-a-waiting-slot.md. */
  @Test
  @ExpectedToFail(
      value = "each final write aborts with SHARD_UNAVAILABLE",
      withExceptions = AssertionError.class)
  void passesSeedWithoutASlotToWaitForProbes() {
    assertThat(Simulation.runSeed(98_008_879, null).failure()).isNull();
  }

  @Test
  void passesFixedSeedsAndReachesRarePaths() {
    Collection<String> failures = new ConcurrentLinkedQueue<>();
    SimulationReport report =
        SimulationRunner.runSeeds(
            1,
            SEED_COUNT,
            result -> {
              if (result.failure() != null) {
                failures.add("seed " + result.seed() + ": " + result.failure());
              }
            });
    assertThat(failures).isEmpty();
    assertThat(
            List.of(
                "check.equal_checksums",
                "check.expired_idempotency_row",
                "check.expired_outcome",
                "check.fenced_calls",
                "check.real_time_order",
                "client.commit.COMMITTED",
                "client.commit.UNKNOWN",
                "client.commit.ABORTED.BOUND_VIOLATED",
                "client.commit.ABORTED.COUNTER_CHECK_FAILED",
                "client.pinnedCall.error.SnapshotTooOldException",
                "client.runTransaction.replays",
                "reply.Enumerate.partial",
                "reply.Scan.partial",
                "request.Reserve",
                "fault.GRACEFUL_STOP",
                "server.disk_space_reports",
                "server.idempotency_expiries",
                "server.intent_takeovers",
                "server.shared_intents",
                "server.tentative_wait_timeouts",
                "server.keys_overloaded",
                "server.reads_with_second_round",
                "server.scan_checks_from_store",
                "client.commit.ABORTED.DISJOINT_INTERVALS",
                "client.getOutcome.error.OutcomeExpiredException",
                "client_death.SENDING_PREPARE.silence",
                "client_death.SENDING_DECISION.close",
                "node.corrupted_shard_state",
                "node.disk_error",
                "node.emptied_log",
                "node.power_loss_in_file_operation",
                "fault.at_membership_change",
                "fault.at_transfer",
                "server.leader_states_inherited",
                "node.lost",
                "node.absent_majority_of_volumes",
                "node.stopped_after_replacement",
                "operator.confirmed_disk",
                "node.removed_with_old_disk",
                "node.stopped_after_removal",
                "server.loop_count_reports",
                "server.move_cancel_reports",
                "server.move_completion_reports",
                "server.move_leader_transfers",
                "server.node_down_reports",
                "server.node_up_reports",
                "server.replicas_deleted",
                "node.rebuild",
                "reply.Prepare.BoundedVote",
                "reply.Read.at_version",
                "server.forgotten_ids",
                "server.old_disk_reports",
                "server.outcome_lookups",
                "server.reads_below_gc_version",
                "server.reads_from_store",
                "server.recoveries_finished",
                "server.recovery_rejections",
                "server.replicas_resumed",
                "server.restored_votes",
                "server.state_rewrites",
                "server.repairs_finished",
                "server.repair_steps_failed"))
        .allSatisfy(
            counterName ->
                assertThat(report.getEventCount(counterName)).as(counterName).isPositive());
  }

  @Test
  void passesSeedsWithAnOverloadAndReachesShedding() {
    List<SimulationResult> results =
        LongStream.range(0, OVERLOAD_SEED_COUNT)
            .parallel()
            .map(
                index -> Simulation.FIRST_OVERLOAD_SEED + index * Simulation.OVERLOAD_SEED_INTERVAL)
            .mapToObj(seed -> Simulation.runSeed(seed, null))
            .toList();

    assertThat(results)
        .allSatisfy(result -> assertThat(result.failure()).as("seed %d", result.seed()).isNull())
        .anyMatch(result -> result.counters().containsKey("client.shed_transactions"))
        .anyMatch(result -> result.counters().containsKey("server.requests_not_admitted"));
  }

  @Test
  void passesSeedsWithOutagesAndReachesFences() {
    List<SimulationResult> results =
        LongStream.range(0, 12)
            .parallel()
            .mapToObj(index -> Simulation.runSeed(Simulation.FIRST_OUTAGE_SEED + 2 * index, null))
            .toList();

    assertThat(results)
        .allSatisfy(result -> assertThat(result.failure()).as("seed %d", result.seed()).isNull())
        .anyMatch(result -> result.counters().containsKey("server.promises_fenced"));
  }

  @Test
  void passesSeedsWithSlowRepairs() {
    List<SimulationResult> results =
        LongStream.range(0, 12)
            .parallel()
            .map(
                index ->
                    Simulation.FIRST_SLOW_REPAIR_SEED
                        + index * Simulation.SLOW_REPAIR_SEED_INTERVAL)
            .mapToObj(seed -> Simulation.runSeed(seed, null))
            .toList();

    assertThat(results)
        .allSatisfy(result -> assertThat(result.failure()).as("seed %d", result.seed()).isNull())
        .flatMap(result -> result.counters().keySet())
        .anyMatch(name -> name.startsWith("fault.beside_repair."));
  }

  @Test
  void passesSeedsWithAChangeFeedAndReachesItsExpiry() {
    List<SimulationResult> results =
        LongStream.range(0, FEED_SEED_COUNT)
            .parallel()
            .map(index -> Simulation.FIRST_FEED_SEED + index * Simulation.FEED_SEED_INTERVAL)
            .mapToObj(seed -> Simulation.runSeed(seed, null))
            .toList();

    assertThat(results)
        .allSatisfy(result -> assertThat(result.failure()).as("seed %d", result.seed()).isNull())
        .allMatch(result -> result.counters().containsKey("check.feed_snapshots"))
        .anyMatch(result -> result.counters().containsKey("check.feed_starts"))
        .anyMatch(result -> result.counters().containsKey("check.snapshots_after_changes"))
        .anyMatch(result -> result.counters().containsKey("check.feed_expiries"));
  }

  @Test
  void passesSeedsWithAChangeFeedAcrossAnUpgrade() {
    long[] seeds =
        LongStream.iterate(Simulation.FIRST_FEED_SEED, seed -> seed + Simulation.FEED_SEED_INTERVAL)
            .filter(
                seed ->
                    (seed - Simulation.FIRST_UPGRADE_SEED) % Simulation.UPGRADE_SEED_INTERVAL == 0)
            .limit(3)
            .toArray();

    assertThat(LongStream.of(seeds).parallel().mapToObj(seed -> Simulation.runSeed(seed, null)))
        .allSatisfy(result -> assertThat(result.failure()).as("seed %d", result.seed()).isNull());
  }

  @Test
  void passesSeedsWithExpiringRows() {
    List<SimulationResult> results =
        LongStream.range(0, 6)
            .parallel()
            .map(index -> Simulation.FIRST_EXPIRY_SEED + index * Simulation.EXPIRY_SEED_INTERVAL)
            .mapToObj(seed -> Simulation.runSeed(seed, null))
            .toList();

    assertThat(results)
        .allSatisfy(result -> assertThat(result.failure()).as("seed %d", result.seed()).isNull())
        .allMatch(result -> result.counters().containsKey("check.expired_rows"));
  }

  @Test
  void passesSeedsWithErrorsOfTheClusterTime() {
    List<SimulationResult> results =
        LongStream.range(0, 6)
            .parallel()
            .map(
                index ->
                    Simulation.FIRST_TIME_ERROR_SEED + index * Simulation.TIME_ERROR_SEED_INTERVAL)
            .mapToObj(seed -> Simulation.runSeed(seed, null))
            .toList();

    assertThat(results)
        .allSatisfy(result -> assertThat(result.failure()).as("seed %d", result.seed()).isNull())
        .anyMatch(result -> result.counters().containsKey("fault.RAW_CLOCK_JUMP_OF_SHARD"));
  }

  @Test
  void passesSeedsWithOutagesOfTheTimeReference() {
    List<SimulationResult> results =
        LongStream.range(0, 6)
            .parallel()
            .map(
                index ->
                    Simulation.FIRST_REFERENCE_OUTAGE_SEED
                        + index * Simulation.REFERENCE_OUTAGE_SEED_INTERVAL)
            .mapToObj(seed -> Simulation.runSeed(seed, null))
            .toList();

    assertThat(results)
        .allSatisfy(result -> assertThat(result.failure()).as("seed %d", result.seed()).isNull())
        .anyMatch(result -> result.counters().containsKey("check.holdover_polls"));
  }

  @Test
  void givesOneTracePerSeed() {
    List<String> firstLines = new ArrayList<>();
    List<String> secondLines = new ArrayList<>();
    SimulationResult result = Simulation.runSeed(1, firstLines::add);
    assertThat(Simulation.runSeed(1, secondLines::add)).isEqualTo(result);
    assertThat(secondLines).isNotEmpty().isEqualTo(firstLines);
    assertThat(Simulation.runSeed(1, null)).isEqualTo(result);
    assertThat(Simulation.runSeed(2, null).traceHash()).isNotEqualTo(result.traceHash());
  }

  /** The other JVM has other identity hash codes, and another iteration order of immutable sets. */
  @Test
  void givesSameTraceInAnotherJvm() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:hashCode=0",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                SimulationTest.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    String expectedSummary = summarizeDeterminismSeeds();
    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .endsWith(expectedSummary);
    assertThat(process.waitFor()).isZero();
  }
}
