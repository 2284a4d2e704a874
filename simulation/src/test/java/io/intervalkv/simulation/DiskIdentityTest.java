package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.raft.RaftMessage;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedDisk;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.network.Partition;
import io.intervalkv.simulation.runtime.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Several disks or processes with one node id, and members that a restart need not wait for. */
class DiskIdentityTest {
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(8);

  private SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT.withSize(3, 1));
  private final TrackedValue trackedValue = new TrackedValue();

  /** The outsider misses the admission of the second process, and so does not know of it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsNothingWithResumedProcessOfReplacedMachine(boolean isClone) {
    startFiveReplicas();
    SimulatedNode original = getNode(1);
    List<SimulatedNode> staleSide = List.of(original, getNode(2));
    verifyAndChangeValue();
    SimulatedNode duplicate = startDuplicate(original, isClone);
    Partition partition =
        separateNodes(staleSide, List.of(duplicate, getNode(3), getNode(4), getNode(5)));
    cluster.waitUntil("the admission", duplicate::isRecovered);

    separateNodes(
        List.of(original, getNode(2), getNode(3)), List.of(duplicate, getNode(4), getNode(5)));
    cluster.getNetwork().removePartition(partition);
    for (int round = 0; round < 8; round++) {
      verifyAndChangeValue();
      advanceTime(Duration.ofSeconds(1));
      assertThat(List.of(original, getNode(2), getNode(3))).noneMatch(DiskIdentityTest::isLeading);
    }
    assertThat(original.isReplaced()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsResumedProcessWithoutDisturbingItsReplacement(boolean isClone) {
    SimulatedNode original = getNode(1);
    Partition partition = separateNodes(List.of(original), List.of(getNode(2), getNode(3)));
    SimulatedNode duplicate = startDuplicate(original, isClone);
    cluster.waitUntil("the admission", duplicate::isRecovered);
    advanceTime(OBSERVATION_PERIOD);
    List<Frame> raftFrames = recordRaftFramesTo(original);

    cluster.getNetwork().removePartition(partition);
    cluster.waitUntil("the first process to stop", original::isReplaced);

    assertThat(raftFrames).isEmpty();
    getNode(2).cutPower();
    verifyAndChangeValue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void admitsSecondProcessOnlyOnceTheFirstIsSilent(boolean isClone) {
    SimulatedNode duplicate = startDuplicate(getNode(1), isClone);
    List<Frame> raftFrames = recordRaftFramesTo(duplicate);
    advanceTime(OBSERVATION_PERIOD);
    assertThat(raftFrames).isEmpty();
    assertThat(getNode(1).isRecovered()).isTrue();
    assertThat(duplicate.isConfirmationRequired()).isFalse();

    getNode(1).cutPower();
    cluster.waitUntil("the admission", duplicate::isRecovered);
  }

  @Test
  void keepsFirstProcessThroughShortPauseBesideSecondOne() {
    SimulatedNode duplicate = startDuplicate(getNode(1), /* isClone= */ false);
    advanceTime(OBSERVATION_PERIOD);
    getNode(1).getLoops().forEach(loop -> loop.pause(Duration.ofSeconds(2)));
    advanceTime(OBSERVATION_PERIOD);
    assertThat(getNode(1).isReplaced()).isFalse();
    assertThat(duplicate.isRecovered()).isFalse();
  }

  /** Each process is admitted by the leader of one shard, and then replaces the other there. */
  @Test
  @ExpectedToFail(
      value = "two processes that have replaced each other in different shards both exit",
      withExceptions = AssertionError.class)
  void keepsOneOfTwoProcessesAfterAPartition() {
    cluster = SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT);
    SimulatedNode first = getNode(1);
    first.kill();
    cluster.waitUntil("different leaders", () -> isLeading(getNode(2)) && isLeading(getNode(3)));
    first.start();
    SimulatedNode second = startDuplicate(first, /* isClone= */ true);
    List<SimulatedNode> processes = List.of(first, second);
    for (List<SimulatedNode> order : List.of(processes, processes.reversed())) {
      List<Partition> partitions =
          List.of(
              separateNodes(List.of(order.getFirst()), List.of(getNode(2))),
              separateNodes(List.of(order.getLast()), List.of(getNode(3))));
      advanceTime(OBSERVATION_PERIOD.multipliedBy(2));
      partitions.forEach(cluster.getNetwork()::removePartition);
      holdAppendsBetween(getNode(2), getNode(3));
    }
    advanceTime(OBSERVATION_PERIOD);
    assertThat(processes).anyMatch(SimulatedNode::isRunning);
  }

  /** Node 3 has the highest id, so its peers open the connections. */
  @Test
  void stopsReplacedProcessToWhichNoPeerConnects() {
    Partition partition = replaceIsolatedMachine(getNode(3));
    cluster.getNetwork().removePartition(partition);
    cluster.waitUntil("the first process to stop", getNode(3)::isReplaced);
  }

  @Test
  void reconnectsSessionFromReplacedMachineThatNoPeerReaches() {
    Database database =
        cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
    verifyAndChangeValue(database);
    SimulatedNode original = cluster.findLeader(1).orElseThrow();
    replaceIsolatedMachine(original);
    cluster.waitUntil("the replacement to lead", () -> cluster.findLeader(1).isEmpty());

    verifyAndChangeValue(database);
    assertThat(original.isRunning()).isTrue();
  }

  @Test
  void servesFromIntactVolumesAfterTwoNodesRanWithoutThem() {
    advanceTime(OBSERVATION_PERIOD);
    getNode(3).kill();
    verifyAndChangeValue();
    Map<SimulatedNode, SimulatedDisk> volumes = new LinkedHashMap<>();
    List.of(getNode(1), getNode(2)).forEach(node -> volumes.put(node, node.unmountVolume()));
    cluster.getNodes().forEach(SimulatedNode::start);
    advanceTime(OBSERVATION_PERIOD.multipliedBy(2));
    assertThat(cluster.getNodes())
        .allMatch(node -> !node.getReplicas().isEmpty())
        .noneMatch(DiskIdentityTest::isLeading)
        .noneMatch(SimulatedNode::isConfirmationRequired);

    volumes.forEach(SimulatedNode::mountVolume);
    cluster.getNodes().forEach(SimulatedNode::start);

    cluster.waitUntilHealthy();
    verifyAndChangeValue();
  }

  @Test
  void rejoinsWithOriginalVolumeAfterEmptyDiskWasAdmitted() {
    SimulatedDisk volume = getNode(1).unmountVolume();
    getNode(1).start();
    cluster.waitUntilHealthy();
    advanceTime(OBSERVATION_PERIOD);
    getNode(3).kill();
    verifyAndChangeValue();

    getNode(2).kill();
    getNode(1).mountVolume(volume);
    getNode(1).start();
    getNode(3).start();
    advanceTime(OBSERVATION_PERIOD);
    assertThat(cluster.getNodes())
        .noneMatch(DiskIdentityTest::isLeading)
        .noneMatch(SimulatedNode::isConfirmationRequired);

    getNode(2).start();
    cluster.waitUntilHealthy();
    verifyAndChangeValue();
  }

  @Test
  void needsNoConfirmationWithFiveReplicasOneDeadNodeAndRollingRestarts() {
    startFiveReplicas();
    getNode(5).loseMachine();
    for (int nodeId = 1; nodeId <= 4; nodeId++) {
      getNode(nodeId).cutPower();
      getNode(nodeId).start();
      cluster.waitUntilHealthy();
      verifyAndChangeValue();
    }
  }

  private Partition replaceIsolatedMachine(SimulatedNode original) {
    Partition partition =
        separateNodes(
            List.of(original),
            cluster.getNodes().stream().filter(node -> !node.equals(original)).toList());
    SimulatedNode duplicate = startDuplicate(original, /* isClone= */ false);
    cluster.getNetwork().withdrawAddress(original.getMachine());
    cluster.waitUntil("the admission", duplicate::isRecovered);
    return partition;
  }

  private void startFiveReplicas() {
    ClusterConfiguration defaults = ClusterConfiguration.DEFAULT;
    cluster =
        SimulatedCluster.startCluster(
            1,
            new ClusterConfiguration(
                List.of(1, 1, 1, 1, 1),
                1,
                5,
                defaults.networkLatency(),
                defaults.diskLatency(),
                defaults.rowCacheBytes(),
                defaults.tuning()));
  }

  private SimulatedNode getNode(int nodeId) {
    return cluster.getNodes().get(nodeId - 1);
  }

  private SimulatedNode startDuplicate(SimulatedNode node, boolean isClone) {
    return cluster.startDuplicate(
        node, isClone ? node.getDisk().copyBlocks() : node.createEmptyDisk());
  }

  private Partition separateNodes(List<SimulatedNode> firstSide, List<SimulatedNode> secondSide) {
    Partition partition =
        new Partition(
            firstSide.stream().map(SimulatedNode::getMachine).toList(),
            secondSide.stream().map(SimulatedNode::getMachine).toList(),
            true,
            true);
    cluster.getNetwork().addPartition(partition);
    return partition;
  }

  private void holdAppendsBetween(SimulatedNode first, SimulatedNode second) {
    List<Machine> machines = List.of(first.getMachine(), second.getMachine());
    cluster
        .getNetwork()
        .holdFrames(
            frame ->
                machines.containsAll(List.of(frame.source(), frame.target()))
                    && frame.message() instanceof PeerFrame.RaftFrame raftFrame
                    && raftFrame.message() instanceof RaftMessage.AppendRequest);
  }

  private List<Frame> recordRaftFramesTo(SimulatedNode node) {
    List<Frame> frames = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (frame.target().equals(node.getMachine())
                  && frame.message() instanceof PeerFrame.RaftFrame) {
                frames.add(frame);
              }
            });
    return frames;
  }

  private static boolean isLeading(SimulatedNode node) {
    return node.getReplicas().stream()
        .anyMatch(replica -> replica.role() == ReplicaStatus.Role.LEADER);
  }

  /** Uses a new session, which has no token that would hide a lost commit behind a timeout. */
  private void verifyAndChangeValue() {
    verifyAndChangeValue(
        cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT)));
  }

  private void verifyAndChangeValue(Database database) {
    trackedValue.verifyAndChangeValue(cluster, database);
  }

  private void advanceTime(Duration duration) {
    cluster.getScheduler().advanceTime(duration);
  }
}
