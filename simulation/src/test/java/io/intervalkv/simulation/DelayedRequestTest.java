package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SnapshotTooOldException;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A copy of a request reaches the leader after a later request has completed. */
class DelayedRequestTest extends ScriptedClusterFixture {
  private final List<RequestFrame> copies = new ArrayList<>();

  @Test
  void keepsRenewalAfterCopiesOfTheCreation() {
    recordCopies(Request.Pin.class);
    PinnedSnapshot snapshot = pinSnapshot();
    List<RequestFrame> creations = List.copyOf(copies);
    cluster.waitForResult(snapshot.renewAsync(Duration.ofHours(1)));
    deliverCopies(creations);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(50));

    assertThat(cluster.waitForResult(snapshot.getAllVersionedAsync(keys))).hasSameSizeAs(keys);
  }

  @Test
  void keepsReleaseAfterCopiesOfTheCreationReachTheNextLeader() {
    recordCopies(Request.Pin.class);
    PinnedSnapshot snapshot = pinSnapshot();
    List<RequestFrame> creations = List.copyOf(copies);
    cluster.waitForResult(snapshot.releaseAsync());
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilHealthy();
    deliverCopies(creations);

    assertThatThrownBy(() -> cluster.waitForResult(snapshot.renewAsync(Duration.ofHours(1))))
        .hasStackTraceContaining(SnapshotTooOldException.class.getSimpleName());
  }

  @Test
  void keepsCancellationAfterCopiesOfTheDrain() {
    int nodeId = joinNode();
    recordCopies(Request.SetNodeState.class);
    setNodeState(nodeId, NodeState.DRAINING);
    List<RequestFrame> drains = List.copyOf(copies);
    setNodeState(nodeId, NodeState.ACTIVE);
    deliverCopies(drains);

    assertThat(getMap().getNode(nodeId).state()).isEqualTo(NodeState.ACTIVE);
  }

  @Test
  void keepsRemovalAfterCopiesOfTheJoin() {
    recordCopies(Request.AddNode.class);
    int nodeId = joinNode();
    setNodeState(nodeId, NodeState.REMOVING);
    cluster.waitUntil("the removal", () -> !getMap().hasNode(nodeId));
    deliverCopies(List.copyOf(copies));

    assertThat(getMap().getLastNodeId()).isEqualTo(nodeId);
  }

  private PinnedSnapshot pinSnapshot() {
    return cluster.waitForResult(database.pinSnapshotAsync(Duration.ofSeconds(30)));
  }

  private int joinNode() {
    SimulatedNode node = cluster.addNode("added", 1);
    node.start();
    cluster.waitUntil("the join", () -> node.findMember(getMap()).isPresent());
    return node.findMember(getMap()).orElseThrow().nodeId();
  }

  private void setNodeState(int nodeId, NodeState state) {
    Request.SetNodeState request = new Request.SetNodeState(nodeId, state);
    assertThat(
            cluster.waitForResult(
                client.sendMembershipRequest(getMap(), request, Duration.ofSeconds(5))))
        .containsInstanceOf(Reply.MapReply.class);
  }

  private ClusterMap getMap() {
    return cluster.findLatestMap().orElseThrow();
  }

  private void recordCopies(Class<? extends Request> type) {
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (frame.isRequest(type)) {
                copies.add(Objects.requireNonNull(frame.request()));
              }
            });
  }

  private void deliverCopies(List<RequestFrame> frames) {
    assertThat(frames).isNotEmpty();
    for (RequestFrame frame : frames) {
      assertThat(
              cluster.waitForResult(client.sendRequest(getMap(), frame.shardId(), frame.request())))
          .isPresent();
    }
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));
  }
}
