package io.intervalkv.transport.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.testing.ManualEventLoop;
import io.intervalkv.transport.testing.ScriptedCluster;
import io.intervalkv.transport.testing.ScriptedCluster.Call;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Frames that need seconds on the link to the leader. Times in these tests are simulated. */
class SlowLinkTest {
  private static final Reply SUCCESS = new Reply.WatermarkReply(7, 0);
  private static final int LEADER_NODE_ID = 1;

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final ManualEventLoop loop = cluster.loop;
  private final RecordingReplyHandler handler = new RecordingReplyHandler();
  private final ShardRouter router = new ShardRouter(loop, cluster, cluster.map, Endpoints.NONE);

  @BeforeEach
  void redirectToLeader() {
    // The replies to probes queue behind the slow frame.
    cluster.replyDelayNanosByNodeId.put(LEADER_NODE_ID, TimeUnit.MINUTES.toNanos(1));
    int leaderEndpoint = ScriptedCluster.getEndpoint(LEADER_NODE_ID);
    cluster.script =
        call -> {
          if (call.nodeId() != LEADER_NODE_ID && !isRelayed(call)) {
            call.sendReply(new Reply.Failure(ErrorCode.NOT_LEADER, leaderEndpoint, "follower"));
          }
        };
  }

  @Test
  void keepsTheConnectionDuringASlowTransfer() {
    Call call = sendRequest(20_000);
    loop.advanceMillis(10_000);
    completeReply(call);

    assertThat(handler.replies).containsExactly(SUCCESS);
  }

  @Test
  void sendsNoCopyWhileALargeFrameMakesProgress() {
    cluster.transferringNodeIds.add(LEADER_NODE_ID);
    sendRequest(20_000);
    int callCount = cluster.calls.size();

    loop.advanceMillis(10_000);
    assertThat(cluster.calls).hasSize(callCount);

    cluster.transferringNodeIds.clear();
    loop.advanceMillis(2000);
    assertThat(cluster.calls).hasSizeGreaterThan(callCount);
  }

  /** Returns the leader's latest call. */
  private Call sendRequest(int timeoutMillis) {
    router.sendRequest(
        1, new Request.ReportResolved(1, 0, 0), loop.getNanosAfterMillis(timeoutMillis), handler);
    loop.advanceMillis(1);
    return cluster.calls.stream()
        .filter(call -> call.nodeId() == LEADER_NODE_ID)
        .reduce((earlier, later) -> later)
        .orElseThrow();
  }

  private void completeReply(Call call) {
    Long delayNanos = cluster.replyDelayNanosByNodeId.remove(LEADER_NODE_ID);
    call.sendReply(SUCCESS);
    cluster.replyDelayNanosByNodeId.put(LEADER_NODE_ID, delayNanos);
    loop.advanceMillis(1);
  }

  private static boolean isRelayed(Call call) {
    return call.frame().unreachableEndpoint() != Endpoints.NONE;
  }
}
