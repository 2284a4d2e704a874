package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.server.node.NodeTuning;
import io.intervalkv.simulation.check.ReplicaComparator;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.runtime.Machine;
import io.intervalkv.storage.wal.LogSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rebuilds, restarts and leader changes of replicas, with production timeouts and size limits. */
class ReplicaFaultTest {
  private static final int METADATA_SHARD_ID = 0;
  private static final int LARGE_TRANSACTION_COUNT = 4;
  private static final int VALUES_PER_TRANSACTION =
      Limits.MAX_TRANSACTION_BYTES / Limits.MAX_VALUE_BYTES - 1;

  /** The replica is rebuilt from log entries if the log is retained, and else from a snapshot. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebuildsReplicaAfterMaximumSizeValuesWithinFrameLimitAndWithoutElection(
      boolean isLogRetained) {
    ClusterConfiguration defaults = ClusterConfiguration.DEFAULT;
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(
            1,
            new ClusterConfiguration(
                defaults.loopCounts(),
                1,
                3,
                defaults.networkLatency(),
                defaults.diskLatency(),
                defaults.rowCacheBytes(),
                isLogRetained ? NodeTuning.DEFAULT : createTuningWithShortLog()));
    LongSummaryStatistics frameBytes = new LongSummaryStatistics();
    cluster.getNetwork().addObserver(frame -> frameBytes.accept(frame.bytes().length));
    Database database = connectNewSession(cluster);
    SimulatedNode leader = cluster.findLeader(1).orElseThrow();
    SimulatedNode metadataLeader = cluster.findLeader(METADATA_SHARD_ID).orElseThrow();
    long electionCount = cluster.getServerEventCount(CounterNames.ELECTIONS_WON);

    byte[] value = new byte[Limits.MAX_VALUE_BYTES];
    Arrays.fill(value, (byte) 7);
    List<Key> keys = new ArrayList<>();
    List<CompletableFuture<Boolean>> results = new ArrayList<>();
    for (int index = 0; index < LARGE_TRANSACTION_COUNT; index++) {
      List<Key> writtenKeys = createKeys("large" + index + "-", VALUES_PER_TRANSACTION);
      keys.addAll(writtenKeys);
      results.add(writeKeys(database, writtenKeys, value));
    }
    results.forEach(cluster::waitForResult);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(2));

    SimulatedNode faultyNode =
        cluster.getNodes().stream()
            .filter(node -> !node.equals(leader) && !node.equals(metadataLeader))
            .findFirst()
            .orElseThrow();
    faultyNode.wipeDisk();
    long installCount = cluster.getServerEventCount("snapshots_installed");
    faultyNode.start();
    cluster.waitUntilHealthy();
    new ReplicaComparator(cluster).waitForConvergence();

    assertThat(cluster.getServerEventCount("snapshots_installed") == installCount)
        .isEqualTo(isLogRetained);
    assertThat(cluster.waitForResult(database.beginTransaction().getAllVersionedAsync(keys)))
        .hasSameSizeAs(keys)
        .allMatch(row -> Arrays.equals(row.value().orElseThrow(), value));
    assertThat(frameBytes.getMax())
        .isBetween((long) VALUES_PER_TRANSACTION * value.length, (long) Limits.MAX_FRAME_BYTES);
    assertThat(cluster.getServerEventCount(CounterNames.ELECTIONS_WON)).isEqualTo(electionCount);
  }

  @Test
  void keepsChecksumsEqualWhenReplicasAreKilledWhileTheyApply() {
    FailoverRun run = new FailoverRun(1, Duration.ofMillis(1), Duration.ZERO);
    SimulatedCluster cluster = run.cluster;
    ReplicaComparator comparator = new ReplicaComparator(cluster);
    comparator.samplePeriodically();
    int interruptedCount = 0;
    for (int round = 0; round < 9; round++) {
      SimulatedNode faultyNode = cluster.getNodes().get(round % 3);
      faultyNode.kill();
      run.advanceTime(Duration.ofMillis(300));
      // Each process is killed as soon as it has applied its first entries.
      for (int killCount = 0; killCount < 3; killCount++) {
        faultyNode.start();
        cluster.waitUntil("the start of the replicas", () -> !faultyNode.getReplicas().isEmpty());
        long startIndexSum = sumAppliedIndexes(faultyNode);
        cluster.waitUntil("an applied entry", () -> sumAppliedIndexes(faultyNode) > startIndexSum);
        if (sumAppliedIndexes(faultyNode)
            < sumAppliedIndexes(cluster.getNodes().get((round + 1) % 3))) {
          interruptedCount++;
        }
        if (killCount == 1) {
          faultyNode.cutPower();
        } else {
          faultyNode.kill();
        }
      }
      faultyNode.start();
      cluster.waitUntilHealthy();
    }
    assertThat(interruptedCount).as("kills during a catch-up").isGreaterThanOrEqualTo(9);
    run.client.kill();
    comparator.waitForConvergence();
    assertThat(cluster.getScheduler().getTrace().getCount("check.equal_checksums")).isPositive();
  }

  /** {@code ShardRouterTest} covers a former leader that keeps answering {@code OVERLOADED}. */
  @Test
  void findsNewLeaderAfterMetadataLeaderIsKilled() {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT);
    Database database = connectNewSession(cluster);
    List<Key> keys = createKeys("key", 20);
    cluster.waitForResult(writeKeys(database, keys, new byte[] {1}));
    SimulatedNode oldLeader = cluster.findLeader(METADATA_SHARD_ID).orElseThrow();
    oldLeader.kill();
    List<Machine> watermarkSources = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (frame.reply() instanceof Reply.WatermarkReply) {
                watermarkSources.add(frame.source());
              }
            });

    cluster.waitForResult(writeKeys(database, keys, new byte[] {2}));
    assertThat(
            cluster.waitForResult(
                connectNewSession(cluster).beginTransaction().getAsync(keys.getFirst())))
        .contains(new byte[] {2});
    cluster.waitUntil("a reply of the metadata shard", () -> !watermarkSources.isEmpty());
    assertThat(watermarkSources)
        .containsOnly(cluster.findLeader(METADATA_SHARD_ID).orElseThrow().getMachine());
  }

  private static NodeTuning createTuningWithShortLog() {
    NodeTuning defaults = NodeTuning.DEFAULT;
    return new NodeTuning(
        defaults.raft(),
        new LogSettings(1 << 20, 0),
        defaults.stateStore(),
        defaults.failureDetection(),
        defaults.shard(),
        defaults.repair(),
        defaults.requestLimits(),
        1 << 20);
  }

  private static long sumAppliedIndexes(SimulatedNode node) {
    return node.getReplicas().stream().mapToLong(ReplicaStatus::appliedIndex).sum();
  }

  private static Database connectNewSession(SimulatedCluster cluster) {
    return cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
  }

  private static List<Key> createKeys(String prefix, int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(index -> Key.of(prefix + index)).toList();
  }

  private static CompletableFuture<Boolean> writeKeys(
      Database database, List<Key> keys, byte[] value) {
    return database.runTransactionAsync(
        transaction -> {
          keys.forEach(key -> transaction.put(key, value));
          return CompletableFuture.completedFuture(true);
        });
  }
}
