package io.intervalkv.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.admin.ReplicaComparison;
import io.intervalkv.bench.cluster.ClusterFeature;
import io.intervalkv.bench.cluster.InstrumentedCluster;
import io.intervalkv.bench.fault.NodeFault;
import io.intervalkv.cli.CommandResult;
import io.intervalkv.cli.Commands;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.localcluster.LocalClusterSettings;
import io.intervalkv.localcluster.NodeProcess;
import io.intervalkv.protocol.Key;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks that each fault of a local cluster takes effect. Durations are only checked against the
 * injected delays.
 */
class LocalFaultTest {
  private static final Key KEY = Key.of(new byte[] {1});
  private static final Duration DELAY = Duration.ofMillis(150);

  private static InstrumentedCluster cluster;

  private static Database database;

  @BeforeAll
  static void startCluster() {
    cluster =
        InstrumentedCluster.startTemporary(
            LocalClusterSettings.createWithFreePorts(3, 2).withLoopCount(1),
            EnumSet.allOf(ClusterFeature.class));
    database =
        Database.connect(
            cluster.getConnectString(),
            DatabaseOptions.DEFAULT.withTimeout(Duration.ofSeconds(60)));
    for (int count = 0; count < 50; count++) {
      measureWrite();
    }
  }

  @AfterEach
  void compareReplicas() throws InterruptedException {
    cluster.waitUntilServing();
    assertThat(
            ReplicaComparison.compareReplicas(
                database, cluster.getConnectString(), Duration.ofSeconds(30)))
        .isEqualTo(new ReplicaComparison.Result(3, List.of(), List.of()));
  }

  @AfterAll
  static void stopCluster() {
    database.close();
    cluster.close();
  }

  @Test
  void delaysSyncs() {
    cluster.getNodes().forEach(node -> cluster.setSyncDelay(node, DELAY));
    Duration duration = measureWrite();
    cluster.getNodes().forEach(node -> cluster.setSyncDelay(node, Duration.ZERO));

    assertThat(duration).isGreaterThanOrEqualTo(DELAY);
  }

  @Test
  void delaysClientAndReplicationLinks() {
    cluster.getNetwork().setRoundTrip(DELAY);
    Duration duration = measureWrite();
    cluster.getNetwork().setRoundTrip(Duration.ZERO);

    assertThat(duration).isGreaterThanOrEqualTo(DELAY.multipliedBy(2));
  }

  @ParameterizedTest
  @EnumSource(names = {"PARTITION", "OUTBOUND_PARTITION", "WIPE_DISK"})
  void commitsWithoutFirstNode(NodeFault fault) {
    NodeProcess node = cluster.getNodes().getFirst();
    fault.beginFault(cluster, node);
    measureWrite();
    ClusterStatus.NodeReport report = database.getClusterStatus().nodes().getFirst();
    boolean hasData = node.getDataDirectory().toFile().exists();
    fault.endFault(cluster, node);

    assertThat(report.status()).isNull();
    assertThat(hasData).isEqualTo(fault != NodeFault.WIPE_DISK);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hot-key --clients 4",
        "hot-key --counters --rate 50",
        "reservation --counters --keys 40 --capacity 2 --rate 40",
        "reservation --reuse-data --no-hints --keys-per-transaction 3 --keys 500 --rate 40"
      })
  void verifiesWorkloadThroughProxy(String arguments) {
    CommandResult result =
        Commands.runCommand(
            ("bench "
                    + arguments
                    + " --warmup-seconds 0 --seconds 1 --json --connect "
                    + cluster.getConnectString())
                .split(" ", -1));

    assertThat(result.exitCode()).as(result.stderr() + result.getStdout()).isZero();
    assertThat(result.getStdout())
        .contains("\"violation_count\":0")
        .doesNotContain("\"committed_count\":0");
  }

  @Test
  void comparesReplicasInStatusCommand() {
    CommandResult result =
        Commands.runCommand("status", "--verify-replicas", "--connect", cluster.getConnectString());

    assertThat(result.exitCode()).as(result.stderr()).isZero();
    assertThat(result.getStdout()).contains("3 shards have equal replicas");
  }

  private static Duration measureWrite() {
    long startNanos = System.nanoTime();
    database.runTransaction(
        transaction -> {
          transaction.put(KEY, new byte[] {1});
          return true;
        });
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
