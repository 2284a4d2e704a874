package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.FrameRule;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A failover while commits take a second, as on saturated nodes. All times are simulated. */
class InheritedVoteTest extends ScriptedClusterFixture {
  private int resolveCount;

  @Test
  void resolvesNoVoteOfALiveClient() {
    commitSlowly();
    FrameRule votes = holdAllVotes();
    List<CompletableFuture<CommitResult>> results =
        IntStream.range(0, 10).mapToObj(this::startCommit).toList();
    cluster
        .getNetwork()
        .addObserver(frame -> resolveCount += frame.isRequest(Request.Resolve.class) ? 1 : 0);

    replaceLeader();
    cluster.getScheduler().advanceTime(Duration.ofMillis(800));
    votes.releaseFrames();

    assertThat(results)
        .allMatch(result -> cluster.waitForResult(result) instanceof CommitResult.Committed);
    assertThat(resolveCount).isZero();
  }

  @Test
  void resolvesAVoteThatBlocksARead() {
    commitSlowly();
    holdAllVotes();
    var _ = startCommit(0);
    replaceLeader();

    CompletableFuture<?> read =
        database.beginTransaction().getAsync(createRowKey(keys.getFirst(), 0));
    cluster.getScheduler().advanceTime(Duration.ofMillis(100));

    assertThat(read).isCompleted();
  }

  /** The resolvers are slower than the client, and reads keep the versions of the logs current. */
  private void commitSlowly() {
    FrameRule resolves =
        cluster.getNetwork().holdFrames(frame -> frame.isRequest(Request.Resolve.class));
    FrameRule votes = holdAllVotes();
    CompletableFuture<CommitResult> result = startCommit(-1);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));
    cluster.waitForResult(database.beginTransaction().getAllAsync(keys));
    votes.releaseFrames();
    cluster.waitForResult(result);
    cluster.waitUntil("the decision", () -> cluster.getUndecidedVoteCount() == 0);
    resolves.releaseFrames();
    cluster.getScheduler().advanceTime(Duration.ofMillis(50));
  }

  private FrameRule holdAllVotes() {
    return cluster
        .getNetwork()
        .holdFrames(
            frame ->
                frame.isReplyTo(Request.Prepare.class)
                    && frame.reply() instanceof Reply.StateReply);
  }

  private CompletableFuture<CommitResult> startCommit(int rowIndex) {
    Transaction transaction = database.beginTransaction();
    keys.forEach(key -> transaction.put(createRowKey(key, rowIndex), VALUE));
    return transaction.commitAsync();
  }

  private static Key createRowKey(Key partition, int rowIndex) {
    return partition.withSort(new byte[] {(byte) rowIndex});
  }

  private void replaceLeader() {
    cluster.getScheduler().advanceTime(Duration.ofMillis(20));
    SimulatedNode leader = cluster.findLeader(1).orElseThrow();
    leader.kill();
    cluster.waitUntil(
        "a new leader", () -> cluster.findLeader(1).filter(SimulatedNode::isRunning).isPresent());
  }
}
