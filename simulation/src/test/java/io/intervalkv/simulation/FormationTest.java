package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.server.formation.ClusterSettings;
import io.intervalkv.server.formation.ClusterSource;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.Trace;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.formation.InitException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code init}, and restarts nodes on empty disks. */
class FormationTest {
  private static final Duration INIT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(20);

  private final Scheduler scheduler = new Scheduler(1, new Trace(null));
  private final SimulatedCluster cluster =
      new SimulatedCluster(scheduler, ClusterConfiguration.DEFAULT);
  private final List<SimulatedNode> nodes = List.copyOf(cluster.getNodes());
  private final List<NodeAddress> addresses =
      nodes.stream().map(node -> node.getConfig().advertisedAddress()).toList();

  @Test
  void formsOnlyThroughInitWhichWaitsForStartingNodes() {
    nodes.forEach(SimulatedNode::start);
    verifyNoClusterForms();

    nodes.getLast().kill();
    CompletableFuture<Long> result = runInit(addresses.subList(1, 2));
    scheduler.advanceTime(Duration.ofSeconds(3));
    assertThat(result).isNotDone();
    nodes.getLast().start();

    waitForMembers(cluster.waitForResult(result));
    cluster.waitUntilHealthy();
    verifyFailure(runInit(addresses), "already belongs to cluster");
  }

  @Test
  void letsExactlyOneConcurrentInitSucceed() {
    nodes.forEach(SimulatedNode::start);
    List<CompletableFuture<Long>> results =
        addresses.stream().map(address -> runInit(List.of(address))).toList();
    cluster.waitUntil("all results", () -> results.stream().allMatch(CompletableFuture::isDone));

    assertThat(results)
        .filteredOn(result -> !result.isCompletedExceptionally())
        .singleElement()
        .satisfies(result -> waitForMembers(result.join()));
  }

  @Test
  void formsNothingAfterInitHasTimedOut() {
    FrameRule polls =
        cluster.getNetwork().holdFrames(frame -> frame.purpose() == Handshake.Purpose.BOOTSTRAP);
    nodes.forEach(SimulatedNode::start);
    verifyFailure(runInit(addresses), "no node has confirmed the new cluster");
    scheduler.advanceTime(Duration.ofSeconds(3));
    polls.remove();

    verifyNoClusterForms();
    waitForMembers(cluster.waitForResult(runInit(addresses)));
  }

  @Test
  void formsNothingFromARequestThatWaitedForAPausedFounder() {
    nodes.subList(0, 2).forEach(SimulatedNode::start);
    CompletableFuture<Long> result = runInit(addresses);
    scheduler.advanceTime(Duration.ofSeconds(1));
    nodes.getFirst().getLoops().forEach(loop -> loop.pause(INIT_TIMEOUT.multipliedBy(2)));
    nodes.getLast().start();
    verifyFailure(result, "no node has confirmed the new cluster");
    verifyNoClusterForms();
  }

  @Test
  void refusesContradictingFlags() {
    nodes.forEach(SimulatedNode::start);
    restartEmpty(2, new ClusterSettings(addresses, 7));
    verifyFailure(runInit(addresses.subList(0, 1)), "--shards 3", "--shards 7");

    restartEmpty(2, new ClusterSource.Join(addresses));
    verifyFailure(runInit(addresses), "node3:7400", "started with --join");
    verifyNoClusterForms();
  }

