package io.intervalkv.server.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.formation.Placement;
import io.intervalkv.server.placement.MapDraft;
import io.intervalkv.server.placement.MembershipChanges;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.testing.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Of 30 nodes, nodes 1 to 3 hold all replicas. A node's port is its id. */
class MapGossipTest {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<Integer> contactedNodeIds = new ArrayList<>();

  @Test
  void ignoresAnExchangeWithTheNodeItself() {
    MapGossip gossip = createGossip(4, createMap());

    assertThat(isReachableAfterExchange(gossip, 4)).isFalse();
    assertThat(isReachableAfterExchange(gossip, 5)).isTrue();
  }

  @Test
  void requiresAnExchangeFromAPeer() {
    MapGossip gossip = createGossip(3, createMap(2, 3));

    assertThat(isReachableAfterExchange(gossip, 4)).isFalse();
    assertThat(isReachableAfterExchange(gossip, 2)).isTrue();
  }

  @Test
  void acceptsAnyExchangeIfAllPeersAreDown() {
    assertThat(isReachableAfterExchange(createGossip(3, createMap(1, 2, 3)), 4)).isTrue();
  }

  /** The successors of node 2 are nodes 4 to 6. */
  @Test
  void contactsADownPeerAtOnceAndPeriodically() {
    MapGossip gossip = createGossip(2, createMap());
    gossip.start();

    gossip.spreadMap(createMap(3, 10));
    assertThat(contactedNodeIds).containsOnly(3, 4, 5, 6);

    for (int round = 0; round < 5; round++) {
      contactedNodeIds.clear();
      loop.advanceTime(INTERVAL.multipliedBy(2));
      assertThat(contactedNodeIds).contains(3);
    }
  }

  private boolean isReachableAfterExchange(MapGossip gossip, int senderNodeId) {
    loop.advanceTime(INTERVAL.multipliedBy(3));
    gossip.acceptConnection(senderNodeId, new SilentConnection());
    return gossip.isReachable();
  }

  private MapGossip createGossip(int nodeId, ClusterMap map) {
    return new MapGossip(
        loop,
        (address, _, _) -> {
          contactedNodeIds.add(address.port());
          return new SilentConnection();
        },
        nodeId,
        map,
        List.of(),
        INTERVAL,
        _ -> {});
  }

  private static ClusterMap createMap(int... downNodeIds) {
    List<NodeInfo> nodes =
        IntStream.rangeClosed(1, 30)
            .mapToObj(id -> new NodeInfo(id, new NodeAddress("host", id), "zone" + id, 1))
            .toList();
    MapDraft draft = new MapDraft(Placement.createMap(1, nodes.subList(0, 3), 1, 3));
    nodes.forEach(node -> MembershipChanges.applyRequest(draft, new Request.AddNode(node)));
    for (int nodeId : downNodeIds) {
      MembershipChanges.applyRequest(
          draft, new Request.ReportNodeHealth(nodeId, /* isDown= */ true));
    }
    return draft.buildMap();
  }

  private static final class SilentConnection implements Connection {
    @Override
    public void send(Encodable frame) {}

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public RequestOrigin getOrigin() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
  }
}
