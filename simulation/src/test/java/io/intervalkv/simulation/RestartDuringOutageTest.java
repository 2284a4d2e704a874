package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.metadata.MembershipSettings;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedDisk;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.network.Partition;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One of three zones is unreachable, and a node of another one restarts. The fields name the
 * members of shard 1, and the other node in the zone of {@code promiser}.
 */
class RestartDuringOutageTest {
  private static final Duration PROMISE_PERIOD = Duration.ofSeconds(3);
  private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(10);
  private static final Duration LONG_PAUSE = Duration.ofSeconds(6);

  enum Fault {
    SIGTERM,
    SIGKILL,
    POWER_LOSS,
    LONG_PAUSE
  }

  private final TrackedValue trackedValue = new TrackedValue();
  private MembershipSettings membershipSettings =
      ClusterConfiguration.DEFAULT.tuning().membership();
  private SimulatedCluster cluster;
  private SimulatedNode absent;
  private SimulatedNode promiser;
  private SimulatedNode witness;
  private SimulatedNode arbiter;

  @ParameterizedTest
  @CsvSource({
    "3,3,SIGTERM",
    "6,3,SIGTERM",
    "6,3,SIGKILL",
    "6,3,POWER_LOSS",
    "6,3,LONG_PAUSE",
    "6,5,SIGTERM",
    "9,5,POWER_LOSS"
  })
  void servesAfterARestartOfEachSurvivor(int nodeCount, int replicaCount, Fault fault) {
    startCluster(nodeCount, 4, replicaCount);
    restartEachSurvivor(listZone(absent), fault);
  }

  private void restartEachSurvivor(List<SimulatedNode> lostNodes, Fault fault) {
    lostNodes.forEach(SimulatedNode::cutPower);
    for (SimulatedNode node : cluster.getNodes()) {
      if (!lostNodes.contains(node)) {
        advanceTime(PROMISE_PERIOD);
        verifyAndChangeValue();
        restartNode(node, fault);
        long startNanos = cluster.getScheduler().getNowNanos();
        cluster.waitUntil("the admission", node::isRecovered);
        verifyAndChangeValue();
        assertThat(Duration.ofNanos(cluster.getScheduler().getNowNanos() - startNanos))
            .isLessThan(RECOVERY_LIMIT);
      }
    }
    lostNodes.forEach(SimulatedNode::start);
    cluster.waitUntilHealthy();
    verifyAndChangeValue();
  }

