package io.intervalkv.transport.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.testing.ScriptedCluster;
import io.intervalkv.transport.testing.ScriptedCluster.Call;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A session with one request at a time, and two shards that node 1 leads. Times are simulated. */
class LeaderGroupsTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final ShardRouter router =
      new ShardRouter(cluster.loop, cluster, cluster.map, Endpoints.NONE);
  private List<Integer> leaderNodeIds = List.of(1, 1);
  private int silentNodeId;

  @BeforeEach
  void confirmLeaders() {
    cluster.script = this::answerCall;
    assertThat(sendRequest(1, 3)).containsExactly(1);
    assertThat(sendRequest(2, 3)).containsExactly(1);
  }

  @Test
  void followsEachTransferOfTheGroupAfterOneRedirect() {
    leaderNodeIds = List.of(2, 2);
    assertThat(sendRequest(1, 3)).containsExactly(1, 2);
    assertThat(sendRequest(2, 3)).containsExactly(2);

    leaderNodeIds = List.of(3, 3);
    assertThat(sendRequest(2, 3)).containsExactly(2, 3);
    assertThat(sendRequest(1, 3)).containsExactly(3);
  }

  @Test
  void correctsWrongPresumptionOnceAndThenKeepsSpreadLeadersApart() {
    leaderNodeIds = List.of(2, 3);
    assertThat(sendRequest(1, 3)).containsExactly(1, 2);
    assertThat(sendRequest(2, 3)).containsExactly(2, 3);
    assertThat(sendRequest(1, 3)).containsExactly(2);

    leaderNodeIds = List.of(1, 3);
    assertThat(sendRequest(1, 3)).containsExactly(2, 1);
    assertThat(sendRequest(2, 3)).containsExactly(3);
  }

  @Test
  void waitsForSilentEndpointOnlyOnce() {
    silentNodeId = 1;
    leaderNodeIds = List.of(2, 3);

    assertThat(sendRequest(1, 30)).containsExactly(1, 2, 3);
    assertThat(sendRequest(2, 7)).containsExactly(1, 2, 3);
  }

  /** Requires a reply within {@code timeoutMillis}, and returns the nodes that were asked. */
  private List<Integer> sendRequest(int shardId, int timeoutMillis) {
    cluster.calls.clear();
    RecordingReplyHandler handler = new RecordingReplyHandler();
    router.sendRequest(
        shardId,
        new Request.ReportResolved(1, 0, 0),
        cluster.loop.getNanosAfterMillis(2000),
        handler);
    cluster.loop.advanceMillis(timeoutMillis);
    assertThat(handler.replies).hasSize(1);
    return cluster.calls.stream().map(Call::nodeId).toList();
  }

  private void answerCall(Call call) {
    int leaderNodeId = leaderNodeIds.get(call.getShardId() - 1);
    if (call.nodeId() != silentNodeId) {
      call.sendReply(
          call.nodeId() == leaderNodeId
              ? new Reply.WatermarkReply(7, 0)
              : new Reply.Failure(
                  ErrorCode.NOT_LEADER, ScriptedCluster.getEndpoint(leaderNodeId), "follower"));
    }
  }
}
