package io.intervalkv.transport.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.testing.ScriptedCluster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each connect starts at a random seed, so every test makes many. */
class ClusterIdTest {
  private static final int CONNECT_COUNT = 50;
  private static final long OTHER_CLUSTER_ID = 0xD2;

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final Set<Integer> silentNodeIds = new HashSet<>();
  private final List<ShardRouter> routers = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();

  @Test
  void refusesSeedsOfTwoClustersAlsoWhileAnotherIsSilent() {
    moveToOtherCluster(4);
    silentNodeIds.add(2);

    connectClients(NodeAddress.parseList("node:1,node:2,node:4"), 0, 50);

    verifyMismatches();
  }

  /** No answer is awaited from a member, so the router may exist before the refusal. */
  @Test
  void reportsSecondClusterAtAddressOfMemberAfterOneRoundTrip() {
    moveToOtherCluster(3);
    silentNodeIds.add(2);

    connectClients(cluster.getSeeds(), 0, 2);

    assertThat(routers)
        .allMatch(router -> router.getClusterMap().getClusterId() == ScriptedCluster.CLUSTER_ID);
    routers.clear();
    verifyMismatches();
    assertThat(cluster.loop.getTaskCount()).isZero();
  }

  @Test
  void findsSeedOfOtherClusterInLongConnectString() {
    cluster.map =
        ScriptedCluster.createMap(
            1, IntStream.rangeClosed(1, 90).boxed().toList(), List.of(1, 2, 3));
    List<NodeAddress> seeds = new ArrayList<>(cluster.getSeeds());
    connectClients(seeds, 0, 5);
    assertThat(routers).hasSize(CONNECT_COUNT);
    assertThat(cluster.connectCount).isLessThan(10 * CONNECT_COUNT);
    routers.clear();

    seeds.add(new NodeAddress("node", 91));
    moveToOtherCluster(91);
    connectClients(seeds, 0, 5);

    verifyMismatches();
  }

  @Test
  void selectsExpectedCluster() {
    moveToOtherCluster(3);

    connectClients(cluster.getSeeds(), OTHER_CLUSTER_ID, 100);

    assertThat(routers)
        .hasSize(CONNECT_COUNT)
        .allMatch(router -> router.getClusterMap().getClusterId() == OTHER_CLUSTER_ID);
  }

  @Test
  void failsBeforeTimeoutIfNoSeedHasExpectedCluster() {
    connectClients(cluster.getSeeds(), OTHER_CLUSTER_ID, 100);

    verifyMismatches();
  }

  @Test
  void doesNotWaitForStoppedSeed() {
    cluster.stopNode(1);

    connectClients(cluster.getSeeds(), 0, 5);

    assertThat(routers).hasSize(CONNECT_COUNT);
  }

  @Test
  void doesNotWaitForSilentMembersAndLeavesNoTimer() {
    silentNodeIds.add(1);
    connectClients(cluster.getSeeds(), 0, 5);
    assertThat(routers).hasSize(CONNECT_COUNT);

    silentNodeIds.add(2);
    connectClients(cluster.getSeeds(), 0, 5);
    assertThat(routers).hasSize(2 * CONNECT_COUNT);

    routers.forEach(ShardRouter::close);
    assertThat(cluster.loop.getTaskCount()).isZero();
  }

  @Test
  void refusesToChooseBetweenTwoClustersWhileOneIsSilent() {
    moveToOtherCluster(4);
    cluster.replyDelayNanosByNodeId.put(4, TimeUnit.SECONDS.toNanos(4));
    List<NodeAddress> seeds = List.of(new NodeAddress("node", 1), new NodeAddress("node", 4));
    connectClients(seeds, 0, 5000);
    verifyMismatches();
    failures.clear();

    silentNodeIds.add(4);
    connectClients(seeds, 0, 10_100);

    assertThat(routers).isEmpty();
    assertThat(failures)
        .hasSize(CONNECT_COUNT)
        .allSatisfy(
            failure -> assertThat(failure).contains("UNVERIFIED_CLUSTER", "node:4", "cluster-id"));
    assertThat(cluster.loop.getTaskCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"alias:1,alias:2", "node:1,192.0.2.2:2"})
  void connectsWhileASilentSeedCanBeAnotherNameOfAMember(String liveSeed, String silentSeed) {
    silentNodeIds.add(2);

    connectClients(NodeAddress.parseList(liveSeed + "," + silentSeed), 0, 600);

    assertThat(routers).hasSize(CONNECT_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"node:1,node:2", "alias:1,alias:2", "node:1,192.0.2.2:2"})
  void connectsWhileASilentSeedCanBeARemovedNode(String liveSeed, String silentSeed) {
    removeSecondNode(/* isAddressRecorded= */ true);
    silentNodeIds.add(2);

    connectClients(NodeAddress.parseList(liveSeed + "," + silentSeed), 0, 600);

    assertThat(routers).hasSize(CONNECT_COUNT);
  }

  @Test
  void refusesASilentSeedOfAnotherClusterAfterAnEarlierReleaseRemovedANode() {
    removeSecondNode(/* isAddressRecorded= */ false);

    verifyRefusalOfSilentCluster("node:1,node:4");
  }

  @Test
  void refusesAnUnknownSilentSeedAlsoIfMostSeedsAgree() {
    verifyRefusalOfSilentCluster("node:1,node:2,node:3,node:4");
  }

