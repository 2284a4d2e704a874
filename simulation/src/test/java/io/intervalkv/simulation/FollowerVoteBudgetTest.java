package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.node.NodeTuning;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.runtime.SimulatedEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A node with one loop follows the leaders of 16 loops. One shard receives no request. */
class FollowerVoteBudgetTest {
  private static final int SHARD_COUNT = 24;
  private static final int UNAVAILABLE_SHARD_ID = SHARD_COUNT;
  private static final int VALUE_BYTES = 4000;
  private static final int LEADER_BUDGET_BYTES = 100_000;

  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, createConfiguration());

  private static ClusterConfiguration createConfiguration() {
    ClusterConfiguration base = ClusterConfiguration.DEFAULT;
    NodeTuning tuning = base.tuning();
    return new ClusterConfiguration(
        List.of(1, 8, 8),
        SHARD_COUNT,
        3,
        base.networkLatency(),
        base.diskLatency(),
        base.rowCacheBytes(),
        tuning.withBuffers(
            tuning.entryBufferBytes(),
            tuning.requestLimits().limitUnansweredBytes(4 * LEADER_BUDGET_BYTES)));
  }

  @Test
  void boundsTheVotesOfAllLeadersOnASmallFollower() {
    Database database = connectSession();
    FrameRule outage =
        cluster
            .getNetwork()
            .holdFrames(
                frame -> frame.isRequest(Request.class) && frame.hasShard(UNAVAILABLE_SHARD_ID));

    for (int round = 0; round < 30; round++) {
      for (int shardId = 1; shardId < SHARD_COUNT; shardId++) {
        var _ = beginWrite(database, shardId, UNAVAILABLE_SHARD_ID, round).commitAsync();
      }
      cluster.getScheduler().advanceTime(Duration.ofMillis(10));
    }
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));

    // One budget is for its own leaders, and each leading loop may exceed its share by one vote.
    assertThat(countVotesOfSmallNode())
        .isBetween(
            2 * LEADER_BUDGET_BYTES / VALUE_BYTES, 5 * LEADER_BUDGET_BYTES / VALUE_BYTES + 17);
    assertThat(
            cluster
                .waitForResult(beginWrite(connectSession(), 1, 2, 100).commitAsync())
                .getStatus())
        .isEqualTo(CommitResult.Status.COMMITTED);
    outage.remove();
    cluster.waitUntil("all decisions", () -> cluster.getUndecidedVoteCount() == 0);
  }

  /** A loop that has lost a shard has the budget for further votes in its other shards. */
  @Test
  void boundsTheVotesWhileLeadershipsMove() {
    cluster
        .getNetwork()
        .holdFrames(
            frame -> frame.isRequest(Request.class) && frame.hasShard(UNAVAILABLE_SHARD_ID));
    Random random = new Random(1);
    for (int step = 0; step < 30; step++) {
      Database database = connectSession();
      for (int round = 0; round < 10; round++) {
        for (int index = 1; index < SHARD_COUNT; index++) {
          int shardId = step % 2 == 0 ? index : 1 + step % (SHARD_COUNT - 1);
          var _ =
              beginWrite(database, shardId, UNAVAILABLE_SHARD_ID, random.nextInt(256))
                  .commitAsync();
        }
        cluster.getScheduler().advanceTime(Duration.ofMillis(10));
      }
      List<SimulatedEventLoop> loops = cluster.getNodes().get(random.nextInt(3)).getLoops();
      loops.get(random.nextInt(loops.size())).pause(Duration.ofSeconds(1));
      cluster.getScheduler().advanceTime(Duration.ofSeconds(2));
    }
    assertThat(countVotesOfSmallNode())
        .isLessThanOrEqualTo(5 * LEADER_BUDGET_BYTES / VALUE_BYTES + 17);
  }

  private int countVotesOfSmallNode() {
    return cluster.getNodes().getFirst().getReplicas().stream()
        .mapToInt(ReplicaStatus::undecidedCount)
        .sum();
  }

  private Database connectSession() {
    return cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
  }

  private static Transaction beginWrite(Database database, int shardId, int otherId, int round) {
    byte[] sort = {(byte) round, (byte) shardId};
    Key key = ScriptedClusterFixture.findKey(database, shardId).withSort(sort);
    Key otherKey = ScriptedClusterFixture.findKey(database, otherId).withSort(sort);
    Transaction transaction = database.beginTransaction();
    transaction.put(key, new byte[VALUE_BYTES]);
    transaction.put(otherKey, new byte[1]);
    return transaction;
  }
}