  @Test
  void refusesMoreReplicasThanInitialNodes() {
    restartEmpty(0, new ClusterSettings(addresses.subList(0, 1), 3, 3));
    restartEmpty(1, new ClusterSource.Join(addresses));
    restartEmpty(2, new ClusterSource.Join(addresses));

    verifyFailure(runInit(addresses), "--replicas is 3, but the count of initial nodes is 1");
    verifyNoClusterForms();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void findsEmptyNodeWhoseFlagsNameNoOtherNodeOnlyWithClusterId(int nodeIndex) {
    long clusterId = formCluster();
    List<NodeAddress> ownAddress = List.of(addresses.get(nodeIndex));

    restartEmpty(nodeIndex, new ClusterSettings(ownAddress, 12));
    scheduler.advanceTime(Duration.ofSeconds(2));

    verifyFailure(runInit(ownAddress), "already belongs to cluster %016x".formatted(clusterId));
    scheduler.advanceTime(OBSERVATION_PERIOD);
    assertThat(nodes.get(nodeIndex).listMaps()).isEmpty();

    restartWithClusterId(nodes.get(nodeIndex), clusterId);
    cluster.waitUntilHealthy();
    nodes.get(nodeIndex).kill();
    nodes.get(nodeIndex).start();
    waitForMembers(clusterId);
  }

  @Test
  void findsEmptyInitialNodesFromLaterNode() {
    long clusterId = formCluster();
    SimulatedNode laterNode = cluster.addNode("zone1", 1);
    cluster.waitUntil("the join", laterNode::isRecovered);
    laterNode.kill();

    nodes.forEach(SimulatedNode::wipeDisk);
    nodes.forEach(SimulatedNode::start);
    verifyNoClusterForms();
    laterNode.start();
    verifyNoClusterForms();
    verifyFailure(runInit(addresses), "already belongs to cluster %016x".formatted(clusterId));

    nodes.forEach(node -> restartWithClusterId(node, clusterId));

    waitForMembers(clusterId);
  }

  @Test
  void findsEmptyInitialNodesThatStartOneByOne() {
    long clusterId = formCluster();
    addLaterNode();
    nodes.forEach(SimulatedNode::wipeDisk);

    for (SimulatedNode node : nodes) {
      restartWithClusterId(node, clusterId);
      scheduler.advanceTime(OBSERVATION_PERIOD);
    }

    waitForMembers(clusterId);
  }

  @Test
  void rejoinsRestartedClusterWhileItsOnlyContactIsDown() {
    long clusterId = formCluster();
    SimulatedNode contact = addLaterNode();
    contact.kill();
    nodes.forEach(SimulatedNode::kill);
    nodes.subList(0, 2).forEach(SimulatedNode::start);

    cluster.setClusterId(nodes.get(2), clusterId);
    restartEmpty(2, new ClusterSource.Join(List.of(contact.getConfig().advertisedAddress())));

    waitForMembers(clusterId);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "2, false", "2, true"})
  void ignoresMemberOfFormerCluster(int nodeIndex, boolean hasJoinFlag) {
    long clusterId = replaceClusterBesideFormerMember();
    // The former member contacts the node before any poll is answered.
    FrameRule polls =
        cluster.getNetwork().holdFrames(frame -> frame.purpose() == Handshake.Purpose.BOOTSTRAP);

    restartEmpty(
        nodeIndex,
        hasJoinFlag ? new ClusterSource.Join(addresses) : new ClusterSettings(addresses, 3));
    scheduler.advanceTime(OBSERVATION_PERIOD);
    polls.remove();

    waitForMembers(clusterId);
  }

  @Test
  void ignoresFormerClusterWhileItsContactsAreDown() {
    replaceClusterBesideFormerMember();
    nodes.forEach(SimulatedNode::kill);

    restartEmpty(2, new ClusterSettings(addresses, 3));
    scheduler.advanceTime(OBSERVATION_PERIOD);

    assertThat(nodes.get(2).listMaps()).isEmpty();
  }

  @Test
  void ignoresFormerClusterThatListsNoContact() {
    replaceClusterBesideFormerMember();
    nodes.forEach(SimulatedNode::kill);

    restartEmpty(2, new ClusterSource.Join(List.of(new NodeAddress("node5", 7400))));
    scheduler.advanceTime(OBSERVATION_PERIOD);

    assertThat(nodes.get(2).listMaps()).isEmpty();
  }

