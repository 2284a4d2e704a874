package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.network.FrameRule;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The recovery of a transaction that writes on all shards. All times are simulated. */
class WideTransactionTest {
  private static final int SHARD_COUNT = 96;

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT.withSize(3, SHARD_COUNT));
  private final SimulatedClient client = cluster.startClient();
  private final Database database = cluster.waitForResult(client.connect(DatabaseOptions.DEFAULT));
  private final Database reader =
      cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
  private final List<Key> keys =
      IntStream.rangeClosed(1, SHARD_COUNT)
          .mapToObj(shardId -> ScriptedClusterFixture.findKey(database, shardId))
          .toList();
  private int requestCount;

  @Test
  void resolvesBlockingVotesWithLinearlyManyRequests() {
    startCommitWithoutDecision();
    client.cutPower();

    CompletableFuture<?> read = reader.beginTransaction().getAllAsync(keys);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));

    assertThat(read).isCompleted();
    assertThat(cluster.getUndecidedVoteCount()).isZero();
    assertThat(requestCount).isLessThan(SHARD_COUNT * SHARD_COUNT / 4);
  }

  @Test
  void learnsTheDecisionFromTheHomeShardIfItsDistributionIsLost() {
    startCommitWithoutDecision();
    cluster.getNetwork().holdFrames(frame -> frame.isRequest(Request.Decide.class));
    client.cutPower();

    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));

    assertThat(cluster.getUndecidedVoteCount()).isZero();
    assertThat(requestCount).isLessThan(SHARD_COUNT * SHARD_COUNT / 4);
  }

  private void startCommitWithoutDecision() {
    FrameRule votes =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.isReplyTo(Request.Prepare.class)
                        && frame.reply() instanceof Reply.StateReply);
    cluster
        .getNetwork()
        .addObserver(
            frame ->
                requestCount +=
                    frame.isRequest(Request.Resolve.class) || frame.isRequest(Request.GetVote.class)
                        ? 1
                        : 0);
    Transaction transaction = database.beginTransaction();
    keys.forEach(key -> transaction.put(key, ScriptedClusterFixture.VALUE));
    var _ = transaction.commitAsync();
    cluster.waitUntil("all votes", () -> votes.getHeldFrames().size() >= SHARD_COUNT);
  }
}
