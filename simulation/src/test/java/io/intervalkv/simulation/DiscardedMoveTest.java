package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.raft.HistoryNumbers;
import io.intervalkv.raft.RaftMessage;
import io.intervalkv.server.metadata.MembershipSettings;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.simulation.check.PlacementConvergence;
import io.intervalkv.simulation.check.ReplicaComparator;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedDisk;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.network.Partition;
import io.intervalkv.simulation.runtime.Draws;
import io.intervalkv.simulation.runtime.Machine;
import io.intervalkv.simulation.runtime.Releases;
import io.intervalkv.simulation.runtime.SimulationFailure;
import io.intervalkv.transport.Handshake;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A false confirmation discards moves: from the logs of their shards, or from the map. */
class DiscardedMoveTest {
  private static final String OLD_FORMAT_TAG = "old-format";

  private SimulatedCluster cluster;
  private ClusterMap firstMap;
  private List<SimulatedNode> metadataHosts;

  /** It shares no node with the metadata shard. */
  private ShardInfo otherShard;

  @BeforeEach
  void startCluster(TestInfo test) {
    cluster =
        SimulatedCluster.startCluster(
            1,
            ClusterConfiguration.DEFAULT
                .withSize(7, 4)
                .withMembership(
                    MembershipSettings.DEFAULT.withRebuildDelay(Duration.ofSeconds(20))),
            test.getTags().contains(OLD_FORMAT_TAG) ? Releases.OLD : Releases.DEFAULT);
    firstMap = cluster.findLatestMap().orElseThrow();
    metadataHosts = listHosts(firstMap.getMetadataShard());
    otherShard =
        firstMap.getDataShards().stream()
            .filter(shard -> listHosts(shard).stream().noneMatch(metadataHosts::contains))
            .findFirst()
            .orElseThrow();
  }

  @Test
  @Tag(OLD_FORMAT_TAG)
  @ExpectedToFail(
      value = "in format 6, the map deletes the confirmed replicas",
      withExceptions = AssertionError.class)
  void keepsALaterCommitBeforeTheFinalization() {
    keepsConfirmedReplicasThatTheMapHasMovedAcrossARestart(/* areNodesRemoved= */ false);
  }

  @Test
  @Tag(OLD_FORMAT_TAG)
  @ExpectedToFail(
      value = "in format 6, no leader corrects the map",
      withExceptions = {CompletionException.class, SimulationFailure.class})
  void servesAMovedShardBeforeTheFinalization() {
    servesAShardWhoseMovesWereDiscardedInAPartition(
        /* drainedCount= */ 3, /* areNodesAdded= */ false, /* areSourcesLost= */ false);
  }

  @Test
  void recoversFromADiscardedMoveOfAConfirmedShard() {
    discardDrains(List.of(metadataHosts.getLast()));

    assertThat(cluster.getNodes()).allMatch(SimulatedNode::isRecovered);
  }

  @Test
  void keepsTheDataOfAShardWhoseReplicasHaveAllMoved() {
    ClusterMap discardedMap = discardDrains(listHosts(otherShard));

    assertThat(listHosts(discardedMap.getShard(otherShard.shardId())))
        .filteredOn(
            node ->
                node.getReplicas().stream()
                    .anyMatch(replica -> replica.shardId() == otherShard.shardId()))
        .isNotEmpty();
  }

  @Test
  void recoversFromADiscardedMoveOfAnotherShard() {
    discardDrains(List.of(listHosts(otherShard).getFirst()));

    assertThat(cluster.getNodes()).allMatch(SimulatedNode::isRecovered);
  }

  /** A target is the confirmed disk, so the two others wait for an operator after their restart. */
  @Test
  void servesAShardWhoseReplicasHaveAllMovedAfterARestart() {
    writeCounter(cluster.startClient(), otherShard, 1);
    discardDrains(listHosts(otherShard));

    cluster.getNodes().forEach(SimulatedNode::confirmDisk);

    assertRecovery(otherShard, 1);
  }

