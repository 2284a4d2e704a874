package io.intervalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.localcluster.LocalCluster;
import io.intervalkv.localcluster.LocalClusterSettings;
import io.intervalkv.localcluster.NodeProcess;
import io.intervalkv.localcluster.Polling;
import io.intervalkv.protocol.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The endpoints and the status of a cluster of node processes with TLS. */
class MonitoringTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static LocalCluster cluster;
  private static Database database;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.startTemporary(
            LocalClusterSettings.createWithFreePorts(3, 3).withLoopCount(2).withTls(true));
    database = Database.connect(cluster.getConnectString());
  }

  @AfterAll
  static void stopCluster() {
    database.close();
    cluster.close();
  }

  @Test
  void exportsEveryMetricOfTheRulesAndTheManual() throws IOException {
    String text =
        Files.readString(Commands.PROJECT_ROOT.resolve("packaging/prometheus/alerts.yml"));
    // ContinuousBackupCommandTest checks the metrics of a backup, and test_monitoring.py those of
    // relays.
    Set<String> names = findMatches("intervalkv_(?!backup_|relay_)\\w+", text);
    Set<String> documentedNames =
        findMatches(
            "intervalkv_\\w+",
            Files.readString(Commands.PROJECT_ROOT.resolve("docs/monitoring.md")));
    String metrics = fetchPath(cluster.getNodes().getFirst(), "/metrics").body();

    assertThat(names)
        .hasSizeGreaterThan(10)
        .isSubsetOf(findMatches("(?m)^intervalkv_\\w+", metrics));
    assertThat(findMatches("(?<=# TYPE )intervalkv_\\w+", metrics)).isSubsetOf(documentedNames);
    Set<String> events = findMatches("\\w+_(overloaded|backlogged|admitted|won)", text);
    assertThat(events)
        .hasSize(5)
        .allSatisfy(event -> assertThat(metrics).contains("{event=\"" + event + "\"}"));
    assertThat(metrics).contains("jvm_gc_collection_seconds", "process_cpu_seconds_total");
  }

  @Test
  void reportsTheConflictsOfACounterWithoutItsKey() throws Exception {
    ContendedCounter counter = new ContendedCounter(database, Key.of("truck"));

    Conditions.waitUntil(
        TIMEOUT,
        () -> {
          counter.runConcurrentAdds();
          String metrics = fetchAllMetrics();
          assertThat(metrics).doesNotContain("truck");
          return !findMatches("intervalkv_max_key_conflicts \\d{3}", metrics).isEmpty();
        });

    assertThat(counter.getCommitCount()).isEqualTo(ContendedCounter.INITIAL_VALUE);
    assertThat(fetchAllMetrics())
        .containsPattern("intervalkv_transactions_total\\{outcome=\"committed\"} [1-9]")
        .containsPattern("intervalkv_rejections_total\\{reason=\"counter_check_failed\"} [1-9]");
  }

  @Test
  void exportsTheStagesThatSessionsReport() throws Exception {
    String prefix =
        "intervalkv_latency_stage_seconds_total\\{latency=\"\\w+\",span=\"commit\",stage=";
    String positiveValue = "} [0-9.]*[1-9]";
    Conditions.waitUntil(
        TIMEOUT,
        () -> {
          IntStream.range(0, 16).forEach(index -> writeValue("sampled" + index));
          return !findMatches(prefix + "\"replication\"" + positiveValue, fetchAllMetrics())
              .isEmpty();
        });

    assertThat(fetchAllMetrics()).containsPattern(prefix + "\"network\"" + positiveValue);
  }

  @Test
  void becomesReadyOnlyWhenAnotherNodeMayFail() {
    NodeProcess first = cluster.getNodes().get(0);
    NodeProcess second = cluster.getNodes().get(1);
    first.kill();
    for (int index = 0; index < 20; index++) {
      writeValue("key" + index);
    }
    CommandResult degraded = Commands.runClient(cluster.getConnectString(), "status", "--wait=0.5");
    assertThat(degraded.exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
    assertThat(degraded.getStdout())
        .contains(
            ": degraded",
            "tolerated failure count 0,",
            "problem: node 1 (",
            "is unreachable",
            "2 of 3 replicas healthy in 4 of 4 shards: 0-3");

    first.wipeDisk();
    first.start();
    waitForStatusCode(first, "/ready", 200);
    second.kill();
    for (int index = 0; index < 20; index++) {
      writeValue("key" + index);
    }

    cluster.getNodes().get(2).pause();
    waitForStatusCode(first, "/ready", 503);
    assertThat(fetchPath(first, "/ready").body()).contains("candidate=[");
    assertThat(fetchPath(first, "/health").statusCode()).isEqualTo(200);
    cluster.getNodes().get(2).resume();
    second.start();
    assertThat(
            Commands.runClient(cluster.getConnectString(), "status", "--wait=60").assertSuccess())
        .contains(": healthy", "tolerated failure count 1, tolerated zone failure count 1")
        .doesNotContain("problem");
  }

  private static void writeValue(String key) {
    database.runTransaction(
        transaction -> {
          transaction.put(Key.of(key), new byte[100_000]);
          return true;
        });
  }

  private static void waitForStatusCode(NodeProcess node, String path, int expectedCode) {
    assertThat(Polling.waitUntil(() -> fetchPath(node, path).statusCode() == expectedCode, TIMEOUT))
        .as(() -> fetchPath(node, path).toString())
        .isTrue();
  }

  private static String fetchAllMetrics() {
    return cluster.getNodes().stream()
        .map(node -> fetchPath(node, "/metrics").body())
        .collect(Collectors.joining());
  }

  private static HttpProbe.Response fetchPath(NodeProcess node, String path) {
    return HttpProbe.fetchPath(node.getAddress().port(), path);
  }

  private static Set<String> findMatches(String regex, String text) {
    return Pattern.compile(regex)
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .collect(Collectors.toSet());
  }
}