  @Test
  void waitsForClusterOfItsIdBesideFormerCluster() {
    long clusterId = replaceClusterBesideFormerMember();
    nodes.forEach(SimulatedNode::kill);

    cluster.setClusterId(nodes.get(2), clusterId);
    restartEmpty(2, new ClusterSource.Join(cluster.listAddresses()));
    scheduler.advanceTime(OBSERVATION_PERIOD);
    assertThat(nodes.get(2).listMaps()).isEmpty();

    nodes.subList(0, 2).forEach(SimulatedNode::start);
    waitForMembers(clusterId);
  }

  @Test
  void joinsOnlyWithClusterIdIfAContactIsNoMember() {
    long clusterId = formCluster();

    restartEmpty(
        2, new ClusterSource.Join(List.of(addresses.getFirst(), new NodeAddress("node5", 7400))));
    scheduler.advanceTime(OBSERVATION_PERIOD);
    assertThat(nodes.get(2).listMaps()).isEmpty();

    restartWithClusterId(nodes.get(2), clusterId);
    waitForMembers(clusterId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejoinsWithoutClusterIdWhileAListedMemberIsDown(boolean hasJoinFlag) {
    long clusterId = formCluster();
    nodes.getFirst().kill();

    restartEmpty(
        2, hasJoinFlag ? new ClusterSource.Join(addresses) : new ClusterSettings(addresses, 3));

    cluster.waitUntil("the join", () -> !nodes.get(2).listMaps().isEmpty());
    assertThat(nodes.get(2).listMaps()).allMatch(map -> map.getClusterId() == clusterId);
  }

  @Test
  void refusesInitOfNodeWithClusterId() {
    nodes.forEach(SimulatedNode::start);
    restartWithClusterId(nodes.getLast(), 0xC1);

    verifyFailure(runInit(addresses), "cluster 00000000000000c1", "--cluster-id");
    verifyNoClusterForms();
  }

  private void restartWithClusterId(SimulatedNode node, long clusterId) {
    node.kill();
    cluster.setClusterId(node, clusterId);
    node.start();
  }

  /** Forms a second cluster while a later node of the first is down, and returns the second id. */
  private long replaceClusterBesideFormerMember() {
    formCluster();
    SimulatedNode formerMember = addLaterNode();
    formerMember.kill();
    nodes.forEach(SimulatedNode::wipeDisk);
    nodes.forEach(SimulatedNode::start);
    long clusterId = cluster.waitForResult(runInit(addresses));
    waitForMembers(clusterId);
    formerMember.start();
    return clusterId;
  }

  private SimulatedNode addLaterNode() {
    SimulatedNode laterNode = cluster.addNode("zone1", 1);
    cluster.waitUntil("the join", laterNode::isRecovered);
    return laterNode;
  }

  private long formCluster() {
    nodes.forEach(SimulatedNode::start);
    long clusterId = cluster.waitForResult(runInit(addresses));
    cluster.waitUntilHealthy();
    return clusterId;
  }

  private CompletableFuture<Long> runInit(List<NodeAddress> seeds) {
    return cluster.initializeCluster(seeds, INIT_TIMEOUT);
  }

  private void restartEmpty(int nodeIndex, ClusterSource source) {
    SimulatedNode node = nodes.get(nodeIndex);
    node.wipeDisk();
    cluster.setClusterSource(node, source);
    node.start();
  }

  private void waitForMembers(long clusterId) {
    cluster.waitUntil(
        "all nodes to join", () -> nodes.stream().noneMatch(node -> node.listMaps().isEmpty()));
    assertThat(nodes)
        .flatMap(SimulatedNode::listMaps)
        .map(ClusterMap::getClusterId)
        .containsOnly(clusterId);
  }

  private void verifyNoClusterForms() {
    scheduler.advanceTime(OBSERVATION_PERIOD);
    assertThat(nodes).allMatch(node -> node.isRunning() && node.listMaps().isEmpty());
  }

  private void verifyFailure(CompletableFuture<Long> result, String... expectedTexts) {
    assertThatThrownBy(() -> cluster.waitForResult(result))
        .hasCauseInstanceOf(InitException.class)
        .hasMessageContainingAll(expectedTexts);
  }
}