  @ParameterizedTest
  @CsvSource({
    "1,false,false",
    "2,false,false",
    "3,false,false",
    "3,false,true",
    "1,true,false",
    "3,true,false",
    "3,true,true"
  })
  void servesAShardWhoseMovesWereDiscardedInAPartition(
      int drainedCount, boolean areNodesAdded, boolean areSourcesLost) {
    List<SimulatedNode> sources = listHosts(otherShard).subList(0, drainedCount);
    Partition partition =
        discardInPartition(
            () -> {
              if (areNodesAdded) {
                sources.forEach(this::addReplacement);
              }
              sources.forEach(this::drainNode);
              writeCounter(cluster.startClient(), otherShard, 1);
            });
    if (areSourcesLost) {
      sources.forEach(SimulatedNode::loseMachine);
    }

    cluster.getNetwork().removePartition(partition);
    advanceSeconds(areSourcesLost ? 70 : 10);

    assertRecovery(otherShard, 1);
  }

  @Test
  void servesAShardOnAddedNodesAfterTheConfirmedMapHasAddedOthers() {
    Partition partition =
        discardInPartition(
            () -> {
              listHosts(otherShard).forEach(this::addReplacement);
              listHosts(otherShard).forEach(this::drainNode);
              writeCounter(cluster.startClient(), otherShard, 1);
            });
    List<Partition> partitions = new ArrayList<>(List.of(partition));
    for (int count = 0; count < 2; count++) {
      SimulatedNode node = cluster.addNode("zone1", 1);
      partitions.add(isolateMachine(node.getMachine(), partition.targets()));
      cluster.waitUntil("the join", () -> !node.listMaps().isEmpty());
    }

    partitions.forEach(cluster.getNetwork()::removePartition);
    advanceSeconds(10);

    assertRecovery(otherShard, 1);
  }

  /** Only the discarded map has the added voter, and the third voter is the rolled-back disk. */
  @Test
  @ExpectedToFail(
      value = "only a shard's leader restores a node that the map lacks",
      withExceptions = AssertionError.class)
  void listsAnAddedNodeThatWaitsForItsConfirmation() {
    Partition partition =
        discardInPartition(
            () -> {
              listHosts(otherShard).forEach(this::addReplacement);
              listHosts(otherShard).forEach(this::drainNode);
              writeCounter(cluster.startClient(), otherShard, 1);
            });
    List<SimulatedNode> voters =
        cluster.getNodes().stream()
            .filter(node -> !metadataHosts.subList(0, 2).contains(node) && hasReplica(node))
            .toList();
    assertThat(voters).hasSize(2);
    assertThat(voters.getLast().findMember(firstMap)).isEmpty();
    voters.forEach(SimulatedNode::cutPower);
    voters.forEach(SimulatedNode::start);
    cluster.getNetwork().removePartition(partition);
    advanceSeconds(20);

    ClusterStatus status =
        cluster.waitForResult(connectSession(cluster.startClient()).getClusterStatusAsync());

    assertThat(voters)
        .allMatch(SimulatedNode::isConfirmationRequired)
        .allMatch(node -> node.findMember(status.map()).isPresent(), "is listed");
    voters.forEach(SimulatedNode::confirmDisk);
    advanceSeconds(10);
    assertRecovery(otherShard, 1);
  }

  private boolean hasReplica(SimulatedNode node) {
    return node.getReplicas().stream()
        .anyMatch(replica -> replica.shardId() == otherShard.shardId());
  }

