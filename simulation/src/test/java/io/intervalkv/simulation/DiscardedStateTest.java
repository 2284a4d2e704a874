package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.simulation.check.ReplicaComparator;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedDisk;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.network.Partition;
import io.intervalkv.simulation.workload.AcknowledgedWrites;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node that a confirmation has left behind offers its map and its rows to the others. */
class DiscardedStateTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          SnapshotProgressTest.createConfiguration(1, Duration.ofSeconds(10))
              .withSize(3, 1)
              .withReplicaOnEachNode());
  private final SimulatedNode victim = cluster.getNodes().get(0);
  private final SimulatedNode holder = cluster.getNodes().get(1);
  private final SimulatedNode staleNode = cluster.getNodes().get(2);

  @Test
  void adoptsNoDiscardedMap() {
    staleNode.cutPower();
    SimulatedDisk backup = victim.getDisk().copyBlocks();
    ClusterMap map = victim.listMaps().getFirst();
    int nodeId = staleNode.findMember(map).orElseThrow().nodeId();
    for (int index = 0; index <= 10; index++) {
      Request.ReportNodeHealth request = new Request.ReportNodeHealth(nodeId, index % 2 == 0);
      cluster.waitForResult(
          cluster.startClient().sendMembershipRequest(map, request, Duration.ofSeconds(10)));
    }
    advanceSeconds(1);
    assertThat(holder.listMaps().getFirst().getEpoch()).isGreaterThan(10);

    cluster.getNetwork().removePartition(confirmRollback(backup));

    for (int index = 0; index < 20; index++) {
      advanceSeconds(1);
      assertThat(victim.listMaps().getFirst().getNode(nodeId).isDown()).isFalse();
    }
    assertThat(holder.listMaps().getFirst().getNode(nodeId).isDown()).isFalse();
  }

  /** Each lost restart has raised the position that the holder remembers of the victim. */
  @Test
  void takesNoConfirmedDiskForAnOldOne() {
    staleNode.cutPower();
    advanceSeconds(1);
    SimulatedDisk backup = victim.getDisk().copyBlocks();
    for (int index = 0; index < 4; index++) {
      cluster.waitForResult(victim.drainLeaderships());
      victim.kill();
      victim.start();
      cluster.waitUntil("the admission", victim::isRecovered);
      advanceSeconds(2);
    }
    Partition partition = confirmRollback(backup);
    cluster.waitUntil("the admission", victim::isRecovered);

    cluster.getNodes().forEach(SimulatedNode::cutPower);
    cluster.getNetwork().removePartition(partition);
    cluster.getNodes().forEach(SimulatedNode::start);

    cluster.waitUntilHealthy();
    assertThat(cluster.getServerEventCount("old_disk_reports")).isZero();
  }

  /** The holder gets no Raft message, and is the only source that answers. */
  @Test
  void repairsFromNoDiscardedState() {
    AcknowledgedWrites writes = new AcknowledgedWrites(cluster);
    staleNode.cutPower();
    advanceSeconds(5);
    writes.commitWrites(1000);
    advanceSeconds(5);
    List<Key> retainedKeys = writes.listKnownKeys();
    SimulatedDisk backup = victim.getDisk().copyBlocks();
    writes.commitWrites(200);
    writes.permitLoss(retainedKeys);
    FrameRule rule = cluster.getNetwork().holdFrames(this::isWithheld);
    List<Frame> discardedChunks = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (frame.message() instanceof PeerFrame.RepairData
                  && frame.source().equals(holder.getMachine())) {
                discardedChunks.add(frame);
              }
            });

    cluster.getNetwork().removePartition(confirmRollback(backup));
    cluster.waitUntil("a chunk of the holder", () -> !discardedChunks.isEmpty());
    // A chunk is written once the receiver has applied its index.
    writes.commitWrites(300);
    writes.recordLosses();
    advanceSeconds(5);
    rule.remove();

    cluster.waitUntilHealthy();
    new ReplicaComparator(cluster).waitForConvergence();
    writes.verifyWrites();
  }

  private boolean isWithheld(Frame frame) {
    return frame.target().equals(holder.getMachine())
        ? frame.message() instanceof PeerFrame.RaftFrame
        : frame.message() instanceof PeerFrame.RepairRequest request
            && !request.query().isSnapshotQuery();
  }

  /** Returns the partition that isolates the holder. */
  private Partition confirmRollback(SimulatedDisk backup) {
    Partition partition =
        new Partition(
            List.of(holder.getMachine()),
            List.of(victim.getMachine(), staleNode.getMachine()),
            true,
            true);
    cluster.getNetwork().addPartition(partition);
    victim.replaceDisk(backup);
    List<SimulatedNode> survivors = List.of(victim, staleNode);
    survivors.forEach(SimulatedNode::start);
    advanceSeconds(5);
    survivors.forEach(SimulatedNode::confirmDiskAcceptingDataLoss);
    advanceSeconds(2);
    return partition;
  }

  private void advanceSeconds(int seconds) {
    cluster.getScheduler().advanceTime(Duration.ofSeconds(seconds));
  }
}
