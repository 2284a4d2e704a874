package io.intervalkv.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.intervalkv.bench.store.ReservationKeys;
import io.intervalkv.bench.workload.ReservationRecords;
import io.intervalkv.cli.CommandResult;
import io.intervalkv.cli.Commands;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.client.Database;
import io.intervalkv.localcluster.LocalCluster;
import io.intervalkv.localcluster.LoopbackPorts;
import io.intervalkv.protocol.Key;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BenchCommandTest {
  @Test
  void verifiesLowCapacityUnderClientDeaths() {
    CommandResult result =
        runBenchmark(
            "--shards 4 --keys 1000 --capacity 2 --rate 100 --warmup-seconds 1 --seconds 3"
                + " --fault client-death --json");

    assertThat(result.exitCode()).as(result.stderr() + result.getStdout()).isZero();
    JsonObject report =
        JsonParser.parseString(result.getStdout().lines().toList().getLast()).getAsJsonObject();
    assertThat(report.keySet())
        .contains(
            "committed_per_second",
            "abort_ratio",
            "failed_ratio",
            "commit_p99_ms",
            "end_to_end_p99_ms",
            "worst_10s_commit_p99_ms",
            "worst_1s_commit_p99_ms",
            "max_undecided_ms",
            "server_cpu_us_per_commit",
            "client_cpu_us_per_commit");
    assertThat(report.get("violation_count").getAsInt()).isZero();
    assertThat(report.get("request_count").getAsInt()).isEqualTo(300);
    assertThat(report.get("committed_count").getAsInt()).isPositive();
    assertThat(report.get("client_death_count").getAsInt()).isPositive();
    assertThat(report.getAsJsonObject("client_deaths_by_step").size()).isGreaterThan(1);
    assertThat(report.get("equal_replica_shard_count").getAsInt()).isEqualTo(5);
    assertThat(report.get("history_transaction_count").getAsInt()).isPositive();
  }

  @Test
  void verifiesRequestsWithIdempotencyKeysUnderStalls() {
    CommandResult result =
        runBenchmark(
            "--shards 4 --keys 1000 --capacity 2 --rate 100 --warmup-seconds 1 --seconds 3"
                + " --fault stalls --idempotency-keys --json");

    assertThat(result.exitCode()).as(result.stderr() + result.getStdout()).isZero();
    assertThat(result.stderr()).contains("began to stall");
    JsonObject report = JsonParser.parseString(result.getStdout()).getAsJsonObject();
    assertThat(report.get("idempotency_keys").getAsBoolean()).isTrue();
    assertThat(report.get("committed_count").getAsInt()).isPositive();
  }

  @Test
  void tracesEachHopThroughTheProxy() {
    CommandResult result =
        runBenchmark(
            "--shards 4 --keys 10000 --rate 200 --warmup-seconds 1 --seconds 5 --sessions 4"
                + " --blocking --proxy --json");

    assertThat(result.exitCode()).as(result.stderr() + result.getStdout()).isZero();
    JsonObject report = JsonParser.parseString(result.getStdout()).getAsJsonObject();
    JsonObject stages =
        report
            .getAsJsonObject("latency_budget")
            .getAsJsonObject("end_to_end_median")
            .getAsJsonObject("stages_ms");
    assertThat(
            List.of(
                "generator",
                "client_pass",
                "proxy_link",
                "proxy_pass",
                "network",
                "node_queue",
                "round",
                "replication",
                "reply_pass",
                "proxy_reply"))
        .allSatisfy(stage -> assertThat(stages.get(stage).getAsDouble()).isPositive());
    assertThat(report.getAsJsonArray("leading_nodes_by_second")).hasSize(5);
    assertThat(report.getAsJsonArray("cpu_ratio_by_machine").get(0).getAsDouble()).isPositive();
  }

  @Test
  void mergesAndVerifiesBlockingSessionsOfTwoMachines() {
    try (LocalCluster cluster = LocalCluster.startTemporary(1, 4);
        Database database = Database.connect(cluster.getConnectString())) {
      JsonObject report = runOnTwoMachines(cluster, ExitCode.SUCCESS);
      assertThat(report.get("request_count").getAsInt()).isEqualTo(202);
      assertThat(report.get("client_processes").getAsInt()).isEqualTo(2);
      assertThat(report.get("sessions").getAsInt()).isEqualTo(5);
      assertThat(report.get("server_allocated_bytes_per_commit").getAsDouble()).isPositive();
      assertThat(report.get("client_allocated_bytes_per_commit").getAsDouble()).isPositive();
      assertThat(report.get("live_shipment_count").getAsInt()).isPositive();
      assertThat(report.get("history_key_ratio").getAsDouble()).isEqualTo(1);

      // Each shard gets one damaged resource, so both machines have to report.
      Map<Integer, Integer> indexesByShardId = new TreeMap<>();
      for (int index = 0; index < 100; index++) {
        indexesByShardId.put(
            database
                .getClusterMap()
                .findShard(createResourceKey(index).getHashPosition())
                .shardId(),
            index);
      }
      database.runTransaction(
          transaction -> {
            for (int index : indexesByShardId.values()) {
              transaction.put(
                  createResourceKey(index), new byte[ReservationRecords.RESOURCE_BYTES]);
            }
            return true;
          });
      assertThat(runOnTwoMachines(cluster, ExitCode.VIOLATION).getAsJsonArray("violations"))
          .map(violation -> violation.getAsString().replaceAll(" was .*", ""))
          .hasSize(4)
          .containsExactlyInAnyOrderElementsOf(
              indexesByShardId.values().stream()
                  .map(index -> "corrupt resource: resource " + index)
                  .toList());
    }
  }

  private static JsonObject runOnTwoMachines(LocalCluster cluster, int expectedExitCode) {
    String flags =
        "--connect %s --keys 1001 --capacity 2 --rate 101 --warmup-seconds 0 --seconds 2 --reuse-data --json --sessions 5 --blocking --proxy --machine-count 2 --coordinator %s:%d --machine-index "
            .formatted(
                cluster.getConnectString(), LoopbackPorts.HOST, LoopbackPorts.findFreeRange(1));
    CompletableFuture<CommandResult> otherMachine =
        CompletableFuture.supplyAsync(() -> runBenchmark(flags + 1), Thread::startVirtualThread);
    CommandResult result = runBenchmark(flags + 0);

    assertThat(result.exitCode())
        .as(result.stderr() + result.getStdout())
        .isEqualTo(expectedExitCode);
    assertThat(result.stderr()).contains("commits/s");
    assertThat(otherMachine.join().exitCode()).as(otherMachine.join().stderr()).isZero();
    assertThat(otherMachine.join().getStdout()).isEmpty();
    return JsonParser.parseString(result.getStdout()).getAsJsonObject();
  }

  private static Key createResourceKey(int index) {
    return Key.of(ByteBuffer.allocate(5).put((byte) 'r').putInt(index).array())
        .withNamespace(ReservationKeys.NAMESPACE);
  }

  @ParameterizedTest
  @CsvSource({
    "--rate 0, --rate is 0",
    "--sessions 0, --sessions is 0",
    "--sessions 2 --client-processes 3, without a session",
    "--keys 10, --keys is 10",
    "--skew NaN, --skew is NaN",
    "--counters --no-hints, cannot be used with",
    "--counters --reuse-data, cannot be used with",
    "--burst-rate 10 --seconds 6, must hold --burst-seconds",
    "--keys-per-transaction 2, --keys-per-transaction is 2",
    "--round-trip-ms -1, --round-trip-ms is -1",
    "--nodes 1 --fault random, needs --nodes 3",
    "--machine-count 2, needs --machine-index",
    "--machine-count 2 --machine-index 2, --machine-index is 2",
    "--machine-count 2 --machine-index 1, needs --coordinator",
    "--machine-count 2 --machine-index 1 --coordinator node.invalid:7500, needs a running cluster",
    "--server-cpus 3-1, ascending ranges",
    "--fault unplug, kill-leader",
    "--connect node.invalid:7400 --fault kill-all, needs a temporary cluster",
    "--connect node.invalid:7400 --nodes 3, cannot be used with --connect"
  })
  void rejectsInvalidFlags(String flags, String expectedText) {
    runBenchmark(flags).assertError(ExitCode.USAGE_ERROR, expectedText);
  }

  private static CommandResult runBenchmark(String flags) {
    return Commands.runCommand(("bench reservation " + flags).split(" "));
  }
}