  /** The discarded metadata shard keeps a leader, so no reply has the confirmed map's epoch. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesAMovedShardAfterTheMetadataShardHasMovedToo(boolean areNodesRestarted) {
    List<SimulatedNode> sources = List.copyOf(cluster.getNodes());
    Partition partition =
        discardInPartition(
            () -> {
              listHosts(otherShard).forEach(this::addReplacement);
              sources.forEach(source -> setNodeState(source, NodeState.DRAINING));
              cluster.waitUntil(
                  "the moves",
                  () ->
                      firstMap.getNodes().stream()
                          .allMatch(
                              node ->
                                  cluster
                                      .findLatestMap()
                                      .orElseThrow()
                                      .listHostedShards(node.nodeId())
                                      .isEmpty()));
              writeCounter(cluster.startClient(), otherShard, 1);
            });
    if (areNodesRestarted) {
      cluster.getNodes().forEach(SimulatedNode::cutPower);
      cluster.getNodes().forEach(SimulatedNode::start);
    }

    cluster.getNetwork().removePartition(partition);
    advanceSeconds(20);

    assertRecovery(otherShard, 1);
  }

  /** The moved replicas form a majority of the earlier history, which must not win. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsALaterCommitOfAConfirmedShardWhoseMajorityHasMoved(boolean hasSharedMember) {
    List<SimulatedNode> sources =
        hasSharedMember
            ? List.of(metadataHosts.getFirst(), metadataHosts.getLast())
            : metadataHosts;
    ShardInfo shard = findShardBesideMetadata();
    FrameRule laterReports = holdReportsOfHistories(shard);
    Partition partition = discardMoves(shard, metadataHosts, sources);
    writeInPartition(partition, shard, 2);
    cluster.getNetwork().removePartition(partition);
    advanceSeconds(70);
    assertThat(listHosts(cluster.findLatestMap().orElseThrow().getShard(shard.shardId())))
        .containsAll(metadataHosts.subList(0, 2));

    laterReports.releaseFrames();
    advanceSeconds(5);

    assertRecovery(shard, 2);
  }

  /** The partition heals while the confirmed history has no leader, and the map lacks it. */
  @ParameterizedTest
  @CsvSource({"0,true", "1,true", "2,true", "0,false", "1,false", "2,false"})
  void keepsALaterCommitOfAConfirmedShardWithoutALeader(
      int otherSourceIndex, boolean isMapConfirmed) {
    ShardInfo shard = isMapConfirmed ? findShardBesideMetadata() : otherShard;
    List<SimulatedNode> hosts = isMapConfirmed ? metadataHosts : listHosts(shard);
    FrameRule laterReports = holdReportsOfHistories(shard);
    Partition partition =
        discardMoves(
            shard, hosts, Stream.of(0, otherSourceIndex).distinct().map(hosts::get).toList());
    writeInPartition(partition, shard, 2);
    FrameRule rule = preventLeader(hosts.subList(0, 2));
    advanceSeconds(5);

    cluster.getNetwork().removePartition(partition);
    advanceSeconds(10);
    rule.remove();
    laterReports.releaseFrames();
    advanceSeconds(10);

    assertRecovery(shard, 2);
  }

