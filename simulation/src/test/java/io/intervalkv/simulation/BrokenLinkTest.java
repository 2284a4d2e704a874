package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.Partition;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leaders of the shards 1 and 2 have majorities, but cannot reach each other. */
class BrokenLinkTest extends ScriptedClusterFixture {
  private final List<SimulatedNode> leaders = findLeaders();

  @AfterEach
  void assertLeadersUnchanged() {
    assertThat(findLeaders()).isEqualTo(leaders).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resolvesTheVotesOfADeadClient(boolean isLossy) {
    breakLink(isLossy);
    cluster
        .getNetwork()
        .holdFrames(
            frame ->
                frame.source().equals(client.getMachine())
                    && frame.isRequest(Request.Decide.class));
    long version =
        ((CommitResult.Committed) cluster.waitForResult(beginWriteOfBothKeys().commitAsync()))
            .version();
    client.cutPower();

    cluster.getScheduler().advanceTime(Duration.ofSeconds(2));

    assertThat(cluster.getUndecidedVoteCount()).isZero();
    assertThat(readWriteVersionsInNewSession()).containsExactly(version, version);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsAVoteAboveTheBudgetOfUndecidedVotes(boolean isLossy) {
    breakLink(isLossy);
    cluster
        .getNetwork()
        .holdFrames(
            frame ->
                frame.isRequest(Request.Decide.class) || frame.isRequest(Request.Resolve.class));

    // The first vote fills the budget of 16 MiB.
    for (byte transactionIndex = 0; transactionIndex < 2; transactionIndex++) {
      Transaction transaction = database.beginTransaction();
      transaction.put(keys.getLast().withSort(new byte[] {transactionIndex}), VALUE);
      for (byte index = 0; index < 4; index++) {
        transaction.put(
            keys.getFirst().withSort(new byte[] {transactionIndex, index}), new byte[4_000_000]);
      }
      assertThat(cluster.waitForResult(transaction.commitAsync()))
          .isInstanceOf(CommitResult.Committed.class);
    }
  }

  private void breakLink(boolean isLossy) {
    cluster
        .getNetwork()
        .addPartition(
            new Partition(
                List.of(leaders.get(0).getMachine()),
                List.of(leaders.get(1).getMachine()),
                true,
                isLossy));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
  }

  private List<SimulatedNode> findLeaders() {
    return List.of(cluster.findLeader(1).orElseThrow(), cluster.findLeader(2).orElseThrow());
  }
}
