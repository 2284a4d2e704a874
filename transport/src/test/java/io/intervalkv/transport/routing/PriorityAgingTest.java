package io.intervalkv.transport.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.flow.Priorities;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.transport.testing.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Times in these tests are simulated. */
class PriorityAgingTest {
  private static final Request READ =
      new Request.Read(0, Request.Read.LATEST, List.of(Key.of("key")));

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final ShardRouter router =
      new ShardRouter(cluster.loop, cluster, cluster.map, Endpoints.NONE);

  @ParameterizedTest
  @CsvSource({"5000, 5000", "10000, 10000", "600000, 10000", "600000, 60000"})
  void raisesPriorityOfRefusedReadUpToLimit(int timeoutMillis, int elapsedMillis) {
    assertThat(collectPriorities(100, timeoutMillis, elapsedMillis))
        .isSorted()
        .startsWith(100)
        .endsWith(100 + 2 * Priorities.SCALE);
  }

  @Test
  void keepsLaterReadsAdmitted() {
    assertThat(collectPriorities(RequestFrame.ADMITTED, 10_000, 10_000))
        .containsOnly(RequestFrame.ADMITTED);
  }

  @Test
  void raisesPriorityFromBurstToMinimumOfRecentDraws() {
    Request otherRead = new Request.Read(0, Request.Read.LATEST, List.of(Key.of("other")));
    sendRead(READ, 100, 10_000);
    for (int index = 0; index < 200; index++) {
      sendRead(otherRead, 600, 10_000);
    }
    cluster.loop.advanceMillis(50);

    assertThat(getSentPriorities()).last().isEqualTo(600 - Priorities.SCALE);
  }

  private List<Integer> collectPriorities(int priority, int timeoutMillis, int elapsedMillis) {
    sendRead(READ, priority, timeoutMillis);
    cluster.loop.advanceMillis(elapsedMillis);
    return getSentPriorities();
  }

  /** Sends a read that all replicas refuse. */
  private void sendRead(Request read, int priority, int timeoutMillis) {
    cluster.script = call -> call.sendReply(new Reply.Failure(ErrorCode.QUEUE_FULL, "full"));
    long deadlineNanos = cluster.loop.getNanosAfterMillis(timeoutMillis);
    router.sendRequest(1, read, priority, deadlineNanos, new RecordingReplyHandler());
  }

  private List<Integer> getSentPriorities() {
    return cluster.calls.stream()
        .filter(call -> call.getRequest().equals(READ))
        .map(call -> call.frame().priority())
        .toList();
  }
}
