package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.raft.RaftMessage;
import io.intervalkv.server.formation.ClusterSettings;
import io.intervalkv.server.formation.ClusterSource;
import io.intervalkv.server.metadata.MembershipSettings;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.simulation.check.PlacementConvergence;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedDisk;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.cluster.SimulatedOperator;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.network.Partition;
import io.intervalkv.simulation.runtime.Machine;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.storage.engine.DiskSpace;
import io.intervalkv.storage.memory.InMemoryDirectory;
import io.intervalkv.transport.Handshake;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replica moves in a cluster with one data shard and production timeouts. Times are simulated. */
class MembershipTest {
  private static final Duration REBUILD_DELAY = Duration.ofSeconds(8);
  private static final ClusterConfiguration CONFIGURATION =
      ClusterConfiguration.DEFAULT
          .withSize(3, 1)
          .withMembership(MembershipSettings.DEFAULT.withRebuildDelay(REBUILD_DELAY));

  enum FaultyNodes {
    SOURCE,
    TARGET,
    OTHER_VOTER,
    ALL
  }

  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, CONFIGURATION);
  private final Scheduler scheduler = cluster.getScheduler();
  private final SimulatedClient client = cluster.startClient();
  private final Database database = cluster.waitForResult(client.connect(DatabaseOptions.DEFAULT));
  private final SimulatedNode leader = cluster.findLeader(1).orElseThrow();
  private final List<SimulatedNode> followers =
      cluster.getNodes().stream().filter(node -> !node.equals(leader)).toList();
  private final TrackedValue trackedValue = new TrackedValue();

  static Stream<Arguments> listStepsAndFaultyNodes() {
    return Stream.of(
            "replicas_created",
            "move_learner_additions",
            "move_joint_entries",
            "move_leader_transfers",
            "move_joint_exits",
            "move_completion_reports",
            "replicas_deleted")
        .flatMap(
            step ->
                Stream.of(FaultyNodes.values())
                    .map(faultyNodes -> Arguments.of(step, faultyNodes)));
  }

  @ParameterizedTest
  @MethodSource("listStepsAndFaultyNodes")
  void finishesDrainAfterPowerLossAtStep(String counterName, FaultyNodes faultyNodes) {
    SimulatedNode target = addNode();
    setNodeState(leader, NodeState.DRAINING);
    waitForEvent(counterName);
    List<SimulatedNode> stoppedNodes =
        switch (faultyNodes) {
          case SOURCE -> List.of(leader);
          case TARGET -> List.of(target);
          case OTHER_VOTER -> followers.subList(0, 1);
          case ALL -> cluster.getNodes();
        };
    stoppedNodes.forEach(SimulatedNode::cutPower);
    scheduler.advanceTime(Duration.ofMillis(300));
    stoppedNodes.forEach(SimulatedNode::start);

    PlacementConvergence.waitForConvergence(cluster);

    assertThat(leader.getReplicas()).isEmpty();
    assertThat(target.getReplicas()).hasSize(2);
    verifyAndChangeValue();
  }

  /** Source and target are in one zone. With four plain voters, their loss would stop the shard. */
  @ParameterizedTest
  @ValueSource(strings = {"move_learner_additions", "move_joint_entries", "move_joint_exits"})
  void survivesLossOfSourceAndTargetAtStep(String counterName) {
    SimulatedNode source = followers.getFirst();
    SimulatedNode target = cluster.addNode(source.getConfig().zone(), 1);
    cluster.waitUntil("the join", target::isRecovered);
    verifyAndChangeValue();
    setNodeState(source, NodeState.DRAINING);
    waitForEvent(counterName);
    source.cutPower();
    target.cutPower();

    verifyAndChangeValue();
  }

  @Test
  void operatorConfirmsDiskWhoseDamageIsOlderThanItsReplicas() {
    leader.markDamaged(/* isLatent= */ true);
    SimulatedNode target = addNode();
    setNodeState(leader, NodeState.DRAINING);
    cluster.waitUntil("the drain of the damaged node", () -> leader.getReplicas().isEmpty());
    assertThat(cluster.canWipeDisk(followers.getFirst())).isTrue();
    setNodeState(leader, NodeState.ACTIVE);
    setNodeState(target, NodeState.DRAINING);
    cluster.waitUntil("the drain of the target", () -> target.getReplicas().isEmpty());
    PlacementConvergence.waitForConvergence(cluster);
    // A fence would admit the node without the operator.
    cluster.getNetwork().holdFrames(frame -> frame.message() instanceof PeerFrame.FenceRequest);
    followers.getFirst().cutPower();
    new SimulatedOperator(cluster).confirmDisksPeriodically(Duration.ofMillis(100));

    leader.kill();
    leader.start();
    cluster.waitUntil("the admission of the confirmed disk", leader::isRecovered);
    verifyAndChangeValue();

    leader.markDamaged(/* isLatent= */ true);
    leader.kill();
    leader.start();
    scheduler.advanceTime(Duration.ofSeconds(5));
    assertThat(leader.isConfirmationRequired()).isTrue();
  }

  @Test
  void operatorConfirmsDiskThatWasWipedBetweenRemovalAndJoin() {
    SimulatedNode target = addNode();
    setNodeState(target, NodeState.REMOVING);
    cluster.waitUntil("the removed node to stop", target::isRemoved);
    target.wipeDiskAfterRemoval(getMap());
    target.start();
    // A call of target.isRecovered() before the restart would clear its damage flag.
    cluster.waitUntil("the second join", () -> target.findMember(getMap()).isPresent());
    setNodeState(leader, NodeState.DRAINING);
    cluster.waitUntil("the drain", () -> leader.getReplicas().isEmpty());
    followers.getFirst().cutPower();
    target.kill();
    target.start();
    cluster.waitUntil("the confirmation request", target::isConfirmationRequired);

    new SimulatedOperator(cluster).confirmDisksPeriodically(Duration.ofMillis(100));

    cluster.waitUntil("the admission of the confirmed disk", target::isRecovered);
    verifyAndChangeValue();
  }

  @Test
  void rebuildsReplicasAfterDelayAndDeletesThemOnReturn() {
    SimulatedNode spare = addNode();
    leader.cutPower();
    scheduler.advanceTime(REBUILD_DELAY.minusSeconds(1));
    assertThat(spare.getReplicas()).isEmpty();

    cluster.waitUntil("the rebuild", () -> getMap().listHostedShards(findNodeId(leader)).isEmpty());
    followers.getFirst().cutPower();
    verifyAndChangeValue();
    followers.getFirst().start();
    leader.start();
    PlacementConvergence.waitForConvergence(cluster);

    assertThat(leader.getDisk().listStoredShardIds()).isEmpty();
    verifyAndChangeValue();
  }

  /**
   * An earlier replica on its endpoint may have voted, so the other members' answers do not
   * suffice.
   */
  @Test
  void keepsNewReplicaFromVotingUntilLeaderHasUpdatedIt() {
    SimulatedNode target = addNode();
    FrameRule raftFrames =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.target().equals(target.getMachine())
                        && frame.message() instanceof PeerFrame.ShardFrame);
    setNodeState(leader, NodeState.DRAINING);
    for (int startCount = 0; startCount < 2; startCount++) {
      scheduler.advanceTime(Duration.ofSeconds(3));
      assertThat(target.getReplicas())
          .hasSize(2)
          .allMatch(replica -> replica.role() == ReplicaStatus.Role.RECOVERING);
      target.cutPower();
      target.start();
    }
    assertThat(cluster.getServerEventCount("move_joint_entries")).isZero();
    raftFrames.remove();
    PlacementConvergence.waitForConvergence(cluster);
  }

  /**
   * The epoch that adds the node also makes it a target, so its first record lists the shard as
   * lost.
   */
  @Test
  void keepsPromotedReplicaAfterCrashBeforeNodeRecordIsUpdated() {
    followers.getFirst().loseMachine();
    cluster.waitUntil(
        "a node to be down", () -> getMap().getNode(findNodeId(followers.getFirst())).isDown());
    SimulatedNode target = cluster.addNode("zone4", 1);
    cluster.waitUntil("the replicas", () -> !target.getReplicas().isEmpty());
    InMemoryDirectory firstRecord = target.getDisk().nodeDirectory().copyBlocks();
    cluster.waitUntil(
        "both promotions", () -> cluster.getServerEventCount("move_joint_exits") == 2);

    target.replaceDisk(
        new SimulatedDisk(
            firstRecord, target.getDisk().logDirectories(), target.getDisk().engines()));
    leader.loseMachine();
    target.start();
    cluster.waitUntil("a request for confirmation", target::isConfirmationRequired);
    scheduler.advanceTime(Duration.ofSeconds(1));
    target.confirmDisk();

    verifyAndChangeValue();
  }

  /** Two outages exceed the rebuild delay, and the node may answer only between two checks. */
  @Test
  void reportsNoNodeAsDownThatAnswersBetweenOutages() {
    SimulatedNode follower = followers.getFirst();
    for (int outageCount = 0; outageCount < 6; outageCount++) {
      follower.kill();
      scheduler.advanceTime(REBUILD_DELAY.minusSeconds(3));
      follower.start();
      cluster.waitUntil("the restart check", follower::isRecovered);
      scheduler.advanceTime(Duration.ofMillis(30));
    }

    assertThat(cluster.getServerEventCount("node_down_reports")).isZero();
  }

  /** The silent peer remembers the wiped disk, on which the recovered replica does not depend. */
  @Test
  void keepsRecoveredReplicaCurrentAfterRestartBesideRecoveringOne() {
    SimulatedNode faultyNode = followers.getFirst();
    verifyAndChangeValue();
    scheduler.advanceTime(Duration.ofMillis(200));
    faultyNode.wipeDisk();
    FrameRule reports =
        holdFramesTo(
            List.of(faultyNode),
            frame ->
                frame.source().equals(followers.getLast().getMachine())
                    && frame.message() instanceof PeerFrame.DiskReport);
    holdFramesTo(
        List.of(faultyNode),
        frame -> frame.message() instanceof PeerFrame.ShardFrame data && data.shardId() == 1);
    faultyNode.start();
    scheduler.advanceTime(Duration.ofSeconds(2));
    assertThat(listVotingShardIds(faultyNode)).containsExactly(ClusterMap.METADATA_SHARD_ID);

    faultyNode.kill();
    leader.cutPower();
    reports.remove();
    faultyNode.start();
    scheduler.advanceTime(Duration.ofSeconds(3));
    faultyNode.confirmDisk();
    scheduler.advanceTime(Duration.ofSeconds(1));

    assertThat(listVotingShardIds(faultyNode)).containsExactly(ClusterMap.METADATA_SHARD_ID);
  }

  @Test
  void needsNoConfirmationAfterPowerLossOfAllWithDeadTarget() {
    SimulatedNode target = addNode();
    setNodeState(leader, NodeState.DRAINING);
    waitForEvent("move_learner_additions");
    target.loseMachine();
    verifyAndChangeValue();

    cluster.getNodes().forEach(SimulatedNode::cutPower);
    cluster.getNodes().forEach(SimulatedNode::start);

    verifyAndChangeValue();
  }

  /** Only the leader's log ends the joint membership, so the others still list the dead source. */
  @Test
  void finishesMoveAfterPowerLossOfAllWhileDeadSourceLeaves() {
    addNode();
    FrameRule finalEntries =
        cluster.getNetwork().holdFrames(_ -> cluster.getServerEventCount("move_joint_exits") > 0);
    followers.getFirst().loseMachine();
    waitForEvent("move_joint_exits");
    scheduler.advanceTime(Duration.ofMillis(20));

    cluster.getNodes().forEach(SimulatedNode::cutPower);
    finalEntries.remove();
    cluster.getNodes().forEach(SimulatedNode::start);
    // The other shard may still be joint, and then needs confirmations.
    new SimulatedOperator(cluster).confirmDisksPeriodically(Duration.ofSeconds(1));

    cluster.waitUntilHealthy();
    PlacementConvergence.waitForConvergence(cluster);
    verifyAndChangeValue();
  }

  @Test
  void addsRemovedEmptyMachineWithoutContactsOnceItHasJoinFlag() {
    SimulatedNode machine = addNode();
    int removedId = findNodeId(machine);
    setNodeState(machine, NodeState.REMOVING);
    cluster.waitUntil("the removed node to stop", machine::isRemoved);
    cluster.setClusterSource(
        machine, new ClusterSettings(List.of(machine.getConfig().advertisedAddress()), 1));
    machine.wipeDisk();
    machine.start();
    scheduler.advanceTime(Duration.ofSeconds(3));
    assertThat(machine.listMaps()).isEmpty();

    PlacementConvergence.waitForConvergence(cluster);

    assertThat(findNodeId(machine)).isEqualTo(removedId + 1);
  }

  @Test
  void cancelsMoveToDeadTarget() {
    SimulatedNode target = addNode();
    setNodeState(leader, NodeState.DRAINING);
    waitForEvent("move_learner_additions");
    target.loseMachine();

    PlacementConvergence.waitForConvergence(cluster);

    assertThat(cluster.getServerEventCount("move_cancel_reports")).isPositive();
    verifyAndChangeValue();
  }

  @Test
  void cancelsMoveToTargetWithHungDisk() {
    SimulatedNode target = addNode();
    setNodeState(leader, NodeState.DRAINING);
    cluster.waitUntil("the new replicas", () -> target.getReplicas().size() == 2);
    target.getMachine().setDiskLatencyNanos(Duration.ofHours(1).toNanos());

    scheduler.advanceTime(REBUILD_DELAY.multipliedBy(3));

    assertThat(cluster.getServerEventCount("move_cancel_reports")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finishesADrainIntoATargetWithASlowDisk(boolean areAllDisksSlow) {
    SimulatedNode target = addNode();
    setNodeState(followers.getFirst(), NodeState.DRAINING);
    scheduler.disableLatencyOutliers();
    for (SimulatedNode node : areAllDisksSlow ? cluster.getNodes() : List.of(target)) {
      node.getMachine().setDiskLatencyNanos(Duration.ofMillis(700).toNanos());
    }

    scheduler.advanceTime(Duration.ofMinutes(2));

    assertThat(followers.getFirst().getReplicas()).isEmpty();
  }

  @Test
  void movesNoReplicaFromTheLogToATargetWithoutSpace() {
    SimulatedNode target = addNode();
    Consumer<Long> freeSpaceSetter =
        freeBytes ->
            target
                .getDisk()
                .engines()
                .forEach(engine -> engine.setDiskSpace(new DiskSpace(freeBytes, 1200L << 20)));
    freeSpaceSetter.accept(180L << 20);
    scheduler.advanceTime(Duration.ofSeconds(2));
    setNodeState(leader, NodeState.DRAINING);

    scheduler.advanceTime(Duration.ofSeconds(30));
    assertThat(leader.getReplicas()).hasSize(2);
    assertThat(cluster.getServerEventCount("move_cancel_reports")).isPositive();

    freeSpaceSetter.accept(1200L << 20);
    cluster.waitUntil("the end of the drain", () -> leader.getReplicas().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void movesNoReplicaOffARunningNodeBehindABrokenLink(int nodeIndex) {
    addNode();
    PlacementConvergence.waitForConvergence(cluster);
    long moveCount = cluster.getServerEventCount("move_learner_additions");
    List<SimulatedNode> hosts =
        cluster.getNodes().stream()
            .filter(node -> node.getReplicas().stream().anyMatch(replica -> replica.shardId() == 1))
            .toList();
    cluster
        .getNetwork()
        .addPartition(
            new Partition(
                List.of(hosts.get(nodeIndex).getMachine()),
                List.of(hosts.get((nodeIndex + 1) % 3).getMachine()),
                true,
                true));

    scheduler.advanceTime(REBUILD_DELAY.multipliedBy(6));

    assertThat(cluster.getServerEventCount("move_learner_additions")).isEqualTo(moveCount);
    verifyAndChangeValue();
  }

  /** Node 2 still opens its connections to node 3. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void rebuildsTheReplicasOfANodeWithOnlyOutboundConnections(int nodeId) {
    SimulatedNode unreachableNode = cluster.getNodes().get(nodeId - 1);
    cluster.getNetwork().blockInboundConnections(unreachableNode.getMachine());
    cluster.getNetwork().resetConnections(unreachableNode.getMachine());
    SimulatedNode target = addNode();

    scheduler.advanceTime(REBUILD_DELAY.multipliedBy(6));

    assertThat(getMap().getNode(nodeId).isDown()).isTrue();
    assertThat(getMap().listHostedShards(nodeId)).isEmpty();
    assertThat(target.getReplicas()).hasSize(2);
    verifyAndChangeValue();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void rebuildsTheReplicasOfANodeThatNoOtherReplicaReaches(int nodeId) {
    SimulatedNode unreachableNode = cluster.getNodes().get(nodeId - 1);
    SimulatedNode target = addNode();
    cluster.getNetwork().blockInboundConnections(unreachableNode.getMachine(), target.getMachine());
    cluster.getNetwork().resetConnections(unreachableNode.getMachine());

    scheduler.advanceTime(REBUILD_DELAY.multipliedBy(6));

    assertThat(getMap().listHostedShards(nodeId)).isEmpty();
    assertThat(getMap().getNode(nodeId).isDown()).isTrue();

    cluster
        .getNetwork()
        .blockInboundConnections(
            unreachableNode.getMachine(), cluster.listMachines().toArray(Machine[]::new));
    scheduler.advanceTime(Duration.ofSeconds(11));
    assertThat(getMap().getNode(nodeId).isDown()).isFalse();
  }

  /** The source and the second target reach the first target, but will share no shard with it. */
  @Test
  void selectsAnotherTargetIfNoRemainingReplicaReachesTheFirst() {
    SimulatedNode firstTarget = addNode();
    SimulatedNode secondTarget = addNode();
    SimulatedNode source = followers.getFirst();
    cluster
        .getNetwork()
        .blockInboundConnections(
            firstTarget.getMachine(), source.getMachine(), secondTarget.getMachine());
    ClusterMap repliedMap = setNodeState(source, NodeState.DRAINING);
    assertThat(repliedMap.listHostedShards(findNodeId(firstTarget))).isNotEmpty();

    scheduler.advanceTime(REBUILD_DELAY.multipliedBy(6));

    assertThat(source.getReplicas()).isEmpty();
    assertThat(secondTarget.getReplicas()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void finishesADrainWhoseTargetTheLeaderCannotReach(int followerIndex) {
    verifyDrainBesideBrokenLink(followers.get(followerIndex));
  }

  @Test
  void finishesADrainWhoseTargetOnlyNodesThatShouldNotLeadReach() {
    SimulatedNode avoidingNode = cluster.addNode("zone4", 1);
    avoidingNode.kill();
    cluster.setAvoidsLeadership(avoidingNode);
    avoidingNode.start();
    cluster.waitUntil("the join", avoidingNode::isRecovered);
    setNodeState(followers.getLast(), NodeState.REMOVING);
    PlacementConvergence.waitForConvergence(cluster);

    verifyDrainBesideBrokenLink(followers.getFirst());
    assertThat(cluster.findLeader(1).orElseThrow()).isNotEqualTo(avoidingNode);
  }

  private void verifyDrainBesideBrokenLink(SimulatedNode source) {
    SimulatedNode target = addNode();
    cluster
        .getNetwork()
        .addPartition(
            new Partition(List.of(leader.getMachine()), List.of(target.getMachine()), true, true));
    setNodeState(source, NodeState.DRAINING);

    scheduler.advanceTime(REBUILD_DELAY.multipliedBy(6));

    assertThat(source.getReplicas()).isEmpty();
    verifyAndChangeValue();
  }

  @Test
  void replacesAllFoundersWhoseOldDisksThenServeNothing() {
    List<SimulatedNode> founders = List.copyOf(cluster.getNodes());
    verifyAndChangeValue();
    List<SimulatedDisk> backups =
        founders.stream().map(node -> node.getDisk().copyBlocks()).toList();
    founders.forEach(_ -> addNode());
    founders.forEach(node -> setNodeState(node, NodeState.REMOVING));
    assertThat(PlacementConvergence.waitForConvergence(cluster).getNodes())
        .extracting(NodeInfo::nodeId)
        .containsExactly(4, 5, 6);
    verifyAndChangeValue();

    // A single old disk is a minority of the old group, and none of the nodes that it knows runs.
    founders.getFirst().replaceDisk(backups.getFirst());
    founders.getFirst().start();
    founders.subList(1, 3).forEach(SimulatedNode::start);
    scheduler.advanceTime(Duration.ofSeconds(10));

    assertThat(founders.getFirst().getReplicas())
        .allMatch(replica -> replica.role() == ReplicaStatus.Role.RECOVERING);
    assertThat(founders.subList(1, 3)).allMatch(SimulatedNode::isRemoved);
    verifyAndChangeValue();
  }

  @Test
  void stopsRemovedNodeWhoseMapListsNoRemainingNode() {
    List<SimulatedNode> founders = List.copyOf(cluster.getNodes());
    SimulatedDisk backup = leader.getDisk().copyBlocks();
    founders.forEach(_ -> addNode());
    founders.forEach(node -> setNodeState(node, NodeState.REMOVING));
    PlacementConvergence.waitForConvergence(cluster);

    cluster.setClusterSource(leader, new ClusterSource.Join(cluster.listAddresses()));
    leader.replaceDisk(backup);
    leader.start();
    cluster.waitUntil("the removed node to stop", leader::isRemoved);

    verifyAndChangeValue();
  }

  @Test
  void findsEmptyInitialNodeAfterOtherInitialNodesWereRemoved() {
    int nodeId = findNodeId(leader);
    followers.forEach(_ -> addNode());
    followers.forEach(node -> setNodeState(node, NodeState.REMOVING));
    PlacementConvergence.waitForConvergence(cluster);

    leader.wipeDisk();
    cluster.setClusterId(leader, cluster.findClusterId());
    leader.start();
    cluster.waitUntil("the empty node to recover", leader::isRecovered);

    assertThat(findNodeId(leader)).isEqualTo(nodeId);
    verifyAndChangeValue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardsOldIdThatEmptyMachineTookWhileMetadataShardWasUnreachable(boolean isAddedAgain) {
    SimulatedNode staleContact = addNode();
    SimulatedNode machine = addNode();
    int removedId = removeNodeWithStaleContact(machine, staleContact);
    if (isAddedAgain) {
      machine.wipeDisk();
      machine.start();
      waitForLaterId(machine, removedId);
    }
    FrameRule otherNodes =
        holdFramesTo(List.of(machine), frame -> !frame.source().equals(staleContact.getMachine()));

    machine.wipeDisk();
    machine.start();
    cluster.waitUntil("the outdated map", () -> !machine.listMaps().isEmpty());
    assertThat(machine.listMaps().getFirst().hasNode(removedId)).isTrue();
    machine.cutPower();
    machine.start();
    otherNodes.remove();

    waitForLaterId(machine, removedId);
    assertThat(findNodeId(machine)).isEqualTo(removedId + 1);
  }

  /** Returns the id of {@code machine}, which the map of {@code staleContact} keeps listing. */
  private int removeNodeWithStaleContact(SimulatedNode machine, SimulatedNode staleContact) {
    int removedId = findNodeId(machine);
    cluster.waitUntil("the map", () -> staleContact.listMaps().getFirst().hasNode(removedId));
    holdMapsTo(List.of(staleContact));
    setNodeState(machine, NodeState.REMOVING);
    cluster.waitUntil("the removed node to stop", machine::isRemoved);
    return removedId;
  }

  private void waitForLaterId(SimulatedNode machine, int removedId) {
    cluster.waitUntil(
        "the machine to run with a later id",
        () -> machine.isRecovered() && !machine.listMaps().getFirst().hasNode(removedId));
  }

  @Test
  void stopsReplacedNodeThatIsRemovedLater() {
    SimulatedNode machine = addNode();
    machine.wipeDisk();
    machine.start();
    PlacementConvergence.waitForConvergence(cluster);

    setNodeState(machine, NodeState.REMOVING);
    cluster.waitUntil("the removed node to stop", machine::isRemoved);

    assertThat(machine.findMember(getMap())).isEmpty();
  }

  @Test
  void givesNewIdToEmptyMachineWhoseContactsStillListRemovedNode() {
    SimulatedNode staleContact = addNode();
    SimulatedNode machine = addNode();
    int removedId = removeNodeWithStaleContact(machine, staleContact);
    holdFramesTo(
        List.of(machine),
        frame ->
            frame.purpose() == Handshake.Purpose.BOOTSTRAP
                && !frame.source().equals(staleContact.getMachine()));

    machine.wipeDisk();
    machine.start();
    scheduler.advanceTime(Duration.ofSeconds(2));

    assertThat(machine.isRecovered()).isTrue();
    assertThat(findNodeId(machine)).isGreaterThan(removedId);
  }

  /** The old members are a majority of the group that the restored disk remembers. */
  @Test
  void electsNoLeaderWithDiskFromBeforeMove() {
    SimulatedNode source = followers.getFirst();
    SimulatedNode lagging = followers.getLast();
    SimulatedNode target = addNode();
    SimulatedDisk backup = leader.getDisk().copyBlocks();
    source.cutPower();
    setNodeState(source, NodeState.DRAINING);
    cluster.waitUntil("the move", () -> getMap().listHostedShards(findNodeId(source)).isEmpty());
    lagging.cutPower();
    verifyAndChangeValue();
    target.cutPower();
    leader.replaceDisk(backup);
    FrameRule maps = holdMapsTo(cluster.getNodes());

    List.of(leader, source, lagging).forEach(SimulatedNode::start);
    verifyShardHasNoLeader();
    maps.remove();
    target.start();
    verifyAndChangeValue();
  }

  /**
   * The former source has an empty disk and a new replica, so no reported log or position reveals
   * the move. Only its generation does.
   */
  @Test
  void ignoresRestartReportFromLaterGeneration() {
    SimulatedNode source = followers.getFirst();
    SimulatedNode lagging = followers.getLast();
    SimulatedNode target = addNode();
    lagging.cutPower();
    SimulatedDisk backup = leader.getDisk().copyBlocks();
    setNodeState(source, NodeState.DRAINING);
    cluster.waitUntil("the move", () -> getMap().listHostedShards(findNodeId(source)).isEmpty());
    verifyAndChangeValue();

    FrameRule sourceFrames = holdPeerFramesTo(List.of(source));
    source.wipeDisk();
    source.start();
    setNodeState(source, NodeState.ACTIVE);
    setNodeState(target, NodeState.DRAINING);
    cluster.waitUntil("the new replicas", () -> source.getReplicas().size() == 2);
    target.cutPower();
    leader.replaceDisk(backup);
    sourceFrames.remove();
    FrameRule maps = holdMapsTo(List.of(leader, lagging));

    List.of(leader, lagging).forEach(SimulatedNode::start);
    verifyShardHasNoLeader();
    maps.remove();
    target.start();
    verifyAndChangeValue();
  }

  /**
   * The old members have the move in their logs, but not in their maps. The leader's disk is slow
   * during the move, so that they witness no position beyond the backup.
   */
  @Test
  void waitsForMemberThatOnlyReportedLogLists() {
    // A former member is the target, since the first contact with a peer needs a log write.
    SimulatedNode target = followers.getFirst();
    List<SimulatedNode> reporters = List.of(followers.getLast(), addNode());
    setNodeState(target, NodeState.DRAINING);
    PlacementConvergence.waitForConvergence(cluster);
    setNodeState(target, NodeState.ACTIVE);
    PlacementConvergence.waitForConvergence(cluster);
    assertThat(cluster.findLeader(ClusterMap.METADATA_SHARD_ID)).contains(leader);
    InMemoryDirectory oldRecord = leader.getDisk().nodeDirectory().copyBlocks();
    FrameRule maps = holdMapsTo(reporters);
    LongSupplier commitIndex =
        () ->
            leader.getReplicas().stream()
                .filter(replica -> replica.shardId() == ClusterMap.METADATA_SHARD_ID)
                .findFirst()
                .orElseThrow()
                .commitIndex();
    // After a lease of the cluster time, the next entry is the map.
    long oldCommitIndex = commitIndex.getAsLong() + 1;
    cluster.waitUntil("the next lease", () -> commitIndex.getAsLong() == oldCommitIndex);
    // The reporters store the next map in their logs, but never apply it.
    FrameRule metadataCommits =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.message() instanceof PeerFrame.RaftFrame raftFrame
                        && raftFrame.shardId() == ClusterMap.METADATA_SHARD_ID
                        && switch (raftFrame.message()) {
                          case RaftMessage.AppendRequest append ->
                              append.commitIndex() > oldCommitIndex;
                          case RaftMessage.Heartbeat heartbeat ->
                              heartbeat.commitIndex() > oldCommitIndex;
                          case RaftMessage.VoteRequest _ -> true;
                          default -> false;
                        });
    setNodeState(reporters.getFirst(), NodeState.DRAINING);
    cluster.waitUntil("the map", () -> leader.listMaps().getFirst().getShard(1).move() != null);
    FrameRule transfers =
        holdFramesTo(
            cluster.getNodes(),
            frame ->
                frame.message() instanceof PeerFrame.RaftFrame raftFrame
                    && raftFrame.message() instanceof RaftMessage.TimeoutNow);
    leader.getMachine().setDiskLatencyNanos(Duration.ofSeconds(10).toNanos());
    // A write that has started ends at the normal latency.
    scheduler.advanceTime(Duration.ofMillis(20));
    SimulatedDisk backup = leader.getDisk().copyBlocks();
    cluster.waitUntil("the move", () -> cluster.getServerEventCount("move_joint_exits") == 3);
    scheduler.advanceTime(Duration.ofMillis(10));
    FrameRule reporterFrames = holdPeerFramesTo(reporters);
    leader.getMachine().setDiskLatencyNanos(CONFIGURATION.diskLatency().toNanos());
    scheduler.advanceTime(Duration.ofSeconds(25));
    verifyAndChangeValue();
    target.cutPower();
    leader.replaceDisk(new SimulatedDisk(oldRecord, backup.logDirectories(), backup.engines()));
    reporterFrames.remove();
    transfers.remove();
    FrameRule leaderMaps = holdMapsTo(List.of(leader));
    leader.start();
    verifyShardHasNoLeader();
    assertThat(cluster.getServerEventCount("old_disk_reports")).isZero();
    Stream.of(maps, leaderMaps, metadataCommits).forEach(FrameRule::remove);
    target.start();
    verifyAndChangeValue();
  }

  /** A vote floor at the end of the learner's log would be out of every voter's reach. */
  @Test
  void electsLeaderWhileLearnerHasLongestLog() {
    SimulatedNode target = addNode();
    cluster
        .getNetwork()
        .holdFrames(
            frame ->
                frame.message() instanceof PeerFrame.RaftFrame raftFrame
                    && raftFrame.shardId() == 1
                    && raftFrame.message() instanceof RaftMessage.AppendRequest
                    && frame.source().equals(leader.getMachine())
                    && !frame.target().equals(target.getMachine())
                    && target.getReplicas().stream()
                        .anyMatch(
                            replica ->
                                replica.shardId() == 1
                                    && replica.role() != ReplicaStatus.Role.RECOVERING));
    setNodeState(followers.getFirst(), NodeState.DRAINING);
    cluster.waitUntil(
        "the learner to catch up", () -> target.getReplicas().size() == 2 && target.isRecovered());
    scheduler.advanceTime(Duration.ofMillis(50));
    leader.wipeDisk();
    followers.forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);

    verifyAndChangeValue();
  }

  @Test
  void spreadsMapAndCommitsWhileMetadataShardIsDown() {
    SimulatedNode stale = addNode();
    stale.cutPower();
    addNode();
    cluster
        .getNetwork()
        .holdFrames(
            frame ->
                frame.message() instanceof PeerFrame.ShardFrame shardFrame
                    && shardFrame.shardId() == ClusterMap.METADATA_SHARD_ID);
    leader.cutPower();
    stale.start();

    verifyAndChangeValue();

    assertThat(cluster.findLeader(ClusterMap.METADATA_SHARD_ID)).isEmpty();
    assertThat(stale.listMaps()).singleElement().matches(map -> map.hasNode(5));
  }

  private static List<Integer> listVotingShardIds(SimulatedNode node) {
    return node.getReplicas().stream()
        .filter(replica -> replica.role() != ReplicaStatus.Role.RECOVERING)
        .map(ReplicaStatus::shardId)
        .toList();
  }

  private FrameRule holdMapsTo(List<SimulatedNode> receivers) {
    return holdFramesTo(
        receivers,
        frame ->
            frame.purpose() == Handshake.Purpose.GOSSIP || frame.reply() instanceof Reply.MapReply);
  }

  private FrameRule holdPeerFramesTo(List<SimulatedNode> receivers) {
    return holdFramesTo(receivers, frame -> frame.message() instanceof PeerFrame);
  }

  private FrameRule holdFramesTo(List<SimulatedNode> receivers, Predicate<Frame> selector) {
    return cluster
        .getNetwork()
        .holdFrames(
            frame ->
                selector.test(frame)
                    && receivers.stream()
                        .anyMatch(node -> node.getMachine().equals(frame.target())));
  }

  /** For 5 s. The callers have stopped the only holder of the last commit. */
  private void verifyShardHasNoLeader() {
    for (int step = 0; step < 50; step++) {
      scheduler.advanceTime(Duration.ofMillis(100));
      assertThat(cluster.findLeader(1)).isEmpty();
    }
  }

  /** One data shard needs no balancing, so the new node stays empty. */
  private SimulatedNode addNode() {
    verifyAndChangeValue();
    SimulatedNode node = cluster.addNode("zone" + (cluster.getNodes().size() + 1), 1);
    cluster.waitUntil("the join", node::isRecovered);
    return node;
  }

  private ClusterMap getMap() {
    return cluster.findLatestMap().orElseThrow();
  }

  private int findNodeId(SimulatedNode node) {
    return node.findMember(getMap()).orElseThrow().nodeId();
  }

  /** Returns the map of the reply, which may arrive before any node has stored that map. */
  private ClusterMap setNodeState(SimulatedNode node, NodeState state) {
    Request.SetNodeState request = new Request.SetNodeState(findNodeId(node), state);
    Optional<Reply> reply =
        cluster.waitForResult(
            client.sendMembershipRequest(getMap(), request, Duration.ofSeconds(5)));
    assertThat(reply).containsInstanceOf(Reply.MapReply.class);
    return ((Reply.MapReply) reply.orElseThrow()).map();
  }

  private void waitForEvent(String counterName) {
    cluster.waitUntil(counterName, () -> cluster.getServerEventCount(counterName) > 0);
  }

  private void verifyAndChangeValue() {
    trackedValue.verifyAndChangeValue(cluster, database);
  }
}
