package io.intervalkv.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.Database;
import io.intervalkv.protocol.Key;
import org.junit.jupiter.api.Test;

class EmbeddedClusterTest {
  @Test
  void commitsWithAStoppedNodeAndRestartsIt() {
    Key key = Key.of("bin/17");
    try (EmbeddedCluster cluster = EmbeddedCluster.start(3, 2);
        Database database = cluster.connect()) {
      cluster.stopNode(0);
      database.runTransaction(
          transaction -> {
            transaction.putCounter(key, 7);
            return true;
          });
      assertThat(database.getClusterStatus().getToleratedFailureCount()).isZero();

      cluster.startNode(0);
      cluster.waitUntilHealthy();
      assertThat(database.beginSnapshotTransaction().getCounter(key)).hasValue(7);
    }
  }

  @Test
  void refusesInvalidCounts() {
    assertThatThrownBy(() -> EmbeddedCluster.start(0, 1)).hasMessageContaining("nodeCount is 0");
    assertThatThrownBy(() -> EmbeddedCluster.start(1, 0)).hasMessageContaining("shard");
  }
}
