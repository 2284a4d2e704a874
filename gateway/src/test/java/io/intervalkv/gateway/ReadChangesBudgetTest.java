package io.intervalkv.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.ChangeFeeds;
import io.intervalkv.client.Database;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.gateway.v1.ReadChangesRequest;
import io.intervalkv.testkit.EmbeddedCluster;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class ReadChangesBudgetTest {
  /**
   * The stopped node keeps the calls pending. Four pages with the largest value exceed the budget.
   */
  @Test
  void admitsOnlyTheCallsWhoseLargestPossiblePagesFit() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(1, 1);
        TestGateway gateway = new TestGateway(cluster, 100, GatewaySettings.MAX_MESSAGE_BYTES);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      try (Database database = cluster.connect()) {
        database.getFeeds().createFeed("default", ChangeFeeds.DEFAULT_RETENTION);
      }
      assertThat(gateway.readChanges(ReadChangesRequest.newBuilder()).hasPage()).isTrue();
      cluster.stopNode(0);
      Callable<Code> call =
          () -> gateway.readChanges(ReadChangesRequest.newBuilder()).getError().getCode();

      assertThat(executor.invokeAll(Collections.nCopies(8, call)))
          .map(Future::resultNow)
          .contains(Code.OVERLOADED);
    }
  }
}
