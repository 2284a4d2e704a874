package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.transport.testing.ScriptedCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The only seed is node 1, which has no replica, and so does not learn the logged time. */
class DrainedSeedTest extends ScriptedSessionFixture {
  private static final IdempotencyKey KEY = new IdempotencyKey("scope", "name", VALUE);

  @Test
  void learnsWhichFencesPrecedeTheSessionFromANodeWithReplicas() {
    CompletableFuture<Database> session = connectToDrainedNode();
    loop.advanceMillis(5);

    assertThat(ToolAccess.getAccess(getResult(session)).getPrecedingFenceVersion(KEY))
        .isEqualTo(99);
  }

  @Test
  void connectsWhileNoNodeWithReplicasAnswers() {
    List.of(2, 3).forEach(cluster::stopNode);
    CompletableFuture<Database> session = connectToDrainedNode();
    loop.advanceMillis(600);

    assertThat(ToolAccess.getAccess(getResult(session)).getPrecedingFenceVersion(KEY)).isZero();
  }

  private CompletableFuture<Database> connectToDrainedNode() {
    cluster.map = ScriptedCluster.createMap(2, List.of(2, 3));
    cluster.minPreferredVersion = 100;
    return Database.connectOnLoop(
        loop, cluster, cluster.getSeeds().subList(0, 1), DatabaseOptions.DEFAULT);
  }
}