  @Test
  void servesAfterACleanRestartOfAWholeZone() {
    startOutage(6);
    List<SimulatedNode> zone = listZone(promiser);
    zone.stream().map(SimulatedNode::drainLeaderships).toList().forEach(cluster::waitForResult);
    zone.forEach(SimulatedNode::kill);
    zone.forEach(SimulatedNode::start);
    verifyAndChangeValue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void servesAfterACleanRestartOfEachZoneWithFiveReplicas(int lostZoneIndex) {
    startCluster(6, 6, 5);
    listZone(cluster.getNodes().get(lostZoneIndex)).forEach(SimulatedNode::cutPower);
    for (int offset = 1; offset <= 2; offset++) {
      advanceTime(PROMISE_PERIOD);
      List<SimulatedNode> zone = listZone(cluster.getNodes().get((lostZoneIndex + offset) % 3));
      zone.stream().map(SimulatedNode::drainLeaderships).toList().forEach(cluster::waitForResult);
      zone.forEach(SimulatedNode::kill);
      zone.forEach(SimulatedNode::start);
      cluster.waitUntil("the admissions", () -> zone.stream().allMatch(SimulatedNode::isRecovered));
      verifyAndChangeValue();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 10_000})
  void servesAfterTheNodesOfAZoneWithFiveReplicasStopInTurn(int gapMillis) {
    startCluster(6, 6, 5);
    listZone(cluster.getNodes().get(0)).forEach(SimulatedNode::cutPower);
    advanceTime(PROMISE_PERIOD);
    List<SimulatedNode> zone = listZone(cluster.getNodes().get(1));
    for (SimulatedNode node : zone) {
      cluster.waitForResult(node.drainLeaderships());
      node.kill();
      advanceTime(Duration.ofMillis(gapMillis));
    }
    zone.forEach(SimulatedNode::start);
    advanceTime(RECOVERY_LIMIT);
    assertThat(zone).allMatch(SimulatedNode::isRecovered);
  }

  /** The only node outside a shard shares its zone with one of the three remaining members. */
  @ParameterizedTest
  @CsvSource({"0,SIGKILL", "1,POWER_LOSS", "2,LONG_PAUSE"})
  void servesAfterACrashOfEachSurvivorWithFiveReplicasOnSixNodes(int lostZoneIndex, Fault fault) {
    startCluster(6, 6, 5);
    restartEachSurvivor(listZone(cluster.getNodes().get(lostZoneIndex)), fault);
  }

  @ParameterizedTest
  @CsvSource({"3,SIGTERM,100", "6,SIGTERM,100", "6,SIGKILL,100", "6,SIGKILL,500"})
  void servesAfterARestartDuringOrAfterAStallOfTheWitness(
      int nodeCount, Fault fault, int delayMillis) {
    startOutage(nodeCount);
    advanceTime(RECOVERY_LIMIT);
    // An idle loop would not notice the stall.
    verifyAndChangeValue();
    witness.pause(Duration.ofMillis(300));
    advanceTime(Duration.ofMillis(delayMillis));
    restartNode(promiser, fault);
    verifyAndChangeValue();
  }

  @ParameterizedTest
  @CsvSource({"3,SIGTERM", "6,SIGKILL"})
  void servesAfterARestartBesideAHungDisk(int nodeCount, Fault fault) {
    startDiskHang(nodeCount);
    restartNode(promiser, fault);
    verifyAndChangeValue();
  }

  /** One of the two is the follower of a leader that the hung member keeps in its term. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offersConfirmationAfterACrashBesideAHungDisk(boolean isOtherNodeKilled) {
    startDiskHang(3);
    SimulatedNode node = isOtherNodeKilled ? witness : promiser;
    node.kill();
    node.start();
    advanceTime(RECOVERY_LIMIT);
    node.confirmDisk();
    verifyAndChangeValue();
  }

  /** The delays cover the phases of the idle ticks. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300, 400})
  void servesAfterACrashOneSecondIntoAnOutageOfAnIdleCluster(int delayMillis) {
    startCluster(6, 1, 3);
    advanceTime(Duration.ofSeconds(25).plusMillis(delayMillis));
    listZone(absent).forEach(SimulatedNode::cutPower);
    advanceTime(Duration.ofSeconds(1));
    restartNode(promiser, Fault.SIGKILL);
    verifyAndChangeValue();
  }

  /** The move's target is the only other node of the zone, and stores no entry. */
  @Test
  void servesAfterACrashOfTheSourceOfAMove() {
    startCluster(3, 1, 3);
    cluster
        .getNetwork()
        .holdFrames(
            frame ->
                frame.source().toString().equals("node4")
                    && frame.message() instanceof PeerFrame.RaftFrame);
    SimulatedNode target = cluster.addNode(promiser.getConfig().zone(), 1);
    cluster.waitUntil("the join", () -> !target.listMaps().isEmpty());
    ClusterMap map = cluster.findLatestMap().orElseThrow();
    Request.SetNodeState drain =
        new Request.SetNodeState(
            promiser.findMember(map).orElseThrow().nodeId(), NodeState.DRAINING);
    cluster.waitForResult(cluster.startClient().sendMembershipRequest(map, drain, RECOVERY_LIMIT));
    cluster.waitUntil(
        "a move", () -> cluster.findLatestMap().orElseThrow().getShard(1).move() != null);
    absent.cutPower();
    advanceTime(PROMISE_PERIOD);

    restartNode(promiser, Fault.SIGKILL);
    verifyAndChangeValue();
  }

  /** The removal rebuilds the replica of the lost zone on the only spare node of another zone. */
  @Test
  void servesAfterACrashBesideTheTargetOfARebuild() {
    membershipSettings = membershipSettings.withRebuildDelay(PROMISE_PERIOD);
    startCluster(6, 1, 3);
    List<SimulatedNode> spareNodes = new ArrayList<>(cluster.getNodes());
    spareNodes.removeAll(List.of(absent, promiser, witness));
    cluster
        .getNetwork()
        .holdFrames(
            frame ->
                spareNodes.stream().anyMatch(node -> frame.source().equals(node.getMachine()))
                    && frame.message() instanceof PeerFrame.RaftFrame raftFrame
                    && raftFrame.shardId() == 1);
    ClusterMap map = cluster.findLatestMap().orElseThrow();
    listZone(absent).forEach(SimulatedNode::cutPower);
    cluster.waitUntil(
        "the down marks",
        () ->
            cluster.findLatestMap().orElseThrow().getNodes().stream()
                    .filter(NodeInfo::isDown)
                    .count()
                == 2);
    Request.SetNodeState removal =
        new Request.SetNodeState(absent.findMember(map).orElseThrow().nodeId(), NodeState.REMOVING);
    cluster.waitForResult(
        cluster.startClient().sendMembershipRequest(map, removal, RECOVERY_LIMIT));
    cluster.waitUntil("a move to another zone", () -> findVoterInTargetZone().isPresent());
    advanceTime(PROMISE_PERIOD);

    restartNode(findVoterInTargetZone().orElseThrow(), Fault.SIGKILL);
    verifyAndChangeValue();
  }

  @Test
  void sendsNoPromiseFrameWhileAllMembersRun() {
    startCluster(6, 1, 3);
    List<Frame> frames = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (frame.message() instanceof PeerFrame.PromiseFrame
                  || frame.isRequest(Request.UpdateTicket.class)) {
                frames.add(frame);
              }
            });
    Partition partition = isolateNodes(listZone(absent));
    advanceTime(PROMISE_PERIOD);
    cluster.getNetwork().removePartition(partition);
    advanceTime(RECOVERY_LIMIT);
    assertThat(frames).isNotEmpty();
    frames.clear();