  /** Like a proxy or a forwarded port, these addresses resolve to no member. */
  @ParameterizedTest
  @ValueSource(strings = {"unresolved:1", "unresolved:1,unresolved:2,node:3"})
  void connectsThroughUnknownAddressesThatAnswer(String seeds) {
    connectClients(NodeAddress.parseList(seeds), 0, 5);

    assertThat(routers).hasSize(CONNECT_COUNT);
  }

  @Test
  void connectsIfOnlyALaterMapListsAStoppedSeed() {
    cluster.staleMapsByNodeId.put(1, cluster.map);
    cluster.map = ScriptedCluster.createMap(2, List.of(1, 2, 3, 4), List.of(1, 2, 3));
    cluster.stopNode(4);

    connectClients(NodeAddress.parseList("node:1,node:2,node:4"), 0, 5);

    assertThat(routers).hasSize(CONNECT_COUNT);
  }

  @Test
  void refusesASilentSeedOfAnotherClusterAfterTheRemovalOfANode() {
    removeSecondNode(/* isAddressRecorded= */ true);

    verifyRefusalOfSilentCluster("node:1,node:4");
  }

  @Test
  void refusesASilentSeedOfAnotherClusterBesideAStoppedAndASilentMember() {
    cluster.stopNode(2);
    silentNodeIds.add(3);

    verifyRefusalOfSilentCluster("node:1,node:4");
  }

  @Test
  void refusesASilentSeedOfAnotherClusterAmongAliases() {
    silentNodeIds.add(2);

    verifyRefusalOfSilentCluster("alias:1,alias:4");
  }

  @ParameterizedTest
  @CsvSource({"192.0.2.9:2", "unresolved:2"})
  void refusesASilentSeedOnAnotherHostWithThePortOfASilentMember(String silentSeed) {
    silentNodeIds.add(2);

    connectClients(NodeAddress.parseList("alias:1," + silentSeed), 0, 10_100);

    assertThat(routers).isEmpty();
    assertThat(failures).hasSize(CONNECT_COUNT).allMatch(failure -> failure.contains(silentSeed));
  }

  @ParameterizedTest
  @ValueSource(strings = {"node:1,node:4", "node:1,node:2,node:3,node:4"})
  void refusesAStoppedSeedOfAnotherClusterAndPrintsAConnectStringThatWorks(String seeds) {
    moveToOtherCluster(4);
    cluster.stopNode(4);

    connectClients(NodeAddress.parseList(seeds), 0, 10_100);

    assertThat(routers).isEmpty();
    assertThat(failures)
        .hasSize(CONNECT_COUNT)
        .allMatch(failure -> failure.endsWith(" " + seeds + "?cluster-id=00000000000000c1"));

    connectClients(NodeAddress.parseList(seeds), ScriptedCluster.CLUSTER_ID, 50);
    assertThat(routers).hasSize(CONNECT_COUNT);
  }

  private void verifyRefusalOfSilentCluster(String seeds) {
    moveToOtherCluster(4);
    silentNodeIds.add(4);

    connectClients(NodeAddress.parseList(seeds), 0, 10_100);

    assertThat(routers).isEmpty();
    assertThat(failures).hasSize(CONNECT_COUNT).allMatch(failure -> failure.contains(":4]"));
  }

  private void removeSecondNode(boolean isAddressRecorded) {
    ClusterMap map = ScriptedCluster.createMap(1, List.of(1, 3), List.of(1, 3));
    cluster.map =
        new ClusterMap(
            map.getClusterId(),
            2,
            3,
            isAddressRecorded ? List.of(new NodeAddress("node", 2)) : List.of(),
            map.getNodes(),
            map.getMetadataShard(),
            map.getDataShards(),
            map.getFormat());
  }

  private void moveToOtherCluster(int nodeId) {
    ClusterMap map = ScriptedCluster.createMap(1, List.of(nodeId), List.of(nodeId));
    cluster.staleMapsByNodeId.put(
        nodeId,
        new ClusterMap(
            OTHER_CLUSTER_ID, 1, map.getNodes(), map.getMetadataShard(), map.getDataShards()));
  }

  private void connectClients(List<NodeAddress> seeds, long expectedClusterId, int durationMillis) {
    for (int index = 0; index < CONNECT_COUNT; index++) {
      ShardRouter.connect(
          cluster.loop,
          new TestConnector(),
          new ConnectString(seeds).withClusterId(expectedClusterId),
          TimeUnit.SECONDS.toNanos(10),
          routers::add,
          (reason, details) -> failures.add(reason + ": " + details));
    }
    cluster.loop.advanceMillis(durationMillis);
  }

  private final class TestConnector implements Connector {
    @Override
    public Connection connect(
        NodeAddress address, Handshake handshake, ConnectionListener listener) {
      Connection connection = cluster.connect(address, handshake, listener);
      if (silentNodeIds.contains(address.port())) {
        // A local close discards all frames, and does not notify the listener.
        connection.close();
      }
      return connection;
    }

    /** The host names "node" and "alias" have one IP address for each port. */
    @Override
    public void resolveHost(NodeAddress address, Consumer<String> handler) {
      String host = address.host();
      if (!host.equals("unresolved")) {
        String ipAddress = host.startsWith("192.") ? host : "192.0.2." + address.port();
        cluster.loop.execute(() -> handler.accept(ipAddress));
      }
    }
  }

  private void verifyMismatches() {
    assertThat(routers).isEmpty();
    assertThat(failures)
        .hasSize(CONNECT_COUNT)
        .allSatisfy(
            failure ->
                assertThat(failure)
                    .contains("CLUSTER_MISMATCH", "00000000000000c1", "00000000000000d2"));
  }
}
