package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.runtime.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A leader's link loses the large packets that the leader sends. */
class OutboundLossTest extends ScriptedClusterFixture {
  @Test
  void readsALargeRowIfInboundPacketsAreLostToo() {
    assertLargeRowBecomesReadable(/* hasInboundLoss= */ true);
  }

  @Test
  void readsALargeRowIfOnlyOutboundPacketsAreLost() {
    assertLargeRowBecomesReadable(/* hasInboundLoss= */ false);
  }

  private void assertLargeRowBecomesReadable(boolean hasInboundLoss) {
    Key key = keys.getFirst();
    Transaction transaction = database.beginTransaction();
    transaction.put(key, new byte[2000]);
    cluster.waitForResult(transaction.commitAsync());
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
    Machine leader = cluster.findLeader(1).orElseThrow().getMachine();
    // A lost packet blocks all later replies on the client's connection.
    FrameRule loss =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.bytes().length > 1500
                        ? frame.source().equals(leader)
                            || (hasInboundLoss && frame.target().equals(leader))
                        : frame.source().equals(leader)
                            && frame.target().equals(client.getMachine()));
    for (int index = 0; index < 2; index++) {
      var read = database.beginTransaction().getAsync(key);
      cluster.waitUntil("the end of the read", read::isDone);
    }

    var lastRead = database.beginTransaction().getAsync(key);
    cluster.waitUntil("the end of the last read", lastRead::isDone);

    assertThat(lastRead).isCompleted();
    assertThat(isClusterHealthy()).isFalse();

    loss.releaseFrames();
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
    assertThat(isClusterHealthy()).isTrue();
  }

  private boolean isClusterHealthy() {
    Database observer =
        cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
    return cluster.waitForResult(observer.getAdministration().getClusterStatusAsync()).isHealthy();
  }
}
