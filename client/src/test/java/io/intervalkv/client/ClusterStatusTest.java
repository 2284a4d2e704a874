package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.message.NodeStatus;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.protocol.message.Reply;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterStatusTest extends ScriptedSessionFixture {
  @Test
  void derivesHealthFromTheNodesThatAnswer() {
    cluster.script =
        call -> {
          ReplicaStatus.Role role =
              call.nodeId() == 2 ? ReplicaStatus.Role.LEADER : ReplicaStatus.Role.FOLLOWER;
          List<ReplicaStatus> replicas =
              IntStream.range(0, 3)
                  .mapToObj(
                      shardId ->
                          new ReplicaStatus(
                              shardId,
                              role,
                              role == ReplicaStatus.Role.LEADER,
                              1,
                              1,
                              1,
                              0,
                              0,
                              /* sizeBytes= */ 0,
                              List.of(),
                              null))
                  .toList();
          call.sendReply(
              new Reply.StatusReply(new NodeStatus(call.nodeId(), List.of(), replicas, Map.of())));
        };
    assertThat(loadStatus().getToleratedFailureCount()).isEqualTo(1);
    cluster.stopNode(3);
    ClusterStatus degraded = loadStatus();
    assertThat(degraded.isServing()).isTrue();
    assertThat(degraded.getToleratedFailureCount()).isZero();
    assertThat(degraded.nodes().get(2).error()).contains("the node is stopped");
    cluster.stopNode(2);
    assertThat(loadStatus().getLeaderlessShardIds()).containsExactly(0, 1, 2);
  }

  private ClusterStatus loadStatus() {
    var status = database.getClusterStatusAsync();
    loop.advanceMillis(2100);
    return getResult(status);
  }
}