  /** The map of the earlier history arrives before the restarted nodes have opened their logs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsConfirmedReplicasThatTheMapHasMovedAcrossARestart(boolean areNodesRemoved) {
    List<SimulatedNode> hosts = listHosts(otherShard);
    Partition partition = discardMoves(otherShard, hosts, hosts.subList(0, 2));
    if (areNodesRemoved) {
      hosts.subList(0, 2).forEach(host -> setNodeState(host, NodeState.REMOVING));
      cluster.waitUntil(
          "the removals", () -> cluster.findLatestMap().orElseThrow().getNodes().size() == 5);
    }
    writeInPartition(partition, otherShard, 2);
    hosts.subList(0, 2).forEach(SimulatedNode::cutPower);

    cluster.getNetwork().removePartition(partition);
    hosts.subList(0, 2).forEach(SimulatedNode::start);
    advanceSeconds(10);
    hosts.forEach(SimulatedNode::confirmDisk);
    advanceSeconds(10);

    assertRecovery(otherShard, 2);
  }

  @Test
  void keepsALaterCommitIfTheEarlierHistoryHearsOfTheConfirmation() {
    commitAfterABriefContact(/* isElectionOverheard= */ false);

    assertRecovery(otherShard, 2);
  }

  @Test
  void keepsALaterCommitIfTheEarlierHistoryHearsOfTheElection() {
    commitAfterABriefContact(/* isElectionOverheard= */ true);

    assertRecovery(otherShard, 2);
  }

  /** The earlier history learns a term of the confirmed one before that has a commit. */
  private void commitAfterABriefContact(boolean isElectionOverheard) {
    List<SimulatedNode> hosts = listHosts(otherShard);
    List<Machine> machines = hosts.stream().limit(2).map(SimulatedNode::getMachine).toList();
    FrameRule laterVotes = holdVoteRequestsOfHistories(frame -> machines.contains(frame.target()));
    FrameRule earlierVotes =
        holdVoteRequestsOfHistories(frame -> !machines.contains(frame.source()));
    Partition partition = discardMoves(otherShard, hosts, hosts.subList(0, 1));
    FrameRule maps = holdMaps(machines);
    // A contact would prove that the disk of the first node is old.
    Partition victimPartition = isolateMachine(machines.getFirst(), partition.targets());
    cluster.getNetwork().removePartition(partition);
    cluster.waitUntil(
        "the confirmed term", () -> HistoryNumbers.getHistoryNumber(findTerm(hosts.getLast())) > 0);
    advanceSeconds(3);
    long confirmedTerm = hosts.stream().mapToLong(this::findTerm).max().orElseThrow();

    laterVotes.remove();
    if (isElectionOverheard) {
      cluster.waitUntil("the election", () -> findTerm(hosts.getLast()) > confirmedTerm);
    }
    cluster.getNetwork().addPartition(partition);
    cluster.getNetwork().removePartition(victimPartition);
    earlierVotes.remove();
    maps.remove();
    advanceSeconds(5);
    writeInPartition(partition, otherShard, 2);
    cluster.getNetwork().removePartition(partition);
    advanceSeconds(20);
  }

  /** Either history may win, but the confirmed one must win once it has served. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 10})
  void keepsEachServedCommitIfThePartitionFlapsDuringTheElections(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    List<SimulatedNode> hosts = listHosts(otherShard);
    List<Machine> machines = hosts.stream().limit(2).map(SimulatedNode::getMachine).toList();
    FrameRule laterVotes = holdVoteRequestsOfHistories(frame -> machines.contains(frame.target()));
    FrameRule earlierVotes =
        holdVoteRequestsOfHistories(frame -> !machines.contains(frame.source()));
    Partition partition = discardMoves(otherShard, hosts, hosts.subList(0, 1));
    FrameRule maps = holdMaps(machines);
    Partition victimPartition = isolateMachine(machines.getFirst(), partition.targets());
    cluster.getNetwork().removePartition(partition);
    cluster.waitUntil(
        "the confirmed term", () -> HistoryNumbers.getHistoryNumber(findTerm(hosts.getLast())) > 0);
    advanceSeconds(3);
    long confirmedTerm = hosts.stream().mapToLong(this::findTerm).max().orElseThrow();

    FrameRule firstAcknowledgement =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    machines.contains(frame.target())
                        && findRaftMessage(frame) instanceof RaftMessage.AppendResponse response
                        && HistoryNumbers.getHistoryNumber(response.term()) > 0);
    laterVotes.remove();
    cluster.waitUntil("the election", () -> findTerm(hosts.getLast()) > confirmedTerm);
    cluster.getNetwork().addPartition(partition);
    earlierVotes.remove();
    advanceMicros(Draws.drawLogUniform(random, 1_000, 2_000_000));
    firstAcknowledgement.remove();
    for (int count = random.nextInt(4); count >= 0; count--) {
      advanceMicros(Draws.drawLogUniform(random, 10, 100_000));
      cluster.getNetwork().removePartition(partition);
      advanceMicros(Draws.drawLogUniform(random, 100, 100_000));
      cluster.getNetwork().addPartition(partition);
    }
    cluster.getNetwork().removePartition(victimPartition);
    maps.remove();
    advanceSeconds(5);
    boolean isServing = hosts.stream().limit(2).anyMatch(this::isLeader);
    if (isServing) {
      writeInPartition(partition, otherShard, 2);
    }
    cluster.getNetwork().removePartition(partition);
    advanceSeconds(20);

    if (!isServing) {
      writeCounter(cluster.startClient(), otherShard, 2);
    }
    assertRecovery(otherShard, 2);
  }

  private boolean isLeader(SimulatedNode node) {
    return node.getReplicas().stream()
        .anyMatch(
            replica ->
                replica.shardId() == otherShard.shardId()
                    && replica.role() == ReplicaStatus.Role.LEADER);
  }

  private void advanceMicros(long micros) {
    cluster.getScheduler().advanceTime(Duration.ofNanos(1000 * micros));
  }

  private FrameRule holdMaps(List<Machine> targets) {
    return cluster
        .getNetwork()
        .holdFrames(
            frame ->
                targets.contains(frame.target())
                    && (frame.purpose() == Handshake.Purpose.GOSSIP
                        || frame.reply() instanceof Reply.MapReply));
  }

  private FrameRule holdVoteRequestsOfHistories(Predicate<Frame> selector) {
    return cluster
        .getNetwork()
        .holdFrames(
            frame ->
                selector.test(frame)
                    && findRaftMessage(frame) instanceof RaftMessage.VoteRequest request
                    && HistoryNumbers.getHistoryNumber(request.term()) > 0);
  }

  private long findTerm(SimulatedNode node) {
    return node.getReplicas().stream()
        .filter(replica -> replica.shardId() == otherShard.shardId())
        .findFirst()
        .orElseThrow()
        .term();
  }

  private static @Nullable RaftMessage findRaftMessage(Frame frame) {
    return frame.message() instanceof PeerFrame.RaftFrame raftFrame ? raftFrame.message() : null;
  }

  /** Confirms the first two of {@code hosts}, after {@code sources} were drained. */
  private Partition discardMoves(
      ShardInfo shard, List<SimulatedNode> hosts, List<SimulatedNode> sources) {
    return discardInPartition(
        hosts.subList(0, 2),
        () -> {
          sources.forEach(this::drainNode);
          cluster.waitUntil(
              "the moves",
              () ->
                  listHosts(cluster.findLatestMap().orElseThrow().getShard(shard.shardId()))
                      .stream()
                      .noneMatch(sources::contains));
        });
  }

  private FrameRule holdReportsOfHistories(ShardInfo shard) {
    return cluster
        .getNetwork()
        .holdFrames(
            frame ->
                frame.request() != null
                    && frame.request().request() instanceof Request.ReportVoters report
                    && report.shardId() == shard.shardId()
                    && report.generation() > Integer.MAX_VALUE);
  }

  /** Cuts the link between {@code nodes}, and drops their requests for votes. */
  private FrameRule preventLeader(List<SimulatedNode> nodes) {
    List<Machine> machines = nodes.stream().map(SimulatedNode::getMachine).toList();
    return cluster
        .getNetwork()
        .holdFrames(
            frame ->
                machines.contains(frame.source())
                    && (machines.contains(frame.target())
                        || findRaftMessage(frame) instanceof RaftMessage.VoteRequest));
  }

  private ShardInfo findShardBesideMetadata() {
    return firstMap.getDataShards().stream()
        .filter(candidate -> listHosts(candidate).containsAll(metadataHosts))
        .findFirst()
        .orElseThrow();
  }

  private Partition isolateMachine(Machine machine, List<Machine> targets) {
    Partition partition =
        new Partition(List.of(machine), targets, /* isSymmetric= */ true, /* isLossy= */ true);
    cluster.getNetwork().addPartition(partition);
    return partition;
  }

  /** The client reaches only the confirmed nodes. */
  private void writeInPartition(Partition partition, ShardInfo shard, long value) {
    SimulatedClient client = cluster.startClient();
    isolateMachine(client.getMachine(), partition.targets());
    writeCounter(client, shard, value);
  }

  /**
   * The map survives on the other nodes, and only the logs lose the moves. Without its targets, a
   * shard needs further moves, also back to the source.
   */
  @ParameterizedTest
  @CsvSource({"true,false", "false,false", "false,true"})
  void repeatsAMoveThatOnlyTheMapRemembers(boolean isTargetReturning, boolean isSourceActive) {
    SimulatedNode victim = metadataHosts.get(0);
    SimulatedNode staleNode = metadataHosts.get(1);
    SimulatedNode source = metadataHosts.get(2);
    staleNode.cutPower();
    advanceSeconds(1);
    SimulatedDisk backup = victim.getDisk().copyBlocks();
    drainNode(source);
    advanceSeconds(2);
    List<SimulatedNode> targets =
        new ArrayList<>(listHosts(cluster.findLatestMap().orElseThrow().getMetadataShard()));
    targets.removeAll(metadataHosts);
    SimulatedNode target = targets.getFirst();

    target.cutPower();
    victim.replaceDisk(backup);
    confirmNodes(List.of(victim, staleNode));
    if (isSourceActive) {
      setNodeState(source, NodeState.ACTIVE);
    }
    if (isTargetReturning) {
      target.start();
    } else {
      target.loseMachine();
    }

    cluster.waitUntil(
        "a rebuild",
        () ->
            isTargetReturning
                || cluster
                    .findLatestMap()
                    .orElseThrow()
                    .listHostedShards(target.findMember(firstMap).orElseThrow().nodeId())
                    .isEmpty());
    PlacementConvergence.waitForConvergence(cluster);
    new ReplicaComparator(cluster).waitForConvergence();
  }

  private void drainNode(SimulatedNode node) {
    setNodeState(node, NodeState.DRAINING);
    cluster.waitUntil("the drain", () -> node.getReplicas().isEmpty());
  }

  private void setNodeState(SimulatedNode node, NodeState state) {
    ClusterMap map = cluster.findLatestMap().orElseThrow();
    Request.SetNodeState request =
        new Request.SetNodeState(node.findMember(map).orElseThrow().nodeId(), state);
    cluster.waitForResult(
        cluster.startClient().sendMembershipRequest(map, request, Duration.ofSeconds(10)));
  }

  private void confirmNodes(List<SimulatedNode> survivors) {
    survivors.forEach(SimulatedNode::start);
    advanceSeconds(5);
    survivors.forEach(SimulatedNode::confirmDisk);
    cluster.waitUntil("a metadata leader", () -> cluster.findLeader(0).isPresent());
    advanceSeconds(2);
  }

  /** Returns the last discarded map, once all nodes have run for a while. */
  private ClusterMap discardDrains(List<SimulatedNode> drainedNodes) {
    SimulatedNode victim = metadataHosts.get(0);
    SimulatedNode staleNode = metadataHosts.get(1);
    staleNode.cutPower();
    SimulatedDisk backup = victim.getDisk().copyBlocks();
    drainedNodes.forEach(this::drainNode);
    advanceSeconds(2);
    ClusterMap discardedMap = cluster.findLatestMap().orElseThrow();

    cluster.getNodes().forEach(SimulatedNode::cutPower);
    victim.replaceDisk(backup);
    confirmNodes(List.of(victim, staleNode));
    cluster.getNodes().forEach(SimulatedNode::start);
    advanceSeconds(20);
    return discardedMap;
  }

  /** Returns the partition that separates the two confirmed nodes from the running others. */
  private Partition discardInPartition(Runnable changes) {
    return discardInPartition(metadataHosts.subList(0, 2), changes);
  }

  private Partition discardInPartition(List<SimulatedNode> confirmedNodes, Runnable changes) {
    SimulatedNode victim = confirmedNodes.getFirst();
    confirmedNodes.getLast().cutPower();
    SimulatedDisk backup = victim.getDisk().copyBlocks();
    changes.run();
    advanceSeconds(2);

    victim.cutPower();
    Partition partition =
        new Partition(
            confirmedNodes.stream().map(SimulatedNode::getMachine).toList(),
            cluster.getNodes().stream()
                .filter(node -> !confirmedNodes.contains(node))
                .map(SimulatedNode::getMachine)
                .toList(),
            /* isSymmetric= */ true,
            /* isLossy= */ true);
    cluster.getNetwork().addPartition(partition);
    victim.replaceDisk(backup);
    confirmNodes(confirmedNodes);
    return partition;
  }

  private void addReplacement(SimulatedNode source) {
    SimulatedNode node = cluster.addNode(source.findMember(firstMap).orElseThrow().zone(), 2);
    cluster.waitUntil("the join", node::isRecovered);
  }

  private void assertRecovery(ShardInfo shard, long expectedValue) {
    assertThat(
            cluster.waitForResult(
                connectSession(cluster.startClient())
                    .beginTransaction()
                    .getCounterAsync(findKey(shard))))
        .hasValue(expectedValue);
    PlacementConvergence.waitForConvergence(cluster);
    new ReplicaComparator(cluster).waitForConvergence();
  }

  private void writeCounter(SimulatedClient client, ShardInfo shard, long value) {
    cluster.waitForResult(
        connectSession(client)
            .runTransactionAsync(
                transaction -> {
                  transaction.putCounter(findKey(shard), value);
                  return CompletableFuture.completedFuture(true);
                }));
  }

  private Database connectSession(SimulatedClient client) {
    return cluster.waitForResult(client.connect(DatabaseOptions.DEFAULT));
  }

  private static Key findKey(ShardInfo shard) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> Key.of("key" + index))
        .filter(key -> shard.range().contains(key.getHashPosition()))
        .findFirst()
        .orElseThrow();
  }

  private List<SimulatedNode> listHosts(ShardInfo shard) {
    return shard.replicas().stream()
        .map(endpoint -> cluster.getNodes().get(firstMap.getHost(endpoint).nodeId() - 1))
        .toList();
  }

  private void advanceSeconds(int seconds) {
    cluster.getScheduler().advanceTime(Duration.ofSeconds(seconds));
  }
}