    verifyAndChangeValue();
    advanceTime(RECOVERY_LIMIT);
    assertThat(frames).isEmpty();
  }

  @Test
  void replacesArbiterThatHasRestarted() {
    startOutage(6);
    restartNode(arbiter, Fault.POWER_LOSS);
    advanceTime(RECOVERY_LIMIT);
    restartNode(promiser, Fault.POWER_LOSS);
    verifyAndChangeValue();
  }

  /** The witness keeps the promise, and only the arbiter knows of its release. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsCommitsAfterAReleaseAndARollback(boolean isArbiterRestarted) {
    Partition partition = startOutage(6);
    SimulatedDisk backup = promiser.getDisk().copyBlocks();
    partition = replacePartition(partition, witness);
    verifyAndChangeValue();

    promiser.replaceDisk(backup);
    if (isArbiterRestarted) {
      restartNode(arbiter, Fault.SIGKILL);
    }
    partition = replacePartition(partition, absent);
    promiser.start();
    verifyNoLeader();
    cluster.getNetwork().removePartition(partition);
    verifyAndChangeValue();
  }

  /** The first process could otherwise form a second majority, with the absent member. */
  @Test
  void commitsNothingWithTheOriginalOfAnAdmittedClone() {
    Partition partition = startOutage(6);
    FrameRule releases = holdTicketRequests(promiser);
    separateNodes(List.of(promiser), List.of(witness));
    SimulatedNode clone = cluster.startDuplicate(promiser, promiser.getDisk().copyBlocks());
    separateNodes(List.of(clone), List.of(absent));
    cluster.waitUntil("the admission", clone::isRecovered);
    verifyAndChangeValue();

    clone.cutPower();
    witness.cutPower();
    releases.releaseFrames();
    cluster.getNetwork().removePartition(partition);
    verifyNoLeader();
  }

  @Test
  void servesWithTheOriginalOfACloneThatWasNotAdmitted() {
    startOutage(6);
    FrameRule releases = holdTicketRequests(promiser);
    Partition partition = separateNodes(List.of(promiser), List.of(witness));
    SimulatedNode clone = cluster.startDuplicate(promiser, promiser.getDisk().copyBlocks());
    cluster
        .getNetwork()
        .holdFrames(
            frame ->
                frame.source().equals(clone.getMachine())
                    && frame.message() instanceof PeerFrame.RaftFrame);
    cluster.waitUntil("a fence", () -> cluster.getServerEventCount("promises_fenced") > 0);
    clone.cutPower();
    releases.releaseFrames();
    cluster.getNetwork().removePartition(partition);

    cluster.waitUntil(
        "a new admission", () -> cluster.getServerEventCount("admissions_renounced") > 0);
    verifyAndChangeValue();
  }

  /** The disk is a copy from the clean stop, whose promise the first restart has used. */
  @Test
  void keepsCommitsAfterARollbackToACleanStop() {
    Partition partition = startOutage(3);
    cluster.waitForResult(promiser.drainLeaderships());
    promiser.kill();
    SimulatedDisk backup = promiser.getDisk().copyBlocks();
    promiser.start();
    cluster.waitUntil("the admission", promiser::isRecovered);
    // The witness gets no evidence against the backup.
    partition = replacePartition(partition, witness);
    verifyAndChangeValue();

    promiser.replaceDisk(backup);
    partition = replacePartition(partition, absent);
    promiser.start();
    verifyNoLeader();
    cluster.getNetwork().removePartition(partition);
    verifyAndChangeValue();
  }

  /** The disk is intact, so the operator must only make sure that the witness has stopped. */
  @Test
  void namesThePromiseThatAPlainConfirmationEnds() {
    Partition partition = startOutage(3);
    cluster.waitForResult(promiser.drainLeaderships());
    promiser.kill();
    replacePartition(partition, witness);
    promiser.start();
    cluster.waitUntil("a promised replica", promiser::hasPromisedReplica);
    verifyNoLeader();
    assertThat(promiser.hasSuspectReplica()).isFalse();

    promiser.confirmDisk();
    verifyAndChangeValue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversFromTheLossOfWitnessAndArbiter(boolean isWitnessRestarted) {
    Partition partition = startOutage(6);
    witness.cutPower();
    arbiter.cutPower();
    cluster.getNetwork().removePartition(partition);
    verifyNoLeader();
    assertThat(promiser.hasPromisedReplica()).isTrue();

    if (isWitnessRestarted) {
      restartNode(absent, Fault.SIGKILL);
      witness.start();
    } else {
      promiser.confirmDisk();
    }
    verifyAndChangeValue();
  }

  /** The promiser's log still lists its witness, which has deleted its replica and cannot reply. */
  @Test
  void servesAfterRestartsBesideALaggingMemberWhoseWitnessHasMoved() {
    Partition partition = startOutage(6);
    drainAndRestartBesideLaggingPromiser(partition, witness);
  }

  /** The promiser's log still lists the drained voter, to which its node no longer connects. */
  @Test
  void servesAfterRestartsBesideALaggingMemberThatMissedTheMoveOfTheThirdVoter() {
    Partition partition = startOutage(6);
    drainAndRestartBesideLaggingPromiser(partition, absent);
  }

  private void drainAndRestartBesideLaggingPromiser(Partition partition, SimulatedNode drained) {
    FrameRule releases = holdTicketRequests(promiser);
    Partition isolation = isolateNodes(List.of(promiser));
    cluster.getNetwork().removePartition(partition);
    verifyAndChangeValue();
    ClusterMap map = cluster.findLatestMap().orElseThrow();
    Request.SetNodeState drain =
        new Request.SetNodeState(
            drained.findMember(map).orElseThrow().nodeId(), NodeState.DRAINING);
    cluster.waitForResult(cluster.startClient().sendMembershipRequest(map, drain, RECOVERY_LIMIT));
    cluster.waitUntil("the drain", () -> drained.getReplicas().isEmpty());

    List<SimulatedNode> otherNodes =
        cluster.getNodes().stream().filter(node -> !node.equals(promiser)).toList();
    otherNodes.forEach(SimulatedNode::kill);
    releases.remove();
    cluster.getNetwork().removePartition(isolation);
    otherNodes.forEach(SimulatedNode::start);

    cluster.waitUntilHealthy();
    verifyAndChangeValue();
  }

  /** The survivors have equal logs, so one of them keeps yielding to the other's pre-vote. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void offersConfirmationToEachOfFiveReplicasThatWaitsForItsWitness(int firstAbsentIndex) {
    startCluster(6, 1, 5);
    List<SimulatedNode> outsiders = new ArrayList<>();
    List<SimulatedNode> followers = new ArrayList<>();
    for (SimulatedNode node : cluster.getNodes()) {
      boolean isMember = node.getReplicas().stream().anyMatch(replica -> replica.shardId() == 1);
      (isMember ? followers : outsiders).add(node);
    }
    followers.remove(cluster.findLeader(1).orElseThrow());
    followers.get(firstAbsentIndex).cutPower();
    Partition partition = isolateNodes(List.of(followers.get(firstAbsentIndex + 1)));
    advanceTime(PROMISE_PERIOD);
    cluster.findLeader(1).orElseThrow().cutPower();
    outsiders.forEach(SimulatedNode::cutPower);
    cluster.getNetwork().removePartition(partition);

    advanceTime(RECOVERY_LIMIT);
    followers.stream()
        .filter(SimulatedNode::hasPromisedReplica)
        .forEach(SimulatedNode::confirmDisk);
    cluster.waitUntil("a leader", () -> cluster.findLeader(1).isPresent());
  }

  private void startCluster(int nodeCount, int shardCount, int replicaCount) {
    ClusterConfiguration sized =
        ClusterConfiguration.DEFAULT
            .withSize(nodeCount, shardCount)
            .withMembership(membershipSettings);
    cluster =
        new SimulatedCluster(
            new Scheduler(1 + Long.getLong("simulation.seedOffset", 0), new Trace(null)),
            new ClusterConfiguration(
                sized.loopCounts(),
                shardCount,
                replicaCount,
                sized.networkLatency(),
                sized.diskLatency(),
                sized.rowCacheBytes(),
                sized.tuning()));
    for (int index = 0; index < nodeCount; index++) {
      cluster.setZone(cluster.getNodes().get(index), "zone" + index % 3);
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    CompletableFuture<Long> _ = cluster.initializeCluster();
    cluster.waitUntilHealthy();
    ClusterMap map = cluster.findLatestMap().orElseThrow();
    List<SimulatedNode> members =
        map.getShard(1).replicas().stream()
            .map(endpoint -> cluster.getNodes().get(map.getHost(endpoint).nodeId() - 1))
            .toList();
    absent = members.get(0);
    promiser = members.get(1);
    witness = members.get(2);
    arbiter =
        listZone(promiser).stream().filter(node -> !node.equals(promiser)).findFirst().orElse(null);
  }

  /** Returns the promiser or the witness, if the target of a move is in its zone. */
  private Optional<SimulatedNode> findVoterInTargetZone() {
    ClusterMap map = cluster.findLatestMap().orElseThrow();
    ReplicaMove move = map.getShard(1).move();
    return Stream.of(promiser, witness)
        .filter(
            node ->
                move != null && map.getHost(move.target()).zone().equals(node.getConfig().zone()))
        .findFirst();
  }

  private Partition startOutage(int nodeCount) {
    startCluster(nodeCount, 1, 3);
    Partition partition = isolateNodes(listZone(absent));
    verifyAndChangeValue();
    advanceTime(PROMISE_PERIOD);
    return partition;
  }

  private void startDiskHang(int nodeCount) {
    startCluster(nodeCount, 1, 3);
    absent.getMachine().setDiskLatencyNanos(Duration.ofHours(1).toNanos());
    verifyAndChangeValue();
    advanceTime(RECOVERY_LIMIT);
  }

  private void restartNode(SimulatedNode node, Fault fault) {
    switch (fault) {
      case SIGTERM -> {
        cluster.waitForResult(node.drainLeaderships());
        node.kill();
      }
      case SIGKILL -> node.kill();
      case POWER_LOSS -> node.cutPower();
      case LONG_PAUSE -> node.pause(LONG_PAUSE);
    }
    advanceTime(LONG_PAUSE.plusMillis(100));
    node.start();
  }

  private List<SimulatedNode> listZone(SimulatedNode member) {
    return cluster.getNodes().stream()
        .filter(node -> node.getConfig().zone().equals(member.getConfig().zone()))
        .toList();
  }

  private FrameRule holdTicketRequests(SimulatedNode node) {
    return cluster
        .getNetwork()
        .holdFrames(
            frame ->
                frame.source().equals(node.getMachine())
                    && frame.isRequest(Request.UpdateTicket.class));
  }

  /** Isolates the zone of {@code node} in place of the one that {@code partition} isolates. */
  private Partition replacePartition(Partition partition, SimulatedNode node) {
    cluster.getNetwork().removePartition(partition);
    return isolateNodes(listZone(node));
  }

  private Partition isolateNodes(List<SimulatedNode> nodes) {
    return separateNodes(
        nodes, cluster.getNodes().stream().filter(node -> !nodes.contains(node)).toList());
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

  /** Requires that shard 1 stays without a leader, once a deposed one has stepped down. */
  private void verifyNoLeader() {
    advanceTime(PROMISE_PERIOD);
    for (int index = 0; index < 100; index++) {
      advanceTime(RECOVERY_LIMIT.dividedBy(100));
      assertThat(cluster.findLeader(1)).isEmpty();
    }
  }

  /** Uses a new session, which has no token that would hide a lost commit behind a timeout. */
  private void verifyAndChangeValue() {
    trackedValue.verifyAndChangeValue(
        cluster, cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT)));
  }

  private void advanceTime(Duration duration) {
    cluster.getScheduler().advanceTime(duration);
  }
}
