package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.transport.routing.MemberLocator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class MemberLocatorTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT);
  private final AtomicReference<ClusterMap> latestMap =
      new AtomicReference<>(cluster.findLatestMap().orElseThrow());

  @Test
  void findsANodeThatOnlyAnotherLoopOfTheProxyHasSeen() {
    MemberLocator busyLocator = createLocator();
    MemberLocator idleLocator = createLocator();
    List<SimulatedNode> founders = List.copyOf(cluster.getNodes());
    SimulatedNode newNode = cluster.addNode("zone4", 1);
    cluster.waitUntil("the join", newNode::isRecovered);
    NodeAddress expectedAddress = newNode.getConfig().advertisedAddress();
    assertThat(locateEndpoint(busyLocator, Endpoints.createEndpoint(4, 0)))
        .isEqualTo(expectedAddress);

    founders.forEach(SimulatedNode::kill);

    assertThat(locateEndpoint(idleLocator, Endpoints.NONE)).isEqualTo(expectedAddress);
  }

  @Test
  void findsANodeAfterAllKnownOnesHaveLeftBetweenTwoReloads() {
    MemberLocator idleLocator = createLocator();
    idleLocator.scheduleReloads();
    List<SimulatedNode> founders = List.copyOf(cluster.getNodes());
    SimulatedNode newNode = cluster.addNode("zone4", 1);
    cluster.waitUntil("the join", newNode::isRecovered);

    founders.forEach(SimulatedNode::kill);

    assertThat(locateEndpoint(idleLocator, Endpoints.NONE))
        .isEqualTo(newNode.getConfig().advertisedAddress());
  }

  private MemberLocator createLocator() {
    SimulatedClient client = cluster.startClient();
    return new MemberLocator(
        client.getLoop(),
        cluster.getNetwork().createConnector(client.getLoop()),
        cluster.listAddresses(),
        latestMap,
        LongUnaryOperator.identity());
  }

  private NodeAddress locateEndpoint(MemberLocator locator, int endpoint) {
    CompletableFuture<NodeAddress> result = new CompletableFuture<>();
    locator.locateEndpoint(
        endpoint,
        new MemberLocator.AddressHandler() {
          @Override
          public void handleAddress(NodeAddress address) {
            result.complete(address);
          }

          @Override
          public void handleFailure(String reason) {
            result.completeExceptionally(new AssertionError(reason));
          }
        });
    return cluster.waitForResult(result);
  }
}
